package lane

import (
	"iter"

	"example.com/freezeframe/report"
)

// MayOwe yields, in no order, every slot that has a gap or that owes a report that ends before a time, and a few others.
// It reads a few bytes for each session, where asking each ledger would read a few cache lines.
func (l *Lane) MayOwe(before int64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for seat := range l.frontiers {
			if (l.irregular[seat] || l.frontiers[seat] < before-report.DefaultDur) && !yield(l.slotAt(seat)) {
				return
			}
		}
		l.unfinishedDeparted(yield)
	}
}
