package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

// namedInSentence is how many of the awaited a sentence names.
const namedInSentence = 2

// statusOf is that of an answer, given whether reports that it reads can still come in time, and whether any came late or are gone.
func statusOf(open, changed bool) verdict.Status {
	switch {
	case open:
		return verdict.Provisional
	case changed:
		return verdict.Revised
	}
	return verdict.Final
}

// setStatus fills in all that depends on when one asks.
func (h *hearing) setStatus(v *verdict.Verdict) {
	c := &h.first.Coverage
	v.Coverage = verdict.Coverage{Reports: c.Reports, Expected: c.Reports + c.Owed, MissingSessions: c.Missing}
	v.Late = h.first.Late
	defer func() { v.SetStatus(v.Status) }()
	// A final may have been given before the room's late reports, and nothing may be provisional after that.
	awaitsReports := !h.others.final() && !h.others.revised
	var clause string
	switch v.Status = statusOf(awaitsReports, v.Late > 0 || h.others.changed()); v.Status {
	case verdict.Final:
		return
	case verdict.Revised:
		v.Late, clause = v.Late+h.others.late, "revised: "+h.revisedClause()
	case verdict.Provisional:
		v.Waiting = h.waiting(v.Culprit)
		clause = "provisional: " + h.waitingClause(v.Waiting)
	}
	v.Sentence = fmt.Sprintf("%s (%s).", strings.TrimSuffix(v.Sentence, "."), clause)
}

// standing gives the rounds of a view the status that a verdict on its span has from its own room.
type standing struct {
	rounds rounds
	span   clock.Span
	// closed is as of the first round. changed says that, as of any, reports had come late or those just before the span had expired.
	asked, closed, changed bool
	// mu guards those, as rounds may run together.
	mu sync.Mutex
}

func (s *standing) ask(q *scan.Question) (*scan.Answer, error) {
	q.Late = new(s.span.Widen(readsBefore, readsAfter))
	answer, err := s.rounds(q)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.asked {
		s.asked, s.closed = true, answer.Watermark >= s.span.To+readsAfter
	}
	s.changed = s.changed || answer.Late > 0 || answer.Expired > max(rules.Reads(s.span).From, 0)
	return answer, nil
}

func (s *standing) status() verdict.Status { return statusOf(!s.closed, s.changed) }

func (h *hearing) waiting(culprit string) *verdict.Waiting {
	w := &verdict.Waiting{Until: h.reads().To, Sessions: h.first.Coverage.Awaited, Relays: h.others.open, ReportedTo: reportedTo(h.first.People), OthersAge: h.others.age}
	for _, own := range h.first.Accounts.Of(h.participant) {
		if len(own.Rows) > 0 {
			w.ReportedErr = max(w.ReportedErr, int64(own.Rows[len(own.Rows)-1].At.Err))
		}
	}
	for _, m := range h.first.Coverage.Named {
		w.People = append(w.People, verdict.Awaited{Participant: m.Participant, Name: m.Name, Session: m.Session})
	}
	order := map[string]int{culprit: -1, h.participant: -2}
	slices.SortStableFunc(w.People, func(a, b verdict.Awaited) int { return order[a.Participant] - order[b.Participant] })
	return w
}

// awaitsEarlierSession reports whether the room still waits for a session of the person's that the rules have left out,
// as it joined before all that they read and has no report in that.
func (h *hearing) awaitsEarlierSession() bool {
	openFrom := max(h.reads().From, h.first.Watermark)
	return !h.closed() && slices.ContainsFunc(h.first.People, func(m scan.Member) bool {
		heard := slices.ContainsFunc(h.first.Accounts, func(a scan.Packed) bool { return a.Session.ID == m.Session && len(a.Rows) > 0 })
		unmeasured := slices.ContainsFunc(h.first.Registrations, func(s report.Session) bool { return s.ID == m.Session && s.Unmeasured() })
		leftOut, owes := m.From < rules.Reads(h.span).From && !heard, (m.Open || m.To >= openFrom) && !unmeasured
		return m.Participant == h.participant && leftOut && owes
	})
}

func (h *hearing) waitingClause(w *verdict.Waiting) string {
	var parts []string
	if !h.closed() {
		parts = append(parts, awaitedClause(w))
	}
	return strings.Join(append(parts, h.others.lacks()...), "; ")
}

// lacks says what is missing of the other rooms, if anything is that the ticket's own room does not explain.
func (o *others) lacks() []string {
	switch {
	case o.gap != nil:
		return []string{"other rooms on the relay are out of reach, in whole or in part"}
	case len(o.open) > 0 && o.closed:
		return []string{"reports from other rooms on relay " + strings.Join(o.open, " and ") + " can still come"}
	}
	return nil
}

func (h *hearing) revisedClause() string {
	var parts []string
	if reports := h.first.Late - h.first.LateSessions; reports > 0 {
		parts = append(parts, plural(reports, "report")+" came late")
	}
	if h.first.LateSessions > 0 {
		parts = append(parts, plural(h.first.LateSessions, "registration")+" came late")
	}
	if h.others.late > 0 {
		parts = append(parts, plural(h.others.late, "report")+" from other rooms came late")
	}
	if h.others.erased > 0 {
		parts = append(parts, "a room that was a witness has been erased")
	} else if h.others.inPieces {
		parts = append(parts, "a room that may have been a witness has been erased")
	}
	return strings.Join(append(parts, h.others.lacks()...), "; ")
}

func awaitedClause(w *verdict.Waiting) string {
	var names []string
	for _, p := range w.People[:min(len(w.People), namedInSentence)] {
		names = append(names, cmp.Or(p.Name, p.Participant))
	}
	switch others := w.Sessions - len(names); {
	case len(names) == 0:
		return "reports on that time can still come"
	case others > 0:
		return fmt.Sprintf("waiting for reports from %s and %s", strings.Join(names, ", "), plural(others, "other session"))
	}
	return "waiting for reports from " + strings.Join(names, " and ")
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func (h *hearing) reading() *verdict.Reading {
	r := &verdict.Reading{Room: h.id, Participant: h.participant, Name: sessionAt(h.first.People, h.reads()).Name, From: h.span.From, To: h.span.To, Zone: h.zone.String()}
	who, layout := r.Participant, "15:04"
	if r.Name != "" {
		who = fmt.Sprintf("%s (%s)", r.Name, r.Participant)
	}
	if r.From%60_000 != 0 || r.To%60_000 != 0 {
		layout = time.TimeOnly
	}
	r.Text = fmt.Sprintf("%s, room %s, %s to %s %s", who, r.Room,
		time.UnixMilli(r.From).In(h.zone).Format("Mon 2 Jan 2006 "+layout), time.UnixMilli(r.To).In(h.zone).Format(layout), r.Zone)
	return r
}
