// Package eraser applies, on one shard, the commands that erase a room or a name.
//
// A large room has lanes on many shards, and no command spans shards. So its erasure is a series of commands, each of
// which is safe to repeat. The first, at the room's home lane, hides the room or takes the name, and gives the erasure
// its time. The next go to the further lanes. The last, at the home again, removes the lane or the notes that may quote
// the name. An erasure that broke off has left its Marks on the home lane, so a second attempt can finish it.
//
// Nothing here touches the disk. A command edits memory and asks for a purge, which follows the next checkpoint.
// Package tombstone keeps late registrations from bringing back what has been erased.
package eraser

import (
	"errors"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/notes"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lib/apierr"
)

// Marks is what erasures leave in a lane's stored head. They change only under the lane's lock.
type Marks struct {
	// Erasing says that the lane is hidden, takes no more reports, and is about to be removed.
	Erasing bool
	// ErasedNames is what a release up to cluster version 5 has left here. Nothing is added to it.
	ErasedNames tombstone.Names `cbor:",omitempty"`
	// Unended has the erased names that notes may still quote. NamesErased is as in command.Room.
	Unended     tombstone.Names `cbor:",omitempty"`
	NamesErased int64           `cbor:",omitempty"`
}

// Lane is a lane as an erasure sees it.
type Lane struct {
	*Marks
	Editor
	ID       uint64
	Sessions *lane.Lane
	Age      notes.Age
	// PartOfRoom says that its room has other lanes.
	PartOfRoom bool
	// A home lane has when its room was made, the latest time of a registration, and the latest joined_at.
	Began, Registered, LatestJoin int64
}

// Editor does to a lane what only its shard can.
type Editor interface {
	// Room and Joining are as in command.Result.
	Room() command.Room
	Joining() []int
	// Recall brings the sessions that have left back into memory.
	Recall() error
	// Change runs an edit under the lane's lock, and has the next checkpoint store the lane.
	Change(edit func())
	// BlankNames takes some sessions' names. It runs within Change.
	BlankNames(slots []uint32)
	// Unindex takes all sessions out of the index in memory, and if asked out of the stored one. It runs within Change.
	Unindex(stored bool)
	// Remove drops the lane with its reports, notes and incidents.
	Remove(c *command.Erase) error
}

// Eraser serves one command, in the goroutine that applies the log.
type Eraser struct {
	Tombstones tombstone.Set
	Notes      notes.Store
	// Frozen says that a backup is cutting the shards.
	Frozen bool
	// BeforeRelease3 says that the command is from the log of a release before 3.0.0, which dated erasures differently.
	BeforeRelease3 bool
	// LaneByID returns nil for a lane that is gone or has expired.
	LaneByID func(id uint64) (*Lane, error)
	// PurgeSoon takes what the command has removed off the disk, and the command out of the log.
	PurgeSoon func()
	// Buried is told how many tombstones of sessions have been added to those that wait in memory for the next checkpoint.
	Buried func(sessions int)
}

// Erase applies a command to its lane, which is nil if there is none.
func (e Eraser) Erase(c *command.Erase, l *Lane) (result command.Result, _ error) {
	switch {
	case len(c.Sessions) > 0:
		return result, e.Bury(c.Sessions, max(c.Now, e.Tombstones.Now))
	case c.Listed != nil:
		return result, e.Tombstones.NoteListed(c.Lane.Room, c.Listed)
	case l == nil:
		return e.eraseAbsent(c)
	case c.End:
		return result, e.endName(c, l)
	}
	if done, err := e.alreadyRepeated(c, l); done || err != nil {
		// A name may still be in further lanes, if the last attempt broke off.
		result.Repeated = true
		if c.OfName() && err == nil {
			result.Room, result.Joining = l.Room(), l.Joining()
			result.ErasedAt, err = e.Tombstones.NameErasedAt(PlaceOf(c.Lane, l.Marks), c.Participant)
		}
		return result, err
	}
	if l.PartOfRoom && e.Frozen {
		result.Refusal = apierr.New(apierr.Overloaded, "a backup is starting; large rooms can be erased again in a moment")
		return result, nil
	}
	if err := l.Recall(); err != nil {
		return result, err
	}
	at, err := e.erasureTime(c, l.Registered)
	if err != nil {
		return result, err
	}
	if c.OfName() {
		return e.eraseName(c, l, at)
	}
	return e.eraseLane(c, l, at)
}

// PlaceOf returns a lane as package tombstone knows it. Its marks are nil if it does not exist.
func PlaceOf(name command.LaneName, marks *Marks) *tombstone.Place {
	p := &tombstone.Place{Room: name.Room, Home: name.Number == 0, Key: table.NameKey(name)}
	if marks != nil {
		p.Older = marks.ErasedNames
	}
	return p
}

// Bury leaves the tombstones of some sessions of a room whose home is this shard.
func (e Eraser) Bury(sessions []command.ErasedSession, at int64) error {
	e.Buried(len(sessions))
	return e.Tombstones.BurySessions(sessions, at)
}

