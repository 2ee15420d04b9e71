package shard

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/window"
	"example.com/freezeframe/internal/storage/history"
)

// countsKey names the counts of a block, as far as some detail needs them.
type countsKey struct {
	blockKey
	detail window.Detail
}

// Counts reads only the front of each block's windows. For an hour of a keynote that is a twentieth of them.
func (v *view) Counts(ends clock.Span, detail window.Detail) (all []*window.Counts, err error) {
	err = v.eachBlock(ends, func(b history.Block) {
		key, cache := countsKey{blockKey{v.shard.store, b.Lane, b.Index}, detail}, v.shard.opt.Windows
		if loaded := v.counts[key]; loaded != nil {
			all = append(all, *loaded)
			return
		}
		counts := cache.getCounts(key)
		if v.counts[key], all = &counts, append(all, counts); counts == nil {
			v.wanted = append(v.wanted, func() (err error) {
				counts, err = v.shard.loadCounts(b, key)
				return err
			})
		}
	})
	if len(v.wanted) > 0 {
		return nil, err
	}
	return append(all, window.CountsOf(v.unsealedWindows(ends))...), err
}

func (s *Shard) loadCounts(b history.Block, key countsKey) (counts *window.Counts, err error) {
	err = s.store.ReadSummary(b, func(summary history.Source) error {
		if summary.Size() == 0 {
			return nil
		}
		front, err := summary.Slice(0, min(summary.Size(), window.HeadBytes))
		if err == nil {
			front, err = summary.Slice(0, min(summary.Size(), window.CountsSize(front, key.detail)))
		}
		if err == nil {
			counts, err = window.DecodeCounts(slices.Clone(front), key.detail) // front may be part of far more
		}
		return err
	})
	if err != nil && !errors.Is(err, window.ErrVersion) {
		return nil, err
	}
	if counts != nil {
		s.opt.Windows.putCounts(key, counts)
		return counts, nil
	}
	set, err := s.loadWindows(b)
	if err != nil {
		return nil, err
	}
	s.opt.Windows.put(key.blockKey, set)
	return &set.Counts, nil
}
