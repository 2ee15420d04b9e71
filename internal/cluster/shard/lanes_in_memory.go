package shard

import (
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/storage/history"
)

// idleSeals is how many checkpoints a lane that nobody uses stays in memory.
const idleSeals = 10

// held is a lane that the replica holds in memory. It is loaded on first use, and dropped once it is sealed and idle.
// What a report needs comes first, and takes hotBytes.
type held struct {
	id uint64

	touched, dirty, erased bool // only Apply uses these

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

	// summingPanel is held while the panel's windows are worked out from a block, so that a storm's tickets do not each do that.
	summingPanel sync.Mutex
}

// timeAt returns the log time that the lane's watermark goes by, under the lane's lock.
func (h *held) timeAt(logTime watermark.LogTime) watermark.LogTime {
	return logTime.InRoom(h.head.Name.Room)
}

// hold returns a lane, which it loads if need be, or nil if there is none. It runs under Shard.mu.
func (s *Shard) hold(id uint64) (h *held, err error) {
	h = s.lanes[id]
	if h == nil {
		h, err = s.load(id)
		if h == nil {
			return nil, err
		}
	}
	h.idle, h.usedAt = 0, s.LogTime().Now
	return h, nil
}

// byID returns a lane, even one that has expired, or nil if there is none.
func (s *Shard) byID(id uint64) (*held, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hold(id)
}

// byName returns a lane, or nil if there is none or it has expired.
func (s *Shard) byName(name command.LaneName) (*held, error) {
	h, err := s.holdByName(name)
	if h == nil || s.hasExpired(h) {
		return nil, err
	}
	return h, nil
}

// holdByName is byName for an expired lane too. It does not wait for the lane's lock.
func (s *Shard) holdByName(name command.LaneName) (h *held, err error) {
	s.mu.Lock()
	id, found := s.ids[name]
	if !found {
		found, err = s.table.Get(table.NameKey(name), &id)
	}
	if found {
		h, err = s.hold(id)
	}
	if h != nil {
		s.ids[name] = id
	}
	s.mu.Unlock()
	return h, err
}

func (s *Shard) hasExpired(h *held) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.head.expired(s.LogTime())
}

func (s *Shard) load(id uint64) (_ *held, err error) {
	defer panics.Bug("loading a lane", &err) // or Shard.mu would stay locked
	h := &held{id: id, sealed: s.store.Index()}
	if found, err := s.table.Get(laneKey(headPrefix, id), &h.head); !found {
		return nil, err
	}
	var state lane.State
	if found, err := s.table.Get(laneKey(statePrefix, id), &state); !found {
		return nil, err // the sweep has just removed it
	}
	stored, err := s.getMembers(id, state.Lengths)
	if err != nil {
		return nil, err
	}
	h.lane, err = lane.Restore(&state, stored)
	if err != nil {
		if found, err := s.table.Get(laneKey(headPrefix, id), new(head)); !found {
			return nil, err // likewise
		}
		return nil, fmt.Errorf("%w: lane %d: %w", history.ErrDamaged, id, err)
	}
	h.lane.Salt(h.head.salt())
	h.partOfRoom.Store(h.head.partOfRoom())
	s.lanes[id] = h
	if h.head.Rest != nil {
		s.loadedResting = append(s.loadedResting, id)
	}
	return h, nil
}

// create makes a lane, with the erased names of its tombstone. Only the home of a room that a vouch has lost is given that room.
func (s *Shard) create(name command.LaneName, floor, now int64, lost *regained) (*held, error) {
	erased, err := s.tombstones().Lane(table.NameKey(name))
	if err != nil {
		return nil, err
	}
	h := s.newLane(name, floor, now)
	h.head.ErasedNames, h.head.Regained = erased.Names, lost
	s.rooms.unnamed(name)
	s.publish(h)
	return h, nil
}

func (s *Shard) newLane(name command.LaneName, floor, now int64) *held {
	h := &held{id: s.nextLaneID(now), lane: lane.New(floor, now), head: head{
		Name: name, Active: now, LastExpiry: now, Created: s.counters.Timekeeper.LogTime.Now, Salted: !s.replaysBefore(boundsFrom), Restores: s.counters.Settings.Restores,
	}}
	if h.head.Created == 0 || name.Number > 0 && !s.replaysBefore(erasFrom) {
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
	s.table.Put(table.NameKey(h.head.Name), h.id)
}

// evictIdle frees the lanes that history holds whole and that nobody has used of late. It runs under Shard.mu.
func (s *Shard) evictIdle() {
	clear(s.saver.recent[:])
	s.rooms.evictIdle()
	for id, h := range s.lanes {
		h.idle++
		if h.idle > idleSeals && !h.dirty {
			delete(s.lanes, id)
			delete(s.ids, h.head.Name)
		}
	}
	lanesHeld.WithLabelValues(s.label()).Set(float64(len(s.lanes)))
}