// describe names the session in a slot, which an erasure has met. It runs under the lock of a lane that is whole.
func (l *Lane) describe(room string, slot uint32, at int64) command.ErasedSession {
	session := l.Sessions.Roster().Session(slot)
	// A registration that has the very time of an erasure came after it.
	met := tombstone.Describe(room, &session, min(l.Sessions.Registered(slot)+1, at))
	met.Open = session.LeftAt == 0 && !l.Sessions.Ledger(slot).Ending().Said
	return met
}

func (l *Lane) describeAll(room string, at int64) (all []command.ErasedSession) {
	roster := l.Sessions.Roster()
	for slot := range uint32(roster.Len()) {
		if !roster.Vacant(slot) {
			all = append(all, l.describe(room, slot, at))
		}
	}
	return all
}

// buryAtHome takes a result's Erased in a home lane. A further lane leaves them to its proposer.
func (e Eraser) buryAtHome(c *command.Erase, result *command.Result) error {
	if c.Lane.Number > 0 {
		return nil
	}
	sessions := result.Erased
	result.Erased = nil
	return e.Bury(sessions, result.ErasedAt)
}

func (e Eraser) eraseLane(c *command.Erase, l *Lane, at int64) (result command.Result, err error) {
	place := PlaceOf(c.Lane, l.Marks)
	l.Change(func() {
		result.Room, result.ErasedAt = l.Room(), at
		l.Erasing = true
		l.Unindex(!c.Begin)
		// A further lane names its sessions before it goes, and a home as it goes.
		if c.Begin != place.Home {
			result.Erased = l.describeAll(c.Lane.Room, at)
		}
	})
	if c.Begin {
		return result, nil
	}
	e.PurgeSoon()
	if place.Home {
		err = errors.Join(e.Tombstones.BuryRoom(c.Lane.Room, at), e.buryAtHome(c, &result), e.Tombstones.OpenListing(c.Lane.Room, at), e.Tombstones.Bequeath(place, at, l.LatestJoin))
	} else {
		err = e.Tombstones.BuryLane(place.Key, max(c.Now, c.Repeats))
	}
	return result, errors.Join(err, l.Remove(c))
}

// EndSifting follows the removal of an erased meeting's sessions from a home lane that a later meeting has joined.
func (e Eraser) EndSifting(c *command.Erase, home *Lane, sessions []command.ErasedSession) error {
	e.PurgeSoon()
	earlier := e.Notes
	earlier.Time.Expired = c.Repeats + 1
	_, err := earlier.Expire(home.ID)
	// A later verdict or link may quote the erased meeting too.
	return errors.Join(err, e.removeQuotes(home), e.Tombstones.BuryRoom(c.Lane.Room, c.Repeats), e.Bury(sessions, c.Repeats))
}

// erasureTime returns the time for an erasure's tombstone, given that of the latest registration that has passed the home.
func (e Eraser) erasureTime(c *command.Erase, registered int64) (int64, error) {
	now := max(c.Now, e.Tombstones.Now)
	switch {
	case c.Repeats != 0 && (c.OfName() || !e.BeforeRelease3):
		return c.Repeats, nil
	case c.Lane.Number > 0:
		return c.Now, nil // the home's
	case e.BeforeRelease3:
		return now, nil
	case e.Tombstones.ByTimeAlone:
		return max(now, registered+1), nil
	}
	latest, err := e.Tombstones.LatestIn(c.Lane.Room)
	return max(now, registered+1, latest+1), err
}

// eraseAbsent leaves the tombstones for a lane that does not exist. A registration that is on its way may yet make it,
// and the backend may still close the sessions of a room that a backup lacks.
func (e Eraser) eraseAbsent(c *command.Erase) (result command.Result, _ error) {
	place := PlaceOf(c.Lane, nil)
	if !place.Home && !c.OfName() {
		return result, e.Tombstones.BuryLane(place.Key, max(c.Now, c.Repeats))
	}
	erasedAt, err := e.Tombstones.RoomErasedAt(c.Lane.Room)
	if err != nil {
		return result, err
	}
	result.Repeated = place.Home && erasedAt != 0
	at, err := e.erasureTime(c, erasedAt-1)
	switch {
	case err != nil, place.Home && erasedAt == 0 && c.Repeats == 0, c.OfName() && e.BeforeRelease3:
		return result, err
	case c.OfName():
		result.ErasedAt = at
		return result, e.Tombstones.BuryName(place, c.Participant, at)
	case e.Tombstones.ByTimeAlone:
		return result, e.Tombstones.BuryRoom(c.Lane.Room, c.Repeats)
	}
	result.ErasedAt = at
	return result, e.Tombstones.BuryRoom(c.Lane.Room, at)
}

// alreadyRepeated reports whether a command repeats an erasure that has nothing left to remove from a home lane.
func (e Eraser) alreadyRepeated(c *command.Erase, home *Lane) (bool, error) {
	switch {
	case c.Repeats == 0 || c.Lane.Number > 0 || home.Erasing:
		return false, nil
	case c.OfName():
		erasedAt, err := e.Tombstones.NameErasedAt(PlaceOf(c.Lane, home.Marks), c.Participant)
		return erasedAt >= c.Repeats, err
	}
	erasedAt, err := e.Tombstones.RoomErasedAt(c.Lane.Room)
	return max(erasedAt, home.Began) >= c.Repeats, err
}
