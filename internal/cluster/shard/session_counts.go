package shard

import (
	"fmt"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// CountsOf keeps each block's, as every ticket on the room asks about the same session.
func (v *view) CountsOf(slot uint32, ends clock.Span, pruning *summary.Pruning) (all []*summary.Counts, err error) {
	// No fold's key begins with a zero byte, as no block has the index 0.
	whose := fmt.Sprintf("\x00%s%d", pruning.Key(), slot)
	err = v.eachBlock(ends, func(b history.Block) {
		key := countsKey{blockKey{v.shard.store, b.Lane, b.Index}, summary.Seconds, whose}
		if loaded := v.counts[key]; loaded != nil {
			all = append(all, *loaded)
			return
		}
		counts := v.shard.opt.Windows.getCounts(key)
		if v.counts[key], all = &counts, append(all, counts); counts == nil {
			v.wanted = append(v.wanted, func() (err error) {
				counts, err = v.countSession(b, slot, key, pruning.NewSet())
				return err
			})
		}
	})
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	unsealed := pruning.NewSet()
	var row report.Row
	add := func(saved *lane.Saved) {
		if ends.Contains(saved.At.End) {
			unsealed.Add(0, saved.At, saved.Layout, saved.Decode(&row))
		}
	}
	for _, stretch := range v.held.stretches(ends) {
		stretch.Each(slot, add)
	}
	v.held.lane.Waiting(slot, add)
	return append(all, &unsealed.Counts), nil
}

func (v *view) countSession(b history.Block, slot uint32, key countsKey, set *summary.Set) (*summary.Counts, error) {
	err := v.shard.store.Read(b, []uint32{slot}, func(e *history.Entry) error {
		set.Add(0, e.At, e.Layout, e.Row)
		return nil
	})
	switch set.Finish(); {
	case err != nil:
		return nil, err
	case !v.fits(set.Bytes()):
		return nil, errManyRows
	}
	v.shard.opt.Windows.sets.Put(cacheKey{key, false}, cachedSet{nil, &set.Counts}, set.Bytes())
	return &set.Counts, nil
}
