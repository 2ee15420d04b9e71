package shard

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/erasurelist"
	"example.com/freezeframe/internal/cluster/shard/notes"
	"example.com/freezeframe/internal/cluster/shard/people"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
)

// This file joins the shard to the packages eraser, tombstone and erasurelist.

const (
	// sessionTombstonesFrom is the cluster version from which an erasure voids each session on its own, and is no use of a lane.
	sessionTombstonesFrom = 6
	// reloadsFrom is the one from which only a registration that asks for it stores an erased room's sessions, and fingerprints are listed.
	reloadsFrom = placement.VersionOfRelease5
	// tombstoneBytes is about what a session's tombstone takes in memory until it is sealed.
	tombstoneBytes = 120
)

func (s *Shard) erase(c *command.Erase) (command.Result, error) {
	s.scrubLog() // whatever the command finds, as its ids may be mistyped names
	if atHome := c.Lane.Number == 0 && len(c.Sessions) == 0; atHome && s.Era().Reclaiming {
		// The erasure would miss the lanes that the home has yet to list, or take them for an earlier room's.
		return command.Result{Refusal: errHeld}, nil
	}
	h, result, stop, err := s.guard(&intent{lane: c.Lane, basis: c.Basis})
	if stop {
		return result, err
	}
	switch {
	case c.Sifts && s.replaysBefore(erasFrom):
		return refused(apierr.Unavailable, "a shard has yet to hear that the upgrade is complete; try again")
	case c.Sifts && s.frozen():
		return refused(apierr.Overloaded, "a backup is starting; try again in a moment")
	case c.Sifts && len(c.Unplaced) > 0:
		return result, s.unplace(h, c.Unplaced)
	case c.Sifts:
		return s.sift(c, h)
	}
	result, err = s.eraser().Erase(c, s.erasable(h))
	if err == nil && result.Repeated && !c.OfName() && h != nil && h.head.Regained != nil {
		// The room is later than the erasure, whose tombstone was lost with the room's first home.
		err = s.tombstones().BuryRoom(c.Lane.Room, c.Repeats)
	}
	return result, err
}

func (s *Shard) sweepAfterErasure(c *command.Sweep) (command.Result, error) {
	s.counters.Swept = s.Begun()
	if c.Participant != "" {
		s.scrubLog() // the id may be a mistyped name
	}
	return s.eraser().Sweep(c)
}

// eraser is for Apply alone, as no reader may look at the version of the entry that is being applied.
func (s *Shard) eraser() eraser.Eraser {
	e := eraser.Eraser{Tombstones: s.tombstones(), Notes: s.notes(), Frozen: s.frozen(), BeforeRelease3: s.replaysBefore(boundsFrom), PurgeSoon: s.purgeSoon}
	e.Tombstones.NoLanes, e.Tombstones.ByTimeAlone = e.BeforeRelease3, s.replaysBefore(sessionTombstonesFrom)
	e.Tombstones.LoadsUnasked, e.Tombstones.BeforeRelease6 = s.replaysBefore(reloadsFrom), s.replaysBefore(placement.VersionOfRelease6)
	e.Buried = func(sessions int) { s.addUnsealed(sessions * tombstoneBytes) }
	e.LaneByID = func(id uint64) (*eraser.Lane, error) {
		h, err := s.byID(id)
		if h == nil || h.head.expired(s.LogTime()) {
			return nil, err
		}
		return s.erasable(h), nil
	}
	return e
}

// erasable returns nil for no lane.
func (s *Shard) erasable(h *held) *eraser.Lane {
	if h == nil {
		return nil
	}
	return &eraser.Lane{
		Marks: &h.head.Marks, Editor: laneEditor{s, h}, ID: h.id, Sessions: h.lane, Age: h.head.age(),
		PartOfRoom: h.head.partOfRoom(), Began: h.head.began(), Registered: h.head.Registered, LatestJoin: h.head.LatestJoin,
	}
}

