package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/durable"
)

// All in ms.
const (
	// strayTime is how far a block may end after the middle of its segment and still be waited for. One from a wild clock is moved out instead.
	strayTime = 3_600_000
	// strayGap is the same after the block before it, and after the present. Seals follow each other more closely.
	strayGap = 300_000
	// lookAheadAtMost is how far after the present a segment may be due.
	lookAheadAtMost = 24 * strayTime
)

// NoteTime tells the store of the present, by which Expire knows the blocks of a clock that is ahead.
func (s *Store) NoteTime(now int64) { s.now.Store(now) }

// Expire drops the blocks whose Ends.To is at or before the given time, also
// those that are added later. A segment's file goes once its usual blocks have
// all expired. They are hidden even if it fails. After a restart, they may be
// listed again until the next Expire.
func (s *Store) Expire(before int64) error {
	for old := s.expired.Load(); before > old && !s.expired.CompareAndSwap(old, min(before, clock.Always.To)); {
		old = s.expired.Load()
	}
	// A date beyond lastDue is from a wild clock, and would keep the segment from ever being looked at.
	due, err := s.segmentsWhere(func(_ uint64, seg segment) (bool, error) { return seg.due <= before || seg.due > s.lastDue(), nil })
	if err != nil {
		return err
	}
	for _, id := range due {
		if err := s.chore(s.waiting, func() error { return s.expire(id) }); err != nil {
			return fmt.Errorf("expire history: %w", err)
		}
	}
	return s.forgetDroppedLanes()
}

// forgetDroppedLanes forgets the erased lanes that no pack can hold any more.
func (s *Store) forgetDroppedLanes() error {
	dropped, err := s.catalog.droppedLanes()
	e := edit{}
	for lane, d := range dropped {
		// A pack outlives one of its blocks by the time that it covers, and by that of a stray.
		if d.until+2*(packTime+strayTime) < s.expired.Load() {
			e[string(numberKey(droppedPrefix, lane))] = nil
		}
	}
	if err != nil || len(e) == 0 {
		return err
	}
	return s.change(func() error { return s.apply(e, s.Index(), nil) })
}

func (s *Store) segmentsWhere(match func(uint64, segment) (bool, error)) (ids []uint64, err error) {
	err = s.change(func() error {
		for _, id := range slices.Sorted(maps.Keys(s.segments)) {
			if ok, err := match(id, s.segments[id]); err != nil {
				return err
			} else if ok {
				ids = append(ids, id)
			}
		}
		return nil
	})
	return ids, err
}

func (s *Store) expire(id uint64) error {
	blocks, err := s.named(id)
	if err != nil {
		return err
	}
	if len(blocks) == 0 {
		return s.rewrite(id)
	}
	seg := s.segments[id]
	seg.due = min(s.dueOf(blocks), s.lastDue())
	if seg.due > s.expired.Load() {
		return s.apply(edit{}, s.Index(), map[uint64]segment{id: seg})
	}
	return s.rewrite(id)
}

func (s *Store) lastDue() int64 {
	if now := s.now.Load(); now != 0 {
		return now + lookAheadAtMost
	}
	return math.MaxInt64
}

// dueOf returns when a segment's usual blocks have all expired. One session can supply most of the blocks, so the middle is that of the bytes.
func (s *Store) dueOf(blocks []stored) int64 {
	slices.SortFunc(blocks, func(a, b stored) int { return cmp.Compare(a.Ends.To, b.Ends.To) })
	earliest := blocks[0].Ends.To
	if now := s.now.Load(); now != 0 {
		blocks = slices.DeleteFunc(blocks, func(b stored) bool { return b.Ends.To > max(earliest, now+strayGap) })
	}
	half := 0
	for i := range blocks {
		half += blocks[i].contentBytes()
	}
	half /= 2
	middle := slices.IndexFunc(blocks, func(b stored) bool {
		half -= b.contentBytes()
		return half <= 0
	})
	due, latest := blocks[middle].Ends.To, blocks[middle].Ends.To+strayTime
	for _, b := range blocks[middle:] {
		if b.Ends.To < latest && b.Ends.To <= due+strayGap {
			due = b.Ends.To
		}
	}
	return due
}

