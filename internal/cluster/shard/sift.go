package shard

import (
	"errors"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/history"
)

// A false vouch can bring an erased meeting back, and a later one can join its lanes before anybody knows. The erasure is then
// repeated by the session. The earlier meeting's slots are left vacant, as if they had expired, and its votes become anonymous marks.
//
// History and the archive erase by the lane. So a lane drops its blocks if the later meeting has no report in it, and otherwise
// only stops listing those that cannot have one.

// siftedBlocks is those of a lane that were stored by a log index, and whose reports all end before a time.
type siftedBlocks struct {
	Index uint64
	Until int64
}

func (s *siftedBlocks) has(b history.Block) bool {
	return b.Index <= s.Index && b.Ends.To <= s.Until
}

// sift applies an Erase that Sifts. Its lane may be nil.
func (s *Shard) sift(c *command.Erase, h *held) (result command.Result, err error) {
	if h == nil {
		return result, nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return result, err
	}
	s.changeWithoutUse(h)
	slots, erased := sessionsBy(h, c.Repeats)
	result.Room, result.ErasedAt = s.room(h), c.Repeats
	if c.Begin && c.Lane.Number > 0 {
		result.Erased = erased
		for _, slot := range slots {
			result.Unplaced = append(result.Unplaced, idHash(h.lane.Roster().ID(slot)))
		}
	}
	h.mu.Unlock()
	if c.Begin {
		return result, nil
	}
	if len(slots) > 0 {
		err = s.vacate(h, slots, c.Repeats)
	}
	if c.Lane.Number > 0 {
		return result, err
	}
	return result, errors.Join(err, s.eraser().EndSifting(c, s.erasable(h), erased))
}

// sessionsBy returns, in order, the slots of a whole lane that an erasure at some time covers, and their sessions. It runs under the lane's lock.
func sessionsBy(h *held, at int64) (slots []uint32, sessions []command.ErasedSession) {
	roster := h.lane.Roster()
	for slot := range uint32(roster.Len()) {
		if roster.Vacant(slot) {
			continue
		}
		session, registered := roster.Session(slot), h.lane.Registered(slot)
		if registered < at || session.JoinedAt <= at {
			slots, sessions = append(slots, slot), append(sessions, tombstone.Describe(h.head.Name.Room, &session, min(registered+1, at)))
		}
	}
	return slots, sessions
}

// vacate takes the sessions in some slots out of a whole lane, with their reports, and the votes and incidents that came of those.
func (s *Shard) vacate(h *held, slots []uint32, erasedAt int64) error {
	now := s.counters.Timekeeper.LogTime.Now
	s.changeWithoutUse(h)
	voted, reported := extentOf(h.lane), reportedIn(h.lane)
	s.people.Remove(h.id, h.lane, slots, true)
	h.lane.Vacate(slots)
	h.sealedCounts.Store(nil)
	s.rooms.unnamed(h.head.Name)
	// The seconds that both meetings have reported on stay the later one's.
	until := max(erasedAt, min(reported.To+1000, now))
	if kept := reportedIn(h.lane); !kept.Empty() {
		until = min(until, kept.From)
		h.head.SiftedBlocks = &siftedBlocks{Index: s.Begun(), Until: kept.From}
	} else if !reported.Empty() {
		s.changed.emptied = append(append(s.changed.emptied, h.id), h.otherHistories()...)
		h.head.History, h.head.Before, h.head.Spared = s.nextLaneID(now), 0, nil
	}
	h.mu.Unlock()
	s.purgeSoon()
	if reported.Empty() {
		return nil
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	h.head.Sifted = max(h.head.Sifted, until)
	s.votes.lanesChanged.Add(1)
	s.oweEveryOwner()
	// A note under the lane's own id would merge with the later meeting's.
	s.votes.ErasedLane(h.id|siftedOut, voted.Intersect(clock.Span{From: s.LogTime().Expired, To: until}))
	events := until
	if h.head.Name.Number > 0 {
		events = clock.Always.From // they are the home's
	}
	return s.incidents.RemoveLane(h.id, h.head.Name.Room, clock.Span{}, events)
}

// reportedIn covers the ends of the reports of a whole lane's sessions.
func reportedIn(l *lane.Lane) (ends clock.Span) {
	for slot := range l.Endings() {
		ends = ends.Cover(l.Ledger(slot).Extent())
	}
	return ends
}

// unplace takes the sessions that a further lane is about to sift out of its room's directory, so that no repeat of theirs is sent there.
func (s *Shard) unplace(home *held, hashes []uint64) error {
	if home == nil {
		return nil
	}
	err := s.convertOverflow(home)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, hash := range hashes {
		s.table.Delete(directoryKey(home.id, hash))
	}
	return err
}

// siftEarlierRoom is for a home that takes the id of a room which began at some time in the lost entries.
// Any session that it had by then is of an earlier room, which those entries had erased.
func (s *Shard) siftEarlierRoom(home *held, began int64) error {
	if err := s.lockAndRecall(home); err != nil {
		return err
	}
	s.changeWithoutUse(home)
	_, sessions := sessionsBy(home, began)
	home.mu.Unlock()
	// The erasure's own time is lost. The earliest that it can have had makes none of the later room's sessions void.
	c := &command.Erase{Lane: home.head.Name, Sifts: true}
	for _, session := range sessions {
		if registeredBefore := session.Since < began; registeredBefore {
			c.Repeats = max(c.Repeats, session.Since)
		}
	}
	if c.Repeats == 0 {
		return nil
	}
	_, err := s.sift(c, home)
	return err
}
