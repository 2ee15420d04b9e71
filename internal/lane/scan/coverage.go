package scan

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// CoverageQuestion asks how many reports are saved and how many are owed.
type CoverageQuestion struct {
	_    struct{} `cbor:",toarray"`
	Ends clock.Span
	// Reads is the time that the watermark has to pass.
	Reads clock.Span
	// Complainant is named first of those that the watermark waits for.
	Complainant string
}

// Coverage answers a CoverageQuestion.
type Coverage struct {
	_                      struct{} `cbor:",toarray"`
	Reports, Owed, Missing int      // Missing counts the sessions that owe
	// Awaited counts the sessions that hold the watermark inside Reads, and Named has the first few.
	Awaited int
	Named   []Member
}

func (c *Coverage) merge(o *Coverage) {
	c.Reports += o.Reports
	c.Owed += o.Owed
	c.Missing += o.Missing
	c.Awaited += o.Awaited
	c.Named = foremost(append(c.Named, o.Named...))
}

func (a *Answer) coverage(q *Question, lane Lane) error {
	asked, c := q.Coverage, &a.Coverage
	if asked == nil {
		return nil
	}
	sets, err := lane.Windows(window.CountNeed(asked.Ends))
	if err != nil {
		return err
	}
	c.Reports = window.Count(sets, asked.Ends)
	// What is owed behind the watermark is missing, but no longer waited for.
	open := clock.Span{From: max(asked.Reads.From, a.Watermark), To: asked.Reads.To}
	r, now := lane.Roster(), lane.Now()
	for slot := range lane.MayOwe(min(max(asked.Ends.To, asked.Reads.To), now)) {
		s, l := r.Stay(slot), lane.Ledger(slot)
		if owed := l.Owed(s, asked.Ends, now); owed > 0 {
			c.Owed += owed
			c.Missing++
		}
		if !open.Empty() && l.Owed(s, open, now) > 0 {
			c.Awaited++
			c.Named = admit(c.Named, lane, slot, weight(r.Session(slot), asked.Complainant))
		}
	}
	return nil
}

// weight says how much a session's missing reports may matter to a verdict.
func weight(s report.Session, complainant string) int {
	switch {
	case s.Participant == complainant:
		return 3
	case s.Role == report.Host:
		return 2
	case s.Role == report.Speaker:
		return 1
	}
	return 0
}
