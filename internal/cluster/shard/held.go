package shard

import (
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/storage/history"
)

// tokenLife, in ms, is how long a lane outlives its history.
const tokenLife = watermark.TokenLife

// idleSeals is how many checkpoints a lane that nobody uses stays in memory.
const idleSeals = 10

// head is the part of a lane that the sweep for expired ones reads.
type head struct {
	Name       command.LaneName
	Active     int64 // when the lane last changed
	LastExpiry int64 `cbor:"Weeded"` // when it was made, or last rid of expired names and notes
	// Created is the shard's time then, and 0 in a lane of release 1.0.0.
	Created int64 `cbor:",omitempty"`
	// Lingers says that a home lane waits for word of its further lanes before it expires.
	Lingers     bool `cbor:",omitempty"`
	Erasing     bool
	ErasedNames tombstone.Names `cbor:",omitempty"`
	// A home lane takes LaneSize sessions, and has given Overflow more to further lanes.
	LaneSize, Overflow int
	// The further lanes up to Retired are gone, but for those in Kept. They had the first Forgotten of the overflow.
	Retired, Forgotten int   `cbor:",omitempty"`
	Kept               []int `cbor:",omitempty"`
	// Assigned is when each further lane last got a session, unless that is long ago.
	Assigned map[int]int64 `cbor:",omitempty"`
	// Among has, by number, the command.Run.Among of those of the Placed lanes that others follow.
	Placed []placedLane `cbor:",omitempty"`
	Among  map[int]int  `cbor:",omitempty"`
	// Keyed says that the overflow is in the directory, and not in the pages of a release before 4.0.0.
	Keyed bool `cbor:",omitempty"`

	// A further lane has a Rest or is Stirring, unless it has not changed since a release before 4.0.0. Shard.mu guards both.
	Rest     *rest `cbor:",omitempty"`
	Stirring bool  `cbor:",omitempty"`

	// Salted says that the checks of the lane's tokens depend on its room.
	Salted bool `cbor:",omitempty"`
	// A home lane has the latest time of a registration that has passed it, and the latest joined_at.
	Registered, LatestJoin int64 `cbor:",omitempty"`
	// Unended has those of its ErasedNames that notes may still quote. NamesErased is as in command.Room.
	Unended     tombstone.Names `cbor:",omitempty"`
	NamesErased int64           `cbor:",omitempty"`

	// The rest is set only after a restore by a release before 4.0.0. See restored.go.

	// Began is the proposer's time, if the shard had had no tick, so that Created is 0 or that of a backup.
	Began int64 `cbor:",omitempty"`
	// Restores is the shard's count of them when a home lane last took a new session.
	// Rejoining says that all its sessions since the last restore had joined before that.
	Restores  int  `cbor:",omitempty"`
	Rejoining bool `cbor:",omitempty"`
	// Home is the room's, if this lane has taken the place of a restored one.
	Home uint64 `cbor:",omitempty"`
	// Sifted is the time of the latest erasure whose reports were taken out of the lane. Its votes before then are an erased room's.
	Sifted int64 `cbor:",omitempty"`
	// History is the id that its new blocks have in history, and Before is that of its reports from before the restore.
	// Split is the shard's Splits when it last took any.
	History, Before uint64 `cbor:",omitempty"`
	Split           int    `cbor:",omitempty"`
	// Spared has its earlier ids in history, of which the archive keeps a part for a thin backup.
	Spared []uint64 `cbor:",omitempty"`
}

func (h *head) expired(logTime watermark.LogTime) bool {
	if h.Lingers {
		logTime.Expired -= lingerFor
	}
	return h.Active < logTime.Expired-tokenLife
}

// salt is what the checks of a lane's tokens have of its room. Lane ids are given out again after a restore.
func (h *head) salt() uint32 {
	if !h.Salted {
		return 0
	}
	return uint32(idHash(h.Name.Room))
}

// held is a lane in memory. What a report needs comes first, and takes hotBytes.
type held struct {
	id uint64

	touched, dirty bool // only Apply uses these

	mu   laneLock
	lane *lane.Lane
	head head
	// sealing is on its way to history. Blocks up to the log index sealed are what lies behind it.
	sealing *lane.Stretch
	sealed  uint64

	idle    int          // checkpoints since its last use; guarded by Shard.mu
	usedAt  int64        // the log time of that use, likewise
	unasked atomic.Int32 // checkpoints that it was in since the last question
	// partOfRoom is that of the head, for those who read many lanes' votes and must not wait for their locks.
	partOfRoom atomic.Bool

	// sealedCounts is nil until a large lane is asked for its coverage, and again after each seal.
	sealedCounts atomic.Pointer[sealedCounts]
	// watermark is nil until a large lane is asked a question.
	watermark atomic.Pointer[sharedWatermark]

	erased bool // only Apply uses it
}

