package shard

import (
	"fmt"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// sessionCountsMs is what a span is rounded to, so that tickets on nearly the same time share a session's counts.
const sessionCountsMs = 60_000

// CountsOf keeps each block's, as every ticket on the room asks about the same session.
func (v *view) CountsOf(slot uint32, ends clock.Span, pruning *summary.Pruning) (all []*summary.Counts, err error) {
	// No fold's key begins with a zero byte, as no block has the index 0.
	rounded := clock.Span{From: ends.From - ends.From%sessionCountsMs, To: ends.To - ends.To%sessionCountsMs + sessionCountsMs}.Cover(ends)
	whose := fmt.Sprint("\x00", pruning.Key(), slot, rounded)
	err = v.eachBlock(ends, func(b history.Block) {
		key := countsKey{blockKey{v.shard.store, b.Lane, b.Index}, summary.Seconds, whose}
		if loaded := v.counts[key]; loaded != nil {
			all = append(all, *loaded)
			return
		}
		counts := v.shard.opt.Windows.getCounts(key)
		v.counts[key], all = &counts, append(all, counts)
		if counts == nil {
			v.wanted = append(v.wanted, func() (err error) {
				counts, err = v.countSession(b, slot, rounded, key, pruning.NewSet())
				return err
			})
		}
	})
	if len(v.wanted) > 0 || err != nil {
		return nil, err
	}
	unsealed := pruning.NewSet()
	var row report.Row
	v.eachUnsealed(slot, ends, func(saved *lane.Saved) { unsealed.Add(0, saved.At, saved.Layout, saved.Decode(&row)) })
	return append(all, &unsealed.Counts), nil
}

func (v *view) countSession(b history.Block, slot uint32, ends clock.Span, key countsKey, set *summary.Set) (*summary.Counts, error) {
	charged, tracks := 0, 0
	charge := func() error {
		grown := set.Bytes() - charged
		charged += grown
		if !v.fits(grown) {
			return errManyRows
		}
		return v.givenUp()
	}
	err := v.shard.store.Read(b, []uint32{slot}, func(e *history.Entry) error {
		if ends.Contains(e.At.End) {
			set.Add(0, e.At, e.Layout, e.Row)
		}
		tracks += reportTracks + len(e.Layout.Shape.Received)
		if tracks < chargeEvery {
			return nil
		}
		tracks = 0
		return charge()
	})
	set.Finish()
	if err != nil {
		return nil, err
	}
	v.shard.opt.Windows.sets.Put(cacheKey{key, false}, cachedSet{nil, &set.Counts}, set.Bytes())
	return &set.Counts, charge()
}
