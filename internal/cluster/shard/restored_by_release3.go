package shard

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/history"
)

// Releases 3.0.0 and 3.1.0 repeated erasures only once a restored cluster served. To be able to take an erased meeting
// out of a room that had gone on, they gave a restored room's new sessions new lanes, and its new reports a new id in
// history. No restore starts that any more. This file has what is needed to read such a lane, and to replay the log of
// such a cluster to the same lane ids and tokens.

// lastPartingVersion is the last cluster version at which a restore gave new lanes, and the only one at which it gave new ids in history.
const lastPartingVersion = 4

// siftedOut and a lane's id stand, in a stored note of a change, for an erased meeting that was taken out of the lane.
const siftedOut = 1 << 62

// noteRestore is for the first entry of a log. A new shard has no lanes yet.
func (s *Shard) noteRestore() {
	if s.replaysBefore(boundsFrom) {
		return
	}
	s.counters.Freezes = nil // that of the backup itself
	known := &s.counters.Settings
	known.RestoredAt = s.counters.Timekeeper.LogTime.Now
	if s.counters.Version <= lastPartingVersion && s.counters.LastLane > 0 {
		known.Restores, known.ResumedAt = known.Restores+1, 0
	}
	if s.counters.Version == lastPartingVersion {
		known.Splits = known.Restores
	}
}

// noteResumed is for each registration.
func (s *Shard) noteResumed(now int64) {
	if known := &s.counters.Settings; known.Restores > 0 && known.ResumedAt == 0 && now > known.RestoredAt {
		known.ResumedAt = now
	}
}

// partsFromRestored reports whether a new session must stay out of a room's lanes so far. That holds for the first after such
// a restore. If that one had joined while the lost cluster ran, it also holds for the first that joins later.
func (s *Shard) partsFromRestored(home *head, joinedAt int64) bool {
	known := &s.counters.Settings
	if known.Cluster.RoomShards == 0 {
		return false // a backup of release 1.0.0 does not say where a lane could go
	}
	return home.Restores < known.Restores || home.Rejoining && joinedAt >= known.ResumedAt
}

// closeRestored notes that a room's lanes so far take no more sessions, from one that joins at a time.
func (s *Shard) closeRestored(home *head, joinedAt int64) {
	known := &s.counters.Settings
	home.Restores, home.Rejoining = known.Restores, joinedAt < known.ResumedAt
}

// splitIfRestored precedes each saving of reports, under the lane's lock.
func (s *Shard) splitIfRestored(h *held) {
	known := &s.counters.Settings
	if known.Splits == 0 || h.head.Created > known.RestoredAt || h.head.Split == known.Splits {
		return
	}
	h.head.Split = known.Splits
	if h.head.Before == 0 {
		s.counters.LastLane++
		h.head.Before, h.head.History = h.head.historyID(h.id), s.counters.LastLane
	}
}

// began returns when a room was made, or 0 if it is older than its home lane.
func (h *head) began() int64 {
	switch {
	case h.Home != 0:
		return 0
	case h.Regained != nil:
		return h.Regained.Began
	}
	return max(h.Created, h.Began)
}

// historyID returns the id that history has the lane's new blocks under, given its own.
func (h *head) historyID(id uint64) uint64 { return cmp.Or(h.History, id) }

// historyIDs is the ids that a lane is read under. before is 0 if there is one.
type historyIDs struct {
	before, current uint64
	sifted          *siftedBlocks
}

func (h *head) readUnder(id uint64) historyIDs {
	return historyIDs{h.Before, h.historyID(id), h.SiftedBlocks}
}

func (h *held) readUnder() historyIDs { return h.head.readUnder(h.id) }

// blocks lists those of both ids, oldest first.
func (ids historyIDs) blocks(list func(uint64, clock.Span) ([]history.Block, error), ends clock.Span) ([]history.Block, error) {
	blocks, err := list(ids.current, ends)
	if ids.before != 0 && err == nil {
		var older []history.Block
		older, err = list(ids.before, ends)
		blocks = append(older, blocks...)
	}
	if ids.sifted != nil {
		blocks = slices.DeleteFunc(blocks, ids.sifted.has)
	}
	return blocks, err
}

// otherHistories returns the ids in history, beside its own, under which anything of the lane may be left.
func (h *held) otherHistories() []uint64 {
	ids := slices.Concat(h.head.Spared, []uint64{h.head.Before, h.head.History})
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}