// timeAt returns the log time that the lane's watermark goes by, under the lane's lock.
func (h *held) timeAt(logTime watermark.LogTime) watermark.LogTime {
	return logTime.InRoom(h.head.Name.Room)
}

// hold returns a lane, which it loads if need be, or nil if there is none. It runs under Shard.mu.
func (s *Shard) hold(id uint64) (h *held, err error) {
	if h = s.lanes[id]; h == nil {
		if h, err = s.load(id); h == nil {
			return nil, err
		}
	}
	h.idle, h.usedAt = 0, s.LogTime().Now
	return h, nil
}

// byName returns a lane, or nil if there is none or it has expired.
func (s *Shard) byName(name command.LaneName) (h *held, err error) {
	s.mu.Lock()
	id, found := s.ids[name]
	if !found {
		found, err = s.table.get(nameKey(name), &id)
	}
	if found {
		h, err = s.hold(id)
	}
	if h != nil {
		s.ids[name] = id
	}
	s.mu.Unlock()
	if h == nil {
		return nil, err
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.head.expired(s.LogTime()) {
		return nil, nil
	}
	return h, nil
}

func (s *Shard) load(id uint64) (_ *held, err error) {
	defer panics.Bug("loading a lane", &err) // or Shard.mu would stay locked
	h := &held{id: id, sealed: s.store.Index()}
	if found, err := s.table.get(laneKey(headPrefix, id), &h.head); !found {
		return nil, err
	}
	var state lane.State
	if found, err := s.table.get(laneKey(statePrefix, id), &state); !found {
		return nil, err // the sweep has just removed it
	}
	stored, err := s.getMembers(id, state.Lengths)
	if err != nil {
		return nil, err
	}
	if h.lane, err = lane.Restore(&state, stored); err != nil {
		if found, err := s.table.get(laneKey(headPrefix, id), new(head)); !found {
			return nil, err // likewise
		}
		return nil, fmt.Errorf("%w: lane %d: %w", history.ErrDamaged, id, err)
	}
	h.lane.Salt(h.head.salt())
	h.partOfRoom.Store(h.head.partOfRoom())
	s.lanes[id] = h
	if h.head.Rest != nil {
		s.visited = append(s.visited, id)
	}
	return h, nil
}

// create makes a lane, with the erased names of its tombstone.
func (s *Shard) create(name command.LaneName, floor, now int64) (*held, error) {
	erased, err := s.tombstones().Lane(nameKey(name))
	if err != nil {
		return nil, err
	}
	h := s.newLane(name, floor, now)
	h.head.ErasedNames = erased.Names
	s.rooms.unnamed(name)
	s.publish(h)
	return h, nil
}

func (s *Shard) newLane(name command.LaneName, floor, now int64) *held {
	s.counters.LastLane++
	h := &held{id: s.counters.LastLane, lane: lane.New(floor, now), head: head{
		Name: name, Active: now, LastExpiry: now, Created: s.counters.Timekeeper.LogTime.Now, Salted: !s.replaysBefore(boundsFrom), Restores: s.counters.Settings.Restores,
	}}
	if h.head.Created == 0 {
		h.head.Began = now
	}
	h.lane.Salt(h.head.salt())
	h.partOfRoom.Store(h.head.partOfRoom())
	return h
}

// publish gives a new lane its name.
func (s *Shard) publish(h *held) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lanes[h.id], s.ids[h.head.Name] = h, h.id
	s.table.put(nameKey(h.head.Name), h.id)
}

// evictIdle frees the lanes that history holds whole and that nobody has used of late. It runs under Shard.mu.
func (s *Shard) evictIdle() {
	clear(s.saver.recent[:])
	s.rooms.evictIdle()
	for id, h := range s.lanes {
		if h.idle++; h.idle > idleSeals && !h.dirty {
			delete(s.lanes, id)
			delete(s.ids, h.head.Name)
		}
	}
	lanesHeld.WithLabelValues(s.label()).Set(float64(len(s.lanes)))
}

// read runs a reader of the store, and keeps the store open meanwhile.
func (s *Shard) read(reader func() error) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closing.Err() != nil {
		return errClosed
	}
	return s.explain(reader())
}

// explain words the error of a read for its caller, and has damage repaired.
func (s *Shard) explain(err error) error {
	switch {
	case errors.Is(err, history.ErrDamaged):
		go s.opt.Damaged(s.id, err)
		return errDamaged
	case errors.Is(err, history.ErrArchive):
		return s.explainArchive(err)
	case errors.Is(err, history.ErrGone):
		return errGone
	}
	return err
}
