package shard

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/storage/history"
)

// CountDebts runs under the lane's lock, as all of a draft does.
func (v *view) CountDebts(d *ledger.Debts, names ledger.Namer) { v.held.lane.CountDebts(d, names) }

// sharedFrom is the size of the lanes whose watermark and counts are worth keeping between questions.
const sharedFrom = 256

// sharedWatermark is a lane's watermark at a log time, as of some count of its lock's changes.
type sharedWatermark struct {
	changes uint64
	logTime watermark.LogTime
	value   int64
}

// Watermark goes through a large lane's sessions once for all the questions between two changes.
func (v *view) Watermark() int64 {
	h := v.held
	if known := h.watermark.Load(); known != nil && known.changes == h.mu.changes && known.logTime == v.logTime {
		return known.value
	}
	value := h.lane.Watermark(h.timeAt(v.logTime))
	if h.lane.Present() >= sharedFrom {
		h.watermark.Store(&sharedWatermark{h.mu.changes, v.logTime, value})
	}
	return value
}

// CountReports adds the reports in memory to those in history.
func (v *view) CountReports(ends clock.Span) (n int, err error) {
	if ends.Empty() {
		return 0, nil
	}
	waiting := len(v.wanted)
	n, counted := v.countSealedInStorm(ends)
	if !counted && len(v.wanted) == waiting {
		n, err = v.countSealed(ends)
	}
	if len(v.wanted) > 0 {
		return 0, err
	}
	for _, stretch := range v.held.stretches(ends) {
		n += stretch.CountReports(ends)
	}
	return n + summary.Count(v.held.lane.WaitingWindows(ends), ends), err
}

// countSealed opens only the blocks that the span cuts. The catalog has the number of the others' reports.
// A small lane would otherwise build the windows of a whole ticket from its rows, of which a probe needs a quarter.
func (v *view) countSealed(ends clock.Span) (n int, err error) {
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
	return n + summary.Count(sets, ends), err
}
