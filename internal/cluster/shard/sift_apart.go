package shard

import (
	"fmt"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/history"
)

// A restored lane stores the reports that it takes from then on under a new id in history, and is read under both. If the old id has
// just the erased meeting, and the new one just a meeting that was registered ahead, a sift drops the old id and moves nothing.
// The cut is at the first report after the restore, so it is the same on every copy, whenever they seal.

// splitIfRestored precedes each saving of reports, under the lane's lock.
func (s *Shard) splitIfRestored(h *held) {
	known := &s.counters.Settings
	if known.Splits == 0 || h.head.Created > known.RestoredAt || h.head.Split == known.Splits {
		return
	}
	if h.head.Split = known.Splits; h.head.Before == 0 {
		s.counters.LastLane++
		h.head.Before, h.head.History = h.head.historyID(h.id), s.counters.LastLane
	}
}

// historyIDs is the ids that a lane is read under. before is 0 if there is one.
type historyIDs struct{ before, current uint64 }

func (h *held) readUnder() historyIDs { return historyIDs{h.head.Before, h.head.historyID(h.id)} }

// blocks lists those of both ids, oldest first.
func (ids historyIDs) blocks(list func(uint64, clock.Span) ([]history.Block, error), ends clock.Span) ([]history.Block, error) {
	if ids.before == 0 {
		return list(ids.current, ends)
	}
	older, err := list(ids.before, ends)
	if err != nil {
		return nil, err
	}
	newer, err := list(ids.current, ends)
	return append(older, newer...), err
}

// earlierPart is what the sessions that had joined by an erasure have saved in a lane.
type earlierPart struct {
	ends clock.Span
	// unsealed says that some of it may be in no block yet.
	unsealed bool
	// sum stands for the lane's ids, and for how many reports each of those sessions has.
	sum uint64
}

// earlierPart runs under the lock of a lane that is whole.
func (h *held) earlierPart(slots []uint32) (p earlierPart) {
	text := fmt.Append(nil, h.readUnder())
	for _, slot := range slots {
		saved := h.lane.Ledger(slot)
		p.ends, text = p.ends.Cover(saved.Extent()), fmt.Appendf(text, " %d:%d", slot, saved.Saved())
	}
	p.unsealed, p.sum = len(h.stretches(p.ends)) > 0, idHash(string(text))
	return p
}

// liesApart reports whether the older id has all of the earlier part, and none of the later sessions' reports.
func (s *Shard) liesApart(ids historyIDs, earlier earlierPart, later clock.Span) (bool, error) {
	if ids.before == 0 || earlier.unsealed {
		return false, nil
	}
	var strays []history.Block
	err := s.read(func() (err error) {
		if strays, err = s.store.AllBlocks(ids.current, earlier.ends); err == nil && len(strays) == 0 {
			strays, err = s.store.AllBlocks(ids.before, later)
		}
		return err
	})
	return err == nil && len(strays) == 0, err
}

// dropApart is keepOnly for a command.Kept that is Apart.
func (s *Shard) dropApart(h *held) {
	for _, id := range append(slices.Clip(h.head.Spared), h.head.Before) {
		s.changed.emptied = append(s.changed.emptied, emptied{id: id})
	}
	h.head.Before, h.head.Spared, h.head.SharedUntil = 0, nil, 0
}

// stillHolds reports whether a lane has saved nothing that a command.Kept depends on. It runs under the lock of a lane that is whole.
func (s *Shard) stillHolds(kept *command.Kept, h *held, earlier []uint32, later []savedCount) bool {
	if kept.Apart {
		return kept.Sum == h.earlierPart(earlier).sum
	}
	return kept.Sum == sumOfSaved(h.id, s.counters.Settings.ThinBackupAt, later)
}
