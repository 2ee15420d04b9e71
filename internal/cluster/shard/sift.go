package shard

import (
	"errors"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/report"
)

// A false vouch can bring an erased meeting back, and a later one can join its lanes before anybody knows. The erasure is then
// repeated by the session. The earlier meeting's slots are left vacant, as if they had expired, and its votes become anonymous marks.
//
// History and the archive erase by a lane's id. So a lane that a vouch has found in use takes a new id there with its first newcomer,
// and can then drop the earlier one. Failing that, it only stops listing the blocks that cannot have a report of the later meeting.

// siftedBlocks is those of a lane that were stored by a log index, and whose reports all end before a time.
type siftedBlocks struct {
	Index uint64
	Until int64
}

func (s *siftedBlocks) has(b history.Block) bool {
	return b.Index <= s.Index && b.Ends.To <= s.Until
}

// parting says that a lane had so many slots when it took a new id in history, in the era with this Latest.
type parting struct {
	Era   uint64
	Slots int
}

// partHistory follows the registration of a new session, under the lane's lock. A lane is read under two ids at most.
func (s *Shard) partHistory(h *held, slot uint32, now int64) {
	era := &s.counters.Settings.Era
	mayBeRevived := era.Latest != 0 && h.head.Created <= era.LostFrom && slot > 0
	if mayBeRevived && h.head.Before == 0 && h.head.Parted.Era != era.Latest {
		h.head.Before, h.head.History = h.head.historyID(h.id), s.nextLaneID(now)
		h.head.Parted = parting{Era: era.Latest, Slots: int(slot)}
	}
}

// dropSifted drops the ids in history under which only vacant slots have reports. It runs under the lock of a whole lane.
func (s *Shard) dropSifted(h *held, kept clock.Span, now int64) {
	firstKept := 0
	for firstKept < h.lane.Len() && h.lane.Roster().Vacant(uint32(firstKept)) {
		firstKept++
	}
	switch {
	case kept.Empty():
		s.changed.emptied = append(append(s.changed.emptied, h.id), h.otherHistories()...)
		h.head.History, h.head.Before, h.head.Spared = s.nextLaneID(now), 0, nil
	case h.head.Before != 0 && h.head.Parted.Era != 0 && h.head.Parted.Slots <= firstKept:
		s.changed.emptied, h.head.Before = append(s.changed.emptied, h.head.Before), 0
	}
}

// sift applies an Erase that Sifts. Its lane may be nil.
func (s *Shard) sift(c *command.Erase, h *held) (result command.Result, err error) {
	if h == nil {
		return result, nil
	}
	if err := s.lockAndRecall(h); err != nil {
		return result, err
	}
	slots, erased, err := s.sessionsBy(h, c.Repeats)
	if err != nil {
		return result, err
	}
	s.changeWithoutUse(h)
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

// registeredAt returns the time to store with a session that comes at now. One that gives no joined_at gets that time for it, and
// sessionsBy knows it by that. So after a vouch, one that gives the very same time counts as registered a millisecond before.
func (s *Shard) registeredAt(session *report.Session, now int64) int64 {
	if session.JoinedAt == now && s.counters.Settings.Era.Latest != 0 {
		return now - 1
	}
	return now
}

// sessionsBy returns, in order, the slots of a whole lane that an erasure at some time covers, and their sessions. They include those that
// it had named and that were registered again while it was undone. A repeat has given every shard their tombstones before it sifts.
func (s *Shard) sessionsBy(h *held, at int64) (slots []uint32, sessions []command.ErasedSession, _ error) {
	room, tombstones := h.head.Name.Room, s.tombstones()
	for _, one := range s.asRegistered(h) {
		covered := one.at < at || one.session.JoinedAt <= at
		if !covered {
			if one.session.JoinedAt == one.at {
				one.session.JoinedAt = 0 // it gave none
			}
			var err error
			if covered, err = tombstones.Named(room, &one.session, at); err != nil {
				return nil, nil, err
			}
		}
		if covered {
			slots, sessions = append(slots, one.slot), append(sessions, tombstone.Describe(room, &one.session, min(one.at+1, at)))
		}
	}
	return slots, sessions, nil
}

// firstRegistration is a lane's session, and when it came.
type firstRegistration struct {
	slot    uint32
	session report.Session
	at      int64
}

// asRegistered lists the sessions of a whole lane by their ids and their joined_at.
func (s *Shard) asRegistered(h *held) (all []firstRegistration) {
	s.changeWithoutUse(h)
	defer h.mu.Unlock()
	roster := h.lane.Roster()
	for slot := range uint32(roster.Len()) {
		if roster.Vacant(slot) {
			continue
		}
		stored, at := roster.Session(slot), h.lane.Registered(slot)
		all = append(all, firstRegistration{slot, report.Session{ID: stored.ID, Participant: stored.Participant, JoinedAt: stored.JoinedAt}, at})
	}
	return all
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
	kept := reportedIn(h.lane)
	if !kept.Empty() {
		until = min(until, kept.From)
		h.head.SiftedBlocks = &siftedBlocks{Index: s.Begun(), Until: kept.From}
	}
	if !reported.Empty() {
		s.dropSifted(h, kept, now)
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
	// The erasure's own time is lost. The earliest that it can have had makes none of the later room's sessions void.
	c := &command.Erase{Lane: home.head.Name, Sifts: true}
	for _, one := range s.asRegistered(home) {
		// An early joined_at shows nothing, as the later room's own sessions keep theirs when they are registered again.
		if one.at < began {
			c.Repeats = max(c.Repeats, tombstone.Describe(c.Lane.Room, &one.session, one.at+1).Since)
		}
	}
	if c.Repeats == 0 {
		return nil
	}
	_, err := s.sift(c, home)
	return err
}