// rewrite moves a segment's live blocks, if it has any, to a new one, and removes it.
func (s *Store) rewrite(id uint64) error {
	_, keys, err := s.catalog.contents(id)
	if err != nil || len(keys) == 0 {
		return err
	}
	blocks, err := s.named(id)
	if err != nil {
		return err
	}
	e, changed := edit{}, map[uint64]segment{id: {}}
	for _, key := range keys {
		e[key] = nil
	}
	for _, b := range blocks {
		e[string(b.key())] = nil
	}
	var live batch
	blocks = slices.DeleteFunc(blocks, func(b stored) bool { return b.Ends.To <= s.expired.Load() })
	err = s.eachBlock(id, blocks, func(b stored, content []byte) error {
		live.add(b, content)
		return nil
	})
	if err == nil && len(live.blocks) > 0 {
		changed[s.nextSegment], err = s.write(s.nextSegment, &live, e)
	}
	if err == nil {
		err = s.apply(e, s.Index(), changed)
	}
	if err != nil {
		return err
	}
	return s.removeStrays(false)
}

// Purge takes off the disk the bytes of dropped lanes, of deleted keys, and of
// values that were overwritten. It rewrites each segment that held such a lane,
// and lets commits in between. An open snapshot keeps its bytes until it is closed.
func (s *Store) Purge() error { return s.PurgeWhile(s.waiting) }

// PurgeWhile is Purge, but ends with ctx in place of StopWaiting. It then fails with ErrClosed.
func (s *Store) PurgeWhile(ctx context.Context) error {
	s.purging.Lock()
	defer s.purging.Unlock()
	err := s.purgeSegments(ctx)
	if err == nil {
		// A compaction that failed earlier may report it only now, which ends the first try.
		err = s.purgeCatalog(ctx)
		if err != nil {
			err = s.purgeCatalog(ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("purge history: %w", err)
	}
	return nil
}

func (s *Store) purgeSegments(ctx context.Context) error {
	soiled, err := s.segmentsWhere(func(id uint64, seg segment) (bool, error) {
		// Bytes past the recorded size are from a commit that failed, and may be of any lane.
		info, err := s.fs.Stat(s.segmentPath(id))
		return err == nil && (seg.dropped > 0 || info.Size() > seg.size), damagedIfMissing(err)
	})
	for i := 0; err == nil && i < len(soiled); i++ {
		err = s.chore(ctx, func() error { return s.rewrite(soiled[i]) })
	}
	if err != nil {
		return err
	}
	return s.change(func() error { return s.removeStrays(false) })
}

func (s *Store) purgeCatalog(ctx context.Context) error {
	// Pebble compacts a table only with those above it. These two deletions, of
	// keys that are never set, put a table above all values.
	around := edit{string([]byte{valuePrefix - 1}): nil, string([]byte{valuePrefix + 1}): nil}
	if err := s.chore(ctx, func() error { return s.apply(around, s.Index(), nil) }); err != nil {
		return err
	}
	err := s.catalog.useAtLength(func(e *engine) error { return e.compact(ctx, []byte{valuePrefix}) })
	// A manifest names the first and last key of each table. Each reopening starts a
	// new one, Pebble keeps the one before, and the third waits for the removals.
	for i := 0; i < 3 && err == nil; i++ {
		err = s.catalog.betweenScans(func(patience time.Duration) error {
			return s.chore(ctx, func() error { return s.catalog.reopen(patience) })
		})
	}
	if err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(s.fs, s.catalog.dir), durable.SyncDir(s.fs, s.dir))
}

// chore is change for a step of long work that can be taken up again after a restart.
func (s *Store) chore(ctx context.Context, do func() error) error {
	if ctx.Err() != nil {
		return ErrClosed
	}
	return s.change(do)
}
