package episode

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Room is a room's reports.
type Room interface {
	// Round may be a round over the network, which waits for the slowest node. So what is independent is asked together.
	Round(q Question) (Answer, error)
}

// Question is all that one round asks. Either part may be left out.
type Question struct {
	// People asks for every session of these participants that joined before
	// Ends.To or has a report that ends in Ends, with those reports.
	People []string
	Ends   clock.Span
	// Sampled, if set, says that the people are a sample of the audience, and no senders. It has the sessions that are needed of each.
	Sampled map[string][]string
	// Dispensable says that a person whose reports are too many to read may be left out of the answer.
	Dispensable bool
	// Juror, if set, says that the round is for this viewer's ticket, within a search of the whole room. All that they received is needed.
	Juror   string
	Windows *window.Query
}

// Answer is merged over all lanes. Its accounts are sorted by session id.
type Answer struct {
	Accounts []account.Account
	Windows  *window.Answer
}

// round returns an answer to every part of the question, also from a room with no lanes.
// The grids and probes that are pending go with it. It makes no round if there is nothing to ask.
func (q *Search) round(question Question) (answer Answer, err error) {
	if err := q.Late(); err != nil {
		return answer, err
	}
	pending, probes, own := q.pending, q.pendingProbes, 0
	q.pending, q.pendingProbes = nil, nil
	if len(pending)+len(probes) > 0 {
		query := *cmp.Or(question.Windows, new(window.Query))
		own, query.Grids = len(query.Grids), slices.Clip(query.Grids)
		for _, p := range pending {
			query.Grids = append(query.Grids, p.Grid)
		}
		for _, p := range probes {
			query.Probes = append(slices.Clip(query.Probes), p.Probe)
		}
		question.Windows = &query
	}
	if len(question.People) == 0 && question.Windows == nil {
		return answer, nil
	}
	question.Ends = question.Ends.Intersect(q.Reads)
	answer, err = q.Room.Round(question)
	if err != nil || question.Windows == nil {
		return answer, err
	}
	asked, got := question.Windows, answer.Windows
	if got == nil || len(got.Grids) != len(asked.Grids) || len(got.Probes) != len(asked.Probes) || len(got.Moments) != len(asked.Moments) {
		answer.Windows = &window.Answer{
			Grids: make([]window.GridAnswer, len(asked.Grids)), Probes: make([]window.ProbeAnswer, len(asked.Probes)),
			Moments: make([]window.MomentAnswer, len(asked.Moments)),
		}
	}
	for i, p := range pending {
		p.answer = &answer.Windows.Grids[own+i]
	}
	for i, p := range probes {
		p.answer = &answer.Windows.Probes[len(asked.Probes)-len(probes)+i]
	}
	return answer, nil
}

// pendingGrid is a grid that goes with the next round, whatever that is for.
type pendingGrid struct {
	window.Grid
	answer *window.GridAnswer
}

func (q *Search) askSoon(grid window.Grid) *pendingGrid {
	p := &pendingGrid{Grid: grid}
	q.pending = append(q.pending, p)
	return p
}

// await returns a grid's series. It takes a round if there has been none since the grid was asked for.
func (q *Search) await(p *pendingGrid) ([]window.Series, error) {
	if p.answer == nil {
		if _, err := q.round(Question{}); err != nil {
			return nil, err
		}
	}
	return p.answer.Series(), nil
}

func (q *Search) ask(query *window.Query) (*window.Answer, error) {
	answer, err := q.round(Question{Windows: query})
	return answer.Windows, err
}

// fetch returns the accounts of a person whose own losses are wanted, cleaned. Garbled says that some were no client's.
func (q *Search) fetch(participant string) (accounts []account.Account, garbled bool, err error) {
	answer, err := q.round(Question{People: []string{participant}, Ends: q.Reads})
	accounts, garbled = asOwn(q.withoutEarlier([]string{participant}, answer.Accounts), q.Reads)
	return accounts, garbled, err
}

// asOwn cleans the accounts of a person whose own losses are wanted.
func asOwn(accounts []account.Account, ends clock.Span) (_ []account.Account, garbled bool) {
	garbled = dropGarbled(accounts, ends)
	for i := range accounts {
		dropContradicted(&accounts[i])
		dropFalseGaps(&accounts[i])
	}
	return cleaned(accounts), garbled
}

// fetchOthers returns the accounts of people who are only asked what they saw. What one of them sent never fails it.
func (q *Search) fetchOthers(question Question) ([]account.Account, error) {
	question.Dispensable = true
	answer, err := q.round(question)
	accounts := slices.Clone(withoutFloods(answer.Accounts))
	dropGarbled(accounts, question.Ends)
	return accounts, err
}

// cleaned places accounts as well as they can be, and drops their impossible numbers. It copies the reports that it changes.
func cleaned(accounts []account.Account) []account.Account {
	for i := range accounts {
		a := &accounts[i]
		if hasReport(a, func(r *account.Placed) bool { return r.At.Err > VagueErrMs/2 }) {
			a.Reports = slices.Clone(a.Reports)
			sharpen(a)
		}
		dropImpossible(a)
	}
	return accounts
}

// narrowedTo is the relay for a grid that would rather have all. In a crowd, those on one relay are enough.
func (q *Search) narrowedTo(relay string) string {
	if q.Crowded {
		return relay
	}
	return ""
}
