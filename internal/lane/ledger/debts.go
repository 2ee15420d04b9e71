package ledger

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Debts adds up what sessions owe as of Now.
type Debts struct {
	Ends, Open clock.Span
	Now        int64

	// Owed counts the reports that end in Ends and are not saved, and Missing the sessions that owe them.
	Owed, Missing int
	// Awaited has the slots of the sessions that owe a report that ends in Open.
	Awaited []uint32
}

// Before is the time from which nothing that is owed counts.
func (d *Debts) Before() int64 { return min(max(d.Ends.To, d.Open.To), d.Now) }

// Add counts a session.
func (d *Debts) Add(slot uint32, l *Ledger, s *report.Session) {
	d.add(slot, l.Owed(s, d.Ends, d.Now), !d.Open.Empty() && (l.Owed(s, d.Open, d.Now) > 0 || d.awaitsLast(l, s)))
}

// awaitsLast reports whether a session that left within Open may owe a report, even one that is too unsure to count as Owed.
func (d *Debts) awaitsLast(l *Ledger, s *report.Session) bool {
	return s.LeftAt != 0 && s.LeftAt < d.Now && d.Open.Contains(s.LeftAt) && l.Frontier(s) < s.LeftAt
}

// AddSteady is Add for a session that has not ended or left, and has some reports saved with none missing between them.
func (d *Debts) AddSteady(slot uint32, l *Ledger) {
	d.add(slot, int(l.due(d.Ends, d.Now)), l.due(d.Open, d.Now) > 0)
}

func (d *Debts) add(slot uint32, owed int, awaited bool) {
	if owed > 0 {
		d.Owed, d.Missing = d.Owed+owed, d.Missing+1
	}
	if awaited {
		d.Awaited = append(d.Awaited, slot)
	}
}

// due counts the reports that should have followed the newest, and would end in the span and before now.
func (l *Ledger) due(span clock.Span, now int64) int64 {
	return countSteps(l.Tip.End, max(l.Dur, report.DefaultDur), clock.Span{From: span.From, To: min(span.To, now)})
}
