package shard

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/history"
)

const (
	// The blocks that end in the same foldMs are kept as one sum. The first and last
	// of a timeline's folds change every 30 s, and are then added up again.
	foldMs = 300_000
	// Fewer blocks than foldFrom are quicker to go through than to fold.
	foldFrom = 4
)

// countsKey names the counts of some blocks of a lane, as far as some detail needs them.
type countsKey struct {
	blockKey
	detail summary.Detail
	// folded has the indexes of the blocks after the first.
	folded string
}

func (s *Shard) countsKey(blocks []history.Block, detail summary.Detail) countsKey {
	var folded []byte
	for _, b := range blocks[1:] {
		folded = binary.AppendUvarint(folded, b.Index)
	}
	return countsKey{blockKey{s.store, blocks[0].Lane, blocks[0].Index}, detail, string(folded)}
}

// Counts reads only the front of each block's windows. For an hour of a keynote that is a twentieth of them.
func (v *view) Counts(ends clock.Span, detail summary.Detail) (all []*summary.Counts, err error) {
	var blocks []history.Block
	err = v.eachBlock(ends, func(b history.Block) { blocks = append(blocks, b) })
	for _, fold := range foldsOf(blocks, detail) {
		key := v.shard.countsKey(fold, detail)
		if loaded := v.counts[key]; loaded != nil {
			all = append(all, *loaded)
			continue
		}
		counts := v.shard.opt.Windows.getCounts(key)
		if v.counts[key], all = &counts, append(all, counts); counts == nil {
			v.wanted = append(v.wanted, func() (err error) {
				counts, err = v.loadFold(fold, key)
				return err
			})
		}
	}
	if len(v.wanted) > 0 {
		return nil, err
	}
	return append(all, summary.CountsOf(v.unsealedWindows(ends))...), err
}

// foldsOf splits blocks into those whose counts are kept as one.
func foldsOf(blocks []history.Block, detail summary.Detail) (folds [][]history.Block) {
	// One wild timestamp makes a block too long to fold.
	foldable := func(b history.Block) bool {
		return detail == summary.Tens && b.Ends.Length() < summary.MaxFoldMs-2*foldMs
	}
	for len(blocks) > 0 {
		n := slices.IndexFunc(blocks, func(b history.Block) bool { return !foldable(b) || b.Ends.To/foldMs != blocks[0].Ends.To/foldMs })
		if n < 0 {
			n = len(blocks)
		}
		if n < foldFrom {
			n = 1
		}
		folds, blocks = append(folds, blocks[:n]), blocks[n:]
	}
	return folds
}

func (v *view) loadFold(blocks []history.Block, key countsKey) (_ *summary.Counts, err error) {
	s, parts := v.shard, make([]*summary.Counts, len(blocks))
	for i, b := range blocks {
		own := s.countsKey(blocks[i:i+1], key.detail)
		if parts[i] = s.opt.Windows.getCounts(own); parts[i] == nil {
			if parts[i], err = v.loadCounts(b, own); err != nil {
				return nil, err
			}
		}
		if !v.fits(parts[i].Bytes()) {
			return nil, scan.ErrManyNames
		}
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	folded := summary.Fold(parts)
	s.opt.Windows.putCounts(key, folded)
	return folded, nil
}

func (v *view) loadCounts(b history.Block, key countsKey) (counts *summary.Counts, err error) {
	s := v.shard
	err = s.readWindows(b, func(stored history.Source) error {
		if stored.Size() == 0 {
			return nil
		}
		front, err := stored.Slice(0, min(stored.Size(), summary.HeadBytes))
		if err == nil {
			front, err = stored.Slice(0, min(stored.Size(), summary.CountsSize(front, key.detail)))
		}
		if err == nil {
			counts, err = summary.DecodeCounts(slices.Clone(front), key.detail) // front may be part of far more
		}
		return err
	})
	if err != nil && !errors.Is(err, summary.ErrVersion) {
		return nil, err
	}
	if counts != nil {
		s.opt.Windows.putCounts(key, counts)
		return counts, nil
	}
	set, err := v.loadWindows(b, nil, new(summary.Need))
	if err != nil {
		return nil, err
	}
	return &set.Counts, nil
}
