package shard

import (
	"cmp"
	"errors"
	"math"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
)

// Erased is the log index of the last erasure. Only the goroutine that applies may ask.
func (s *Shard) Erased() uint64 { return s.counters.Erased }

func (s *Shard) erase(c *command.Erase) (result command.Result, err error) {
	h, err := s.byName(c.Lane)
	if err != nil {
		return result, err
	} else if h == nil {
		return s.eraseAbsent(c)
	}
	if done, err := s.alreadyRepeated(c, h); done || err != nil {
		// A name may still be in further lanes, if the last attempt broke off.
		if result.Repeated = true; c.Participant != "" {
			result.Room = s.room(h)
		}
		return result, err
	}
	logTime := s.counters.Timekeeper.LogTime
	now, tombstone := max(c.Now, logTime.Now), c.Lane.Number == 0 && s.ClusterVersion() >= 2
	joinedBy := cmp.Or(c.Repeats, math.MaxInt64)
	if large := c.Lane.Number > 0 || h.head.Overflow > 0; large && s.frozen() {
		return command.Result{Refusal: apierr.New(apierr.Overloaded, "a backup is starting; large rooms can be erased again in a moment")}, nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return result, err
	}
	s.change(h)
	result.Room = s.room(h)
	if s.ClusterVersion() >= 2 && !c.Begin {
		s.unindex(h, c.Participant, joinedBy)
	}
	if c.Participant != "" {
		if h.lane.EraseName(c.Participant, joinedBy); tombstone {
			h.head.ErasedNames = withErasedName(h.head.ErasedNames, c.Participant, cmp.Or(c.Repeats, now), logTime)
			result.ErasedAt = now
		} else if s.ClusterVersion() >= 2 {
			// It is the home's time, which every registration that follows is at least as late as.
			h.head.ErasedNames = withErasedName(h.head.ErasedNames, c.Participant, cmp.Or(c.Repeats, c.Now), logTime)
		}
	} else {
		h.head.Erasing = true
	}
	h.mu.Unlock()
	if c.Begin {
		return result, nil
	}

	s.changed.purge, s.counters.Erased = true, s.Begun()
	s.mu.Lock()
	defer s.mu.Unlock()
	// Issued verdicts quote names, so they go with any name.
	notes, err := s.table.under(laneKey(notePrefix, h.id))
	for key := range notes {
		s.table.delete(key)
	}
	if c.Participant == "" {
		for _, key := range append(keysOf(h.id), nameKey(c.Lane)) {
			s.table.delete(key)
		}
		if tombstone {
			s.table.put(tombstoneKey(c.Lane.Room), now)
		} else if c.Lane.Number > 0 {
			err = errors.Join(err, s.noteInLaneTombstone(c))
		}
		delete(s.lanes, h.id)
		delete(s.ids, c.Lane)
		h.erased, s.changed.erased = true, append(s.changed.erased, h.id)
		err = errors.Join(err, s.eraseIncidents(h))
	}
	return result, err
}

// eraseAbsent leaves the tombstone of a repeated erasure even if the backup lacks the room, as the backend may still close its sessions.
func (s *Shard) eraseAbsent(c *command.Erase) (command.Result, error) {
	if c.Lane.Number > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return command.Result{}, s.noteInLaneTombstone(c)
	}
	erasedAt, err := s.roomErasedAt(c.Lane.Room)
	if err == nil && c.Participant == "" && c.Repeats > erasedAt {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.table.put(tombstoneKey(c.Lane.Room), c.Repeats)
	}
	return command.Result{Repeated: erasedAt != 0}, err
}

// alreadyRepeated reports whether a command repeats an erasure that has nothing left to remove from a home lane.
func (s *Shard) alreadyRepeated(c *command.Erase, home *held) (bool, error) {
	switch {
	case c.Repeats == 0 || c.Lane.Number > 0 || home.head.Erasing:
		return false, nil
	case c.Participant != "":
		return home.head.ErasedNames[idHash(c.Participant)] >= c.Repeats, nil
	}
	erasedAt, err := s.roomErasedAt(c.Lane.Room)
	return max(erasedAt, home.head.Created) >= c.Repeats, err
}

func keysOf(id uint64) []string {
	return []string{laneKey(headPrefix, id), laneKey(statePrefix, id)}
}

// sweep finds the keys of the stored lanes that have expired. They already count as absent, so any replica may remove them at any time.
func (s *Shard) sweep(logTime watermark.LogTime, rewritten map[uint64]bool) (lanes []uint64, keys []string, err error) {
	stored := table{store: s.store}
	names := map[uint64]string{}
	err = s.eachHeadBefore(logTime.Expired-tokenLife, func(id uint64, h *head) {
		if h.expired(logTime) && !rewritten[id] {
			names[id] = nameKey(h.Name)
		}
	})
	if err == nil {
		keys, err = s.expiredTombstones(logTime)
	}
	if err != nil {
		return nil, nil, err
	}
	for id, name := range names {
		lanes, keys = append(lanes, id), append(keys, keysOf(id)...)
		var owner uint64
		if _, err := stored.get(name, &owner); err != nil {
			return nil, nil, err
		}
		if owner == id { // or a new lane has taken the name
			keys = append(keys, name)
		}
		notes, err := stored.under(laneKey(notePrefix, id))
		if err != nil {
			return nil, nil, err
		}
		for key := range notes {
			keys = append(keys, key)
		}
	}
	return lanes, keys, nil
}
