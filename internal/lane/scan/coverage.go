package scan

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/summary"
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
	if len(o.Named) > 0 {
		c.Named = foremost(append(c.Named, o.Named...))
	}
}

func (a *Answer) coverage(q *Question, lane Lane) (err error) {
	asked, c := q.Coverage, &a.Coverage
	if asked == nil {
		return nil
	}
	if c.Reports, err = countReports(lane, asked.Ends); err != nil {
		return err
	}
	// What is owed behind the watermark is missing, but no longer waited for.
	debts := ledger.Debts{Ends: asked.Ends, Open: clock.Span{From: max(asked.Reads.From, a.Watermark), To: asked.Reads.To}, Now: lane.Now()}
	names := namer{lane: lane, complainant: asked.Complainant, earlier: a.sofar.Coverage.Named}
	if quick, is := lane.(DebtCounter); is {
		quick.CountDebts(&debts, &names)
	} else {
		for slot := range lane.MayOwe(debts.Before()) {
			debts.Add(slot, lane.Ledger(slot), lane.Roster().Stay(slot), &names)
		}
	}
	if debts.Awaited > 0 {
		names.takeAwaited(&debts, lane.Roster().Of(asked.Complainant))
		names.takeAwaited(&debts, lane.Roster().Stage())
	}
	c.Owed, c.Missing, c.Awaited, c.Named = debts.Owed, debts.Missing, debts.Awaited, names.named
	return nil
}

// ReportCounter is a Lane that can count its reports without all of their windows.
type ReportCounter interface {
	CountReports(ends clock.Span) (int, error)
}

func countReports(lane Lane, ends clock.Span) (int, error) {
	if quick, is := lane.(ReportCounter); is {
		return quick.CountReports(ends)
	}
	sets, err := lane.Windows(summary.CountNeed(ends))
	return summary.Count(sets, ends), err
}

// DebtCounter is a Lane that has a quicker way to add up its debts than MayOwe.
type DebtCounter interface {
	CountDebts(*ledger.Debts, ledger.Namer)
}

// namer is a ledger.Namer. It judges a session's chances as if it had no weight, so those that have some must be taken apart.
type namer struct {
	lane        Lane
	complainant string
	// earlier is the list of the lanes before this one.
	earlier, named []Member
}

func (n *namer) Wants(slot uint32) bool {
	id := n.lane.Roster().ID(slot)
	hasRoom := func(first []Member) bool {
		return len(first) < maxNamed || first[maxNamed-1].Rank == 0 && id < first[maxNamed-1].Session
	}
	return hasRoom(n.earlier) && hasRoom(n.named)
}

func (n *namer) Take(slot uint32) {
	if n.named == nil {
		n.named = make([]Member, 0, maxNamed+1)
	}
	n.named = admit(n.named, n.lane, slot, weight(n.lane.Roster().Session(slot), n.complainant))
}

func (n *namer) takeAwaited(d *ledger.Debts, slots []uint32) {
	for _, slot := range slots {
		if d.Awaits(n.lane.Ledger(slot), n.lane.Roster().Stay(slot)) {
			n.Take(slot)
		}
	}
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
