package query

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// rounds is a rules.Room that puts every question to the lanes.
type rounds func(*scan.Question) (*scan.Answer, error)

func (ask rounds) Round(q rules.Question) (rules.Answer, error) { return ask.roundIn(nil, q) }

func (ask rounds) roundIn(memory *account.Memory, q rules.Question) (rules.Answer, error) {
	question := &scan.Question{Windows: q.Windows, Sessions: q.Sampled, Whole: q.Juror}
	if len(q.People) > 0 {
		question.Accounts = &scan.AccountsQuestion{Participants: q.People, Ends: q.Ends}
	}
	answer, err := ask(question)
	switch {
	case q.Dispensable && len(q.People) > 0 && apierr.Is(err, apierr.TooLarge):
		return ask.inHalves(q)
	case err != nil:
		return rules.Answer{}, err
	case answer.Windows == nil:
		answer.Windows = new(window.Answer)
	}
	return rules.Answer{Accounts: answer.Accounts.UnpackIn(memory), Windows: answer.Windows}, nil
}

// inHalves answers a question that was too large as a whole, without the people who are too large to read alone.
func (ask rounds) inHalves(q rules.Question) (all rules.Answer, err error) {
	if q.Windows != nil {
		if all.Windows, err = ask.Ask(q.Windows); err != nil {
			return rules.Answer{}, err
		}
	}
	people := q.People
	if q.Windows = nil; len(people) == 1 {
		return all, nil
	}
	for q.People = range slices.Chunk(people, (len(people)+1)/2) {
		half, err := ask.Round(q)
		if err != nil {
			return rules.Answer{}, err
		}
		all.Accounts = append(all.Accounts, half.Accounts...)
	}
	slices.SortFunc(all.Accounts, func(a, b account.Account) int { return strings.Compare(a.Session.ID, b.Session.ID) })
	return all, nil
}

// heeding gives the rules' work on a room the context's deadline.
func heeding(ctx context.Context, room rules.Room) rules.Room {
	return rules.Heeding(room, func() error { return outOfTime(ctx) })
}

func outOfTime(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", errOutOfTime, err)
	}
	return nil
}

var errOutOfTime = apierr.New(apierr.Overloaded, "reading and judging this room's reports took longer than a question may; ask again, or about a shorter span")

func (ask rounds) Ask(q *window.Query) (*window.Answer, error) {
	answer, err := ask.Round(rules.Question{Windows: q})
	return answer.Windows, err
}

// foreseen is a room for the rules that answers from an earlier round where it can, so that only their probes take one.
type foreseen struct {
	rounds
	// accounts has those of the people, with the reports that end in ends.
	people   []string
	ends     clock.Span
	accounts scan.Accounts
	// whole says that they are not projected.
	whole bool
	// seconds is for a search for shared episodes, and nil for anything else.
	seconds *timeline.Seconds
	// memory is where reports are unpacked, if it is set.
	memory *account.Memory
}

func (f foreseen) Round(q rules.Question) (answer rules.Answer, err error) {
	// What a large room's search foresees is cut down to its own needs. A juror needs all of their own reports, and of the windows.
	forJuror := q.Juror != "" && !f.whole && (q.Windows != nil || slices.Contains(q.People, q.Juror))
	if forJuror || !f.holds(q.People, q.Ends) {
		return f.roundIn(f.memory, q)
	}
	if q.Windows != nil {
		answer.Windows, err = f.windows(q.Windows)
	}
	answer.Accounts = f.accountsOf(q.People, q.Ends)
	return answer, err
}

func (f foreseen) holds(participants []string, ends clock.Span) bool {
	return !slices.ContainsFunc(participants, func(p string) bool { return f.ends.Cover(ends) != f.ends || !slices.Contains(f.people, p) })
}

func (f foreseen) accountsOf(participants []string, ends clock.Span) []account.Account {
	var found scan.Accounts
	for _, a := range f.accounts {
		if slices.Contains(participants, a.Session.Participant) {
			a.Rows = rowsEnding(a.Rows, ends)
			if len(a.Rows) > 0 || a.Session.JoinedAt < ends.To {
				found = append(found, a)
			}
		}
	}
	return found.UnpackIn(f.memory)
}

// rowsEnding returns those of some rows that end in a span. It copies them only if they do not follow each other.
func rowsEnding(rows account.Rows, ends clock.Span) account.Rows {
	outside := func(r account.Row) bool { return !ends.Contains(r.At.End) }
	for len(rows) > 0 && outside(rows[0]) {
		rows = rows[1:]
	}
	for len(rows) > 0 && outside(rows[len(rows)-1]) {
		rows = rows[:len(rows)-1]
	}
	if slices.ContainsFunc(rows, outside) {
		return slices.DeleteFunc(slices.Clone(rows), outside)
	}
	return rows
}

func (f foreseen) windows(q *window.Query) (*window.Answer, error) {
	if f.seconds != nil && len(q.Grids) == 1 && len(q.Probes)+len(q.Moments) == 0 {
		if surging, known := f.seconds.Surging(&q.Grids[0]); known {
			return &window.Answer{Grids: []window.GridAnswer{surging}}, nil
		}
	}
	return f.Ask(q)
}

// staging is a verdict's room. It notes the senders whom the first round did not bring, so that later tickets' do.
type staging struct {
	foreseen
	note func(senders []string)
}

func (d *Service) roomFor(ctx context.Context, h *hearing, memory *account.Memory) rules.Room {
	room := foreseen{people: h.first.people, ends: rules.Reads(h.span), accounts: h.first.Accounts, memory: memory, rounds: func(q *scan.Question) (*scan.Answer, error) {
		return h.ask(ctx, q)
	}}
	var asked rules.Room = room
	if h.first.Lanes > 1 {
		asked = staging{room, func(senders []string) { d.noteStage(h.id, senders) }}
	}
	return rules.Heeding(h.overhear(asked), func() error {
		// Other rooms that are out of reach take all the time that there is, and are then the true reason.
		if ctx.Err() != nil && h.others != nil && h.others.gap != nil {
			return h.others.gap
		}
		return outOfTime(ctx)
	})
}

func (s staging) Round(q rules.Question) (rules.Answer, error) {
	answer, err := s.foreseen.Round(q)
	if q.Sampled == nil && !s.holds(q.People, q.Ends) {
		s.note(withoutViewers(q.People, answer.Accounts))
	}
	return answer, err
}

// withoutViewers leaves out those who only watch. An observation reads a few as witnesses, and no other ticket needs them.
func withoutViewers(participants []string, accounts []account.Account) []string {
	watches, sends := map[string]bool{}, map[string]bool{}
	for _, a := range accounts {
		who := a.Session.Participant
		watches[who] = watches[who] || len(a.Reports) > 0
		sends[who] = sends[who] || slices.ContainsFunc(a.Reports, func(r account.Placed) bool { return len(r.Sent) > 0 })
	}
	return slices.DeleteFunc(slices.Clone(participants), func(who string) bool { return watches[who] && !sends[who] })
}

// audience is how many sessions reported in an average second of the span. Like a finding, it follows from the reports alone.
func (h *hearing) audience() int {
	return int(int64(h.first.Coverage.Reports) * 1000 / h.span.Length())
}