// age never changes, so it needs no lock.
func (h *head) age() notes.Age { return notes.Age{Created: h.Created, ListsQuotes: h.Salted} }

// laneEditor is an eraser.Editor.
type laneEditor struct {
	shard *Shard
	*held
}

func (e laneEditor) Room() command.Room { return e.shard.room(e.held) }
func (e laneEditor) Joining() []int     { return e.head.joining(e.shard.LogTime().Now) }
func (e laneEditor) Recall() error      { return e.shard.lockAndRecall(e.held) }

func (e laneEditor) Change(edit func()) {
	if e.shard.replaysBefore(sessionTombstonesFrom) {
		e.shard.change(e.held)
	} else {
		e.shard.changeWithoutUse(e.held)
	}
	edit()
	e.mu.Unlock()
}

func (e laneEditor) BlankNames(slots []uint32) {
	e.shard.people.Remove(e.id, e.lane, slots, false)
	e.lane.BlankNames(slots)
	if len(slots) > 0 {
		e.shard.rooms.unnamed(e.head.Name)
	}
}

func (e laneEditor) Unindex(stored bool) {
	e.shard.rooms.unnamed(e.head.Name)
	if stored {
		e.shard.people.Remove(e.id, e.lane, e.lane.Roster().ByID(), true)
		e.shard.addUnsealed(e.lane.Len() * people.SessionBytes)
	}
}

func (e laneEditor) Remove(c *command.Erase) error {
	s, h, events := e.shard, e.held, clock.Always.To
	if c.Lane.Number > 0 {
		events = clock.Always.From // they are the home's
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	noteKeys, err := notes.Keys(s.table, h.id)
	for _, key := range slices.Concat(keysOf(h.id), noteKeys, []string{table.NameKey(c.Lane)}) {
		s.table.Delete(key)
	}
	delete(s.ids, c.Lane)
	delete(s.lanes, h.id)
	h.erased, s.changed.erased = true, append(s.changed.erased, h.id)
	s.changed.emptied = append(s.changed.emptied, h.otherHistories()...)
	s.markErased(c, h)
	return errors.Join(err, s.incidents.RemoveLane(h.id, c.Lane.Room, extentOf(h.lane), events))
}

// purgeSoon takes what the command has removed off the disk.
func (s *Shard) purgeSoon() {
	s.changed.purge = true
	s.scrubLog()
}

// Erased is the log index of the last erasure. Only the goroutine that applies may ask.
func (s *Shard) Erased() uint64 { return s.counters.Erased }

// Swept returns the log index of the last command.Sweep, and whether erased bytes may still be on disk. Only the goroutine that applies may ask.
func (s *Shard) Swept() (index uint64, purging bool) {
	return s.counters.Swept, s.changed.purge || s.purger.unfinished()
}

func (s *Shard) tombstones() tombstone.Set {
	logTime := s.LogTime()
	return tombstone.Set{Table: table.Locking{Table: s.table}, Now: logTime.Now, Horizon: tombstone.HorizonAt(logTime)}
}

// expiredTombstones finds the keys of the stored tombstones, and of those who were quoted, that already count as absent.
func (s *Shard) expiredTombstones(logTime watermark.LogTime) ([]string, error) {
	horizon := tombstone.HorizonAt(logTime)
	tombstones, err := tombstone.Expired(s.store.Scan, horizon)
	quotes, quotesErr := notes.ExpiredQuotes(s.store.Scan, horizon)
	return append(tombstones, quotes...), errors.Join(err, quotesErr)
}

func (s *Shard) listErasures(c *command.ListErasures) (command.Result, error) {
	last, err := erasurelist.Append(table.Locking{Table: s.table}, c)
	return command.Result{Listed: last}, err
}

// ErasuresAfter reads the list of erasures, which only shard 0 has.
func (s *Shard) ErasuresAfter(number uint64) (page erasurelist.Page, err error) {
	err = s.read(func() (err error) {
		page, err = erasurelist.After(table.Locking{Table: s.table}, number)
		return err
	})
	return page, err
}
