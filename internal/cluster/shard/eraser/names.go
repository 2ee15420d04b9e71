package eraser

import (
	"cmp"
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
)

func (e Eraser) eraseName(c *command.Erase, l *Lane, at int64) (result command.Result, _ error) {
	place := PlaceOf(c.Lane, l.Marks)
	before, err := e.Tombstones.NameErasedAt(place, c.Participant)
	if err != nil {
		return result, err
	}
	// A second copy of the command must spare the sessions that have come since the first.
	secondCopy := !place.Home && c.Repeats == 0 && at != 0 && before == at
	l.Change(func() {
		result.Room, result.ErasedAt, result.Joining = l.Room(), at, l.Joining()
		concerned := toUnname(c, l)
		if !secondCopy {
			l.BlankNames(concerned)
		}
		if c.Begin {
			l.Unended = e.Tombstones.With(l.Unended, tombstone.NameKey(c.Participant), at)
		}
		roster := l.Sessions.Roster()
		for _, slot := range roster.Of(c.Participant) {
			result.Quoted = true
			// A later session may have come without a name. A tombstone would make it pass for one that the erasure has met.
			_, met := slices.BinarySearch(concerned, slot)
			if roster.Session(slot).Name == "" && (met || e.Tombstones.BeforeRelease6) {
				result.Erased = append(result.Erased, l.describe(c.Lane.Room, slot, at))
			}
		}
	})
	e.PurgeSoon()
	err = errors.Join(e.Tombstones.BuryName(place, c.Participant, at), e.buryAtHome(c, &result))
	if c.Begin || err != nil {
		return result, err
	}
	return result, e.removeQuotes(l)
}

// toUnname returns, in order, the slots whose names a command takes. It runs under the lock of a lane that is whole.
func toUnname(c *command.Erase, l *Lane) []uint32 {
	roster := l.Sessions.Roster()
	return slices.DeleteFunc(slices.Sorted(slices.Values(roster.Of(c.Participant))), func(slot uint32) bool {
		// The erasure that is repeated also took the sessions that were registered ahead of their joined_at.
		return c.Repeats != 0 && roster.Stay(slot).JoinedAt > c.Repeats && l.Sessions.Registered(slot) > c.Repeats
	})
}

// endName does nothing unless an erasure of the name has begun since the last one ended.
func (e Eraser) endName(c *command.Erase, home *Lane) error {
	name := tombstone.NameKey(c.Participant)
	begun, unended := home.Unended[name]
	if !unended {
		return nil
	}
	home.Change(func() {
		if begun <= c.Now {
			home.Unended = home.Unended.Without(name)
		}
	})
	e.PurgeSoon()
	if c.Repeats == 0 || e.Tombstones.BeforeRelease6 || !home.Age.ListsQuotes {
		return e.removeQuotes(home)
	}
	return e.removeQuotesAgain(c, home)
}

// removeQuotesAgain is removeQuotes for the repeat of an erasure. It spares a room that had nothing of the participant by then.
// In any other it spares the later notes, unless some note has the name, which may then have come back.
func (e Eraser) removeQuotesAgain(c *command.Erase, home *Lane) error {
	quotedFrom, err := e.Notes.QuotedFrom(c.Participant, home.ID)
	met, unread := e.Tombstones.SessionsOf(c.Lane.Room, c.Participant)
	quoted := quotedFrom != 0
	concerned := quoted && quotedFrom <= c.Repeats || slices.ContainsFunc(met, func(s command.ErasedSession) bool { return s.Since <= c.Repeats })
	switch err := errors.Join(err, unread); {
	case err != nil, !concerned:
		return err
	case quoted:
		return e.removeQuotes(home)
	}
	home.Change(func() { home.NamesErased++ })
	return e.Notes.RemoveNamedBy(home.ID, c.Repeats)
}

// removeQuotes removes the notes that may quote a name, and outdates those that are on their way.
func (e Eraser) removeQuotes(home *Lane) error {
	home.Change(func() { home.NamesErased++ })
	return e.Notes.RemoveNamed(home.ID)
}

// ErasePerson leaves the tombstone of a name that is erased in every room, and removes the notes that may quote it.
func (e Eraser) ErasePerson(c *command.ErasePerson) (command.Result, error) {
	if len(c.Sessions) > 0 {
		e.Buried(len(c.Sessions))
		return command.Result{}, e.Tombstones.BuryHomeless(c.Sessions, max(c.At, e.Tombstones.Now))
	}
	if c.Inherited != nil || c.Complete {
		var err error
		for hash, at := range c.Inherited {
			err = errors.Join(err, e.Tombstones.BuryEverywhere(hash, at))
		}
		return command.Result{}, err
	}
	hash := cmp.Or(string(c.Hash), tombstone.Hash(c.Participant))
	latest, err := e.Tombstones.Latest()
	err = errors.Join(err, e.Tombstones.BuryEverywhere(hash, c.At))
	if c.InRoom || err != nil {
		return command.Result{}, err
	}
	quoted, err := e.eraseQuoted(hash, c.At)
	return command.Result{Quoted: quoted, ErasedAt: max(latest, e.Tombstones.Now-1)}, err
}

// eraseQuoted removes the notes of the rooms that had one with a participant's name by a time, given the hash of their id.
// It reports whether any room has had one.
func (e Eraser) eraseQuoted(hash string, by int64) (found bool, _ error) {
	all, err := e.Notes.QuotesOf(hash)
	for _, quotes := range all {
		home, unread := e.LaneByID(quotes.Home)
		if unread != nil {
			return false, unread
		}
		if home == nil || quotes.Expired {
			continue
		}
		found = true
		if quotes.First <= by {
			e.Notes.MarkErased(quotes)
			e.PurgeSoon()
			err = errors.Join(err, e.removeQuotes(home))
		}
	}
	return found, err
}

// Sweep takes a participant out of the notes of earlier releases, which do not list whom they quote.
func (e Eraser) Sweep(c *command.Sweep) (result command.Result, err error) {
	for _, id := range c.Homes {
		home, unread := e.LaneByID(id)
		if home == nil {
			err = errors.Join(err, unread)
			continue
		}
		changed, quoted, failed := e.Notes.RemoveUnlisted(id, home.Age, c.Participant, c.By)
		if changed {
			e.PurgeSoon()
		}
		result.Quoted, err = result.Quoted || quoted, errors.Join(err, failed)
	}
	return result, err
}
