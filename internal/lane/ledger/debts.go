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
	// Awaited counts the sessions that owe a report that ends in Open.
	Awaited int
}

// Namer picks the first few by session id from those that are awaited. In a large room that is nearly every session.
type Namer interface {
	// Wants is false for a session that has no chance, and then for any with a later id.
	Wants(slot uint32) bool
	// Take is given sessions that are awaited and wanted.
	Take(slot uint32)
}

// Before is the time from which nothing that is owed counts.
func (d *Debts) Before() int64 { return min(max(d.Ends.To, d.Open.To), d.Now) }

// Add counts a session, and offers it to the namer if it is awaited.
func (d *Debts) Add(slot uint32, l *Ledger, s *report.Session, names Namer) {
	awaited := d.Awaits(l, s)
	d.add(l.Owed(s, d.Ends, d.Now), awaited)
	if awaited && names.Wants(slot) {
		names.Take(slot)
	}
}

// Awaits reports whether a session owes a report that ends in Open.
func (d *Debts) Awaits(l *Ledger, s *report.Session) bool {
	return !d.Open.Empty() && (l.Owed(s, d.Open, d.Now) > 0 || d.awaitsLast(l, s))
}

// awaitsLast reports whether a session that left within Open may owe a report, even one that is too unsure to count as Owed.
func (d *Debts) awaitsLast(l *Ledger, s *report.Session) bool {
	return s.LeftAt != 0 && s.LeftAt < d.Now && d.Open.Contains(s.LeftAt) && l.Frontier(s) < s.LeftAt
}

// MayOweIn returns a span outside which a session owes nothing and is not awaited.
func (l *Ledger) MayOweIn(s *report.Session) clock.Span {
	span := clock.Always
	if l.Tip.Next == 0 {
		span.From = s.JoinedAt
	} else if l.Unbroken() {
		span.From = l.Tip.End
	}
	if s.LeftAt != 0 && l.Unbroken() {
		span.From, span.To = min(span.From, s.LeftAt), s.LeftAt+1
	}
	return span
}

// Steady is all that its debts need of a session that has not ended or left, and has no report missing before its last saved one.
type Steady struct {
	// due is when its next report ends, and each further one ends a step later.
	due  int64
	step int32
	Slot uint32
}

// Steady returns false for any other session.
func (l *Ledger) Steady(slot uint32, s *report.Session) (Steady, bool) {
	end := l.Tip.End
	if l.Tip.Next == 0 {
		end = s.JoinedAt
	}
	return Steady{due: end + l.step(), step: int32(l.step()), Slot: slot}, s.LeftAt == 0 && !s.Unmeasured() && l.Total == 0 && l.Unbroken()
}

// Forgive makes the session owe nothing.
func (s *Steady) Forgive() { s.due = Settled }

// Owes is false once it has been forgiven.
func (s Steady) Owes() bool { return s.due != Settled }

// dueBefore counts the owed reports that end before a time.
func (s Steady) dueBefore(t int64) int64 {
	if t <= s.due {
		return 0
	}
	return (t-s.due-1)/int64(s.step) + 1
}

// owesIn needs no division as a rule.
func (s Steady) owesIn(span clock.Span) bool {
	return s.due < span.To && (s.due >= span.From || span.To-int64(s.step) >= span.From || s.dueBefore(span.To) > s.dueBefore(span.From))
}

// AwaitsSteady is Awaits for a steady session.
func (d *Debts) AwaitsSteady(s Steady) bool { return s.owesIn(until(d.Open, d.Now)) }

// AddSteady is Add for some steady sessions.
func (d *Debts) AddSteady(sessions ...Steady) {
	ends, open, before := until(d.Ends, d.Now), until(d.Open, d.Now), d.Before()
	for _, s := range sessions {
		if s.due < before {
			d.add(int(s.dueBefore(ends.To)-s.dueBefore(ends.From)), s.owesIn(open))
		}
	}
}

func (d *Debts) add(owed int, awaited bool) {
	if owed > 0 {
		d.Owed, d.Missing = d.Owed+owed, d.Missing+1
	}
	if awaited {
		d.Awaited++
	}
}

func (l *Ledger) step() int64 { return max(l.Dur, report.DefaultDur) }

func until(span clock.Span, now int64) clock.Span {
	return clock.Span{From: span.From, To: min(span.To, now)}
}
