package lane

import (
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
)

// quiet sums up a dormant lane for questions about later times. A room's id may have held many meetings,
// whose lanes each ticket asks too, and they should not go through their sessions to say nothing.
type quiet struct {
	holds, debts sync.Once
	// lastLeft is the latest left_at of a session that is not settled, and frontier the least of those with none.
	lastLeft, frontier int64
	// lastFrontier is the latest of a session that is not settled, which may be yet to join.
	lastFrontier int64
	// From closed on, only the sessions in open can owe anything.
	closed int64
	open   []uint32
}

// quietLimit is how far the seated sessions' holds let the watermark go, if the lane has been dormant for long enough.
func (l *Lane) quietLimit(logTime watermark.LogTime) (limit int64, ok bool) {
	if l.dormant == nil || l.Changed() >= logTime.Slowest() {
		return 0, false
	}
	q := &l.dormant.quiet
	q.holds.Do(func() {
		q.frontier = ledger.Settled
		for seat, frontier := range l.frontiers {
			if frontier != ledger.Settled {
				q.lastFrontier = max(q.lastFrontier, frontier)
			}
			if left := l.roster.Stay(l.slotAt(seat)).LeftAt; left == 0 {
				q.frontier = min(q.frontier, frontier)
			} else if frontier != ledger.Settled {
				q.lastLeft = max(q.lastLeft, left)
			}
		}
	})
	return watermark.Hold{Frontier: q.frontier}.Limit(logTime), q.lastLeft <= logTime.Overdue && q.lastFrontier <= logTime.Slowest()
}

// mayOweFrom lists the sessions of a dormant lane that may owe reports that end in a span.
func (l *Lane) mayOweFrom(ends clock.Span) []uint32 {
	if ends.From > l.logTime {
		q := &l.dormant.quiet
		q.debts.Do(func() {
			for slot := range l.MayOwe(ledger.Settled) {
				left, saved := l.roster.Stay(slot).LeftAt, l.Ledger(slot)
				q.closed = max(q.closed, left+1, saved.Ends.To)
				if left == 0 && saved.Total == 0 {
					q.open = append(q.open, slot)
				}
			}
		})
		if ends.From >= q.closed {
			return q.open
		}
	}
	return slices.Collect(l.MayOwe(ends.To))
}
