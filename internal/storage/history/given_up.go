package history

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/lane/clock"
)

// A vouch can give up commits whose blocks are in the archive already. No copy will ever read those, and their lanes' ids
// are unknown or given out again, so no erasure could find a room in them. They are therefore overwritten at once, as if
// they had been erased. A copy knows them in one of two ways as it links a new pack:
//
//   - The pack is ahead of the log. It was written only after its commits, so the log has lost those. All of it goes, and
//     the blocks that the copy has of it are written again.
//   - The log has passed the pack since. Copies cut their blocks differently, but hold the same reports. So a block is of
//     another history if the copy has none of that lane and time.
//
// Only a copy that has just heard from its group may judge. To one that the vouch has left out, the new packs look the same.

// askLogWithin outlasts an election.
const askLogWithin = 5 * time.Second

// committed returns how far the shard's log is committed. It is not sure if this copy cannot reach its group.
func (s *Store) committed(ctx context.Context) (index uint64, sure bool) {
	if s.archive.Committed == nil {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, askLogWithin)
	defer cancel()
	index, err := s.archive.Committed(ctx, s.shard)
	return index, err == nil
}

// readGivenUp reads a pack that is ahead of this copy. If the log has got that far, or in doubt, it fails with errAhead.
func (s *Store) readGivenUp(ctx context.Context, cluster, id, lastCommit uint64) (packContents, error) {
	if committed, sure := s.committed(ctx); !sure || committed >= lastCommit {
		return packContents{}, errAhead
	}
	r, err := s.readPackUpTo(ctx, cluster, id, lastCommit, nil)
	for i := range r.extents {
		r.extents[i].givenUp = true
	}
	return r, err
}

// markGivenUp finds the extents of another history in a pack that this copy has passed. In doubt it fails with errAhead, so the copy waits.
func (s *Store) markGivenUp(ctx context.Context, r *packContents) error {
	dropped, err := s.catalog.droppedLanes()
	for i := 0; err == nil && i < len(r.extents); i++ {
		// An extent that goes with its lane needs no judging.
		if f := &r.extents[i]; !f.blank && dropped[f.lane].index <= f.blocks[0].Index {
			f.givenUp, err = s.lacksReportsOf(f)
		}
	}
	if err != nil || !slices.ContainsFunc(r.extents, func(f found) bool { return f.givenUp }) {
		return err
	}
	if _, sure := s.committed(ctx); !sure {
		return errAhead
	}
	return nil
}

// lacksReportsOf reports whether an extent has a block, not yet expired, in whose time this copy has no report of the lane.
func (s *Store) lacksReportsOf(f *found) (bool, error) {
	local, remote, err := s.search(f.lane, f.ends.From+1, f.ends.To)
	if err != nil {
		return false, err
	}
	var own []clock.Span
	for _, b := range local {
		own = append(own, b.Ends)
	}
	for _, x := range remote {
		own = append(own, x.ends)
	}
	// This is read last, so that whatever expired during the search is passed over.
	expired := s.expired.Load()
	return slices.ContainsFunc(f.blocks, func(b stored) bool {
		overlaps := func(ends clock.Span) bool { return !ends.Intersect(b.Ends).Empty() }
		return b.Ends.To > expired && !slices.ContainsFunc(own, overlaps)
	}), nil
}

// awaitingErasure returns the record by which the archiver finds an extent that was given up. Its lane stays as it is.
func (d droppedLane) awaitingErasure(x *extent) droppedLane {
	if d == (droppedLane{}) {
		d.sparedFrom = spareNone
	}
	d.until = max(d.until, x.ends.To)
	return d
}
