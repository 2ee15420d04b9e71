package shard

import (
	"sync"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

// sharedDebtorsFrom is the size of the lanes whose debtors are worth keeping between questions.
const sharedDebtorsFrom = 256

// sharedDebtors is a lane's debtors as of some count of its lock's changes.
type sharedDebtors struct {
	mu      sync.Mutex
	changes uint64
	list    lane.Debtors
}

// CountDebts runs under the lane's lock, as all of a draft does.
func (v *view) CountDebts(d *ledger.Debts) {
	h := v.held
	if h.lane.Len() < sharedDebtorsFrom {
		h.lane.CountDebts(d, new(lane.Debtors))
		return
	}
	h.debtors.CompareAndSwap(nil, new(sharedDebtors))
	shared := h.debtors.Load()
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if shared.changes != h.mu.changes {
		shared.changes = h.mu.changes
		shared.list.Reset()
	}
	h.lane.CountDebts(d, &shared.list)
}

// CountReports opens only the blocks that the span cuts. The catalog has the number of the others' reports.
// A small lane would otherwise build the windows of a whole ticket from its rows, of which a probe needs a quarter.
func (v *view) CountReports(ends clock.Span) (n int, err error) {
	if ends.Empty() {
		return 0, nil
	}
	need := summary.CountNeed(ends)
	var sets []*summary.Set
	err = v.eachBlock(ends, func(b history.Block) {
		if b.Ends.Intersect(ends) == b.Ends {
			n += b.Reports
		} else {
			sets = append(sets, v.sealedWindows(b, need))
		}
	})
	if len(v.wanted) > 0 {
		return 0, err
	}
	return n + summary.Count(append(sets, v.unsealedWindows(ends)...), ends), err
}
