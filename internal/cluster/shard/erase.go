package shard

import (
	"cmp"
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

// Erased is the log index of the last erasure. Only the goroutine that applies may ask.
func (s *Shard) Erased() uint64 { return s.counters.Erased }

func (s *Shard) erase(c *command.Erase) (command.Result, error) {
	s.scrubLog() // whatever the command finds, as its ids may be mistyped names
	h, result, stop, err := s.guard(&intent{lane: c.Lane, basis: c.Basis})
	switch {
	case stop:
		return result, err
	case h == nil:
		return s.eraseAbsent(c)
	case c.End:
		return result, s.endErasure(c, h)
	}
	if done, err := s.alreadyRepeated(c, h); done || err != nil {
		// A name may still be in further lanes, if the last attempt broke off.
		result.Repeated = true
		if c.OfName() {
			result.Room, result.ErasedAt = s.room(h), h.head.ErasedNames[tombstone.NameKey(c.Participant)]
			result.Joining = h.head.joining(s.LogTime().Now)
		}
		return result, err
	}
	if large := c.Lane.Number > 0 || h.head.Overflow > 0; large && s.frozen() {
		return refused(apierr.Overloaded, "a backup is starting; large rooms can be erased again in a moment")
	}
	if err := s.lockAndRecall(h); err != nil {
		return result, err
	}
	s.change(h)
	result.Room, result.ErasedAt = s.room(h), s.erasureTime(c, h)
	if c.OfName() {
		s.eraseNames(c, h, result.ErasedAt)
		result.Joining = h.head.joining(s.LogTime().Now)
		result.Unnamed, result.Quoted = s.noteUnnamed(c, h, result.ErasedAt), len(h.lane.Roster().Of(c.Participant)) > 0
	} else {
		h.head.Erasing = true
		s.rooms.unnamed(c.Lane)
		if !c.Begin {
			s.unindex(h, h.lane.Roster().ByID(), true)
			s.addUnsealed(h.lane.Len() * sessionPostingBytes)
		}
	}
	h.mu.Unlock()
	if c.Begin && !c.OfName() {
		return result, nil
	}
	s.purgeSoon()
	switch {
	case !c.OfName():
		err = s.removeLane(c, h, result.ErasedAt)
	case !c.Begin:
		err = s.removeQuotes(h)
	}
	return result, err
}

// buried reports whether a further lane has been erased with its room.
func (s *Shard) buried(name command.LaneName) (bool, error) {
	erased, err := s.tombstones().Lane(nameKey(name))
	if !erased.Gone {
		return false, err
	}
	h, err := s.byName(name)
	return h == nil, err
}

// purgeSoon takes what the command has removed off the disk.
func (s *Shard) purgeSoon() {
	s.changed.purge = true
	s.scrubLog()
}

// erasureTime returns the time for an erasure's tombstone.
func (s *Shard) erasureTime(c *command.Erase, h *held) int64 {
	now := max(c.Now, s.counters.Timekeeper.LogTime.Now)
	switch {
	case c.Repeats != 0 && (c.OfName() || !s.replaysBefore(boundsFrom)):
		return c.Repeats
	case c.Lane.Number > 0:
		return c.Now // the home's
	case s.replaysBefore(boundsFrom):
		return now
	}
	return max(now, h.head.Registered+1)
}

// eraseNames runs under the lock of a lane that is whole.
func (s *Shard) eraseNames(c *command.Erase, h *held, at int64) {
	if c.Lane.Number > 0 && c.Repeats == 0 && at != 0 && h.head.ErasedNames[tombstone.NameKey(c.Participant)] == at {
		return // a second copy of the command must spare the sessions that have come since the first
	}
	slots := s.toUnname(c, h)
	s.unindex(h, slots, false)
	h.lane.BlankNames(slots)
	if len(slots) > 0 {
		s.rooms.unnamed(c.Lane)
	}
	h.head.ErasedNames = s.tombstones().With(h.head.ErasedNames, at, tombstone.NameKey(c.Participant))
	if c.Begin {
		h.head.Unended = s.tombstones().With(h.head.Unended, at, tombstone.NameKey(c.Participant))
	}
}

// toUnname returns, in order, the slots whose names a command takes. It runs under the lock of a lane that is whole.
func (s *Shard) toUnname(c *command.Erase, h *held) []uint32 {
	roster := h.lane.Roster()
	return slices.DeleteFunc(slices.Sorted(slices.Values(roster.Of(c.Participant))), func(slot uint32) bool {
		// The erasure that is repeated also took the sessions that were registered ahead of their joined_at.
		return c.Repeats != 0 && roster.Stay(slot).JoinedAt > c.Repeats && h.lane.Registered(slot) > c.Repeats
	})
}

// mostUnnamed, of one person in one lane, is more devices than anybody has in a meeting. A lane's head is written at every seal.
const mostUnnamed = 32

// noteUnnamed has a home lane remember the latest sessions of an erased name that may yet be renewed. A further lane returns them, for the home.
func (s *Shard) noteUnnamed(c *command.Erase, h *held, at int64) (hashes []uint64) {
	roster := h.lane.Roster()
	for _, slot := range slices.Backward(slices.Sorted(slices.Values(roster.Of(c.Participant)))) {
		if session := roster.Session(slot); session.Name == "" && !closing(session) && len(hashes) < mostUnnamed {
			hashes = append(hashes, tombstone.RenewalKeys(&session, at)...)
		}
	}
	if c.Lane.Number > 0 {
		return hashes
	}
	h.head.ErasedNames = s.tombstones().With(h.head.ErasedNames, at, hashes...)
	return nil
}

// endErasure does nothing unless an erasure of the name has begun since the last one ended.
func (s *Shard) endErasure(c *command.Erase, home *held) error {
	name := tombstone.NameKey(c.Participant)
	begun, unended := home.head.Unended[name]
	if !unended {
		return nil
	}
	s.change(home)
	if begun <= c.Now {
		home.head.Unended = home.head.Unended.Without(name)
	}
	home.head.ErasedNames = s.tombstones().With(home.head.ErasedNames, begun, c.Unnamed...)
	home.mu.Unlock()
	s.purgeSoon()
	return s.removeQuotes(home)
}

// removeQuotes removes the notes that may quote a name, and outdates those that are on their way.
func (s *Shard) removeQuotes(h *held) error {
	s.change(h)
	h.head.NamesErased++
	h.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.removeNotes(h.id, true)
}

func (s *Shard) removeLane(c *command.Erase, h *held, at int64) (err error) {
	tombstones, events := s.tombstonesToBury(), clock.Always.To
	if c.Lane.Number > 0 {
		events = clock.Always.From // they are the home's
		err = tombstones.BuryLane(nameKey(c.Lane), max(c.Now, c.Repeats))
	} else {
		_, err = tombstones.BuryRoom(c.Lane.Room, at)
		err = errors.Join(err, tombstones.Bequeath(nameKey(c.Lane), h.head.ErasedNames, at, h.head.LatestJoin))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.delete(nameKey(c.Lane))
	delete(s.ids, c.Lane)
	for _, key := range keysOf(h.id) {
		s.table.delete(key)
	}
	delete(s.lanes, h.id)
	h.erased, s.changed.erased = true, append(s.changed.erased, h.id)
	s.changed.emptied = append(s.changed.emptied, h.otherHistories()...)
	s.markErased(c, h)
	return errors.Join(err, s.removeNotes(h.id, false), s.eraseIncidents(h, events))
}

// eraseAbsent leaves the tombstones for a lane that does not exist. A further lane may yet be made by a registration that
// is on its way, and the backend may still close the sessions of a room that a backup lacks.
func (s *Shard) eraseAbsent(c *command.Erase) (command.Result, error) {
	tombstones, lane := s.tombstonesToBury(), nameKey(c.Lane)
	switch {
	case c.Lane.Number > 0 && c.OfName():
		return command.Result{}, tombstones.BuryName(lane, c.Participant, cmp.Or(c.Repeats, c.Now))
	case c.Lane.Number > 0:
		return command.Result{}, tombstones.BuryLane(lane, max(c.Now, c.Repeats))
	case !c.OfName():
		erasedAt, err := tombstones.BuryRoom(c.Lane.Room, c.Repeats)
		return command.Result{Repeated: erasedAt != 0}, err
	}
	erasedAt, err := tombstones.RoomErasedAt(c.Lane.Room)
	if err == nil && (c.Repeats != 0 || erasedAt != 0) {
		// If the room has gone first, the backend may load it again.
		err = tombstones.BuryName(lane, c.Participant, cmp.Or(c.Repeats, max(c.Now, erasedAt, tombstones.Now)))
	}
	return command.Result{Repeated: erasedAt != 0}, err
}

// alreadyRepeated reports whether a command repeats an erasure that has nothing left to remove from a home lane.
func (s *Shard) alreadyRepeated(c *command.Erase, home *held) (bool, error) {
	switch {
	case c.Repeats == 0 || c.Lane.Number > 0 || home.head.Erasing:
		return false, nil
	case c.OfName():
		return home.head.ErasedNames[tombstone.NameKey(c.Participant)] >= c.Repeats, nil
	}
	erasedAt, err := s.tombstones().RoomErasedAt(c.Lane.Room)
	return max(erasedAt, home.head.began()) >= c.Repeats, err
}
