package shard

import (
	"context"
	"errors"
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/cluster/shard/notes"
	"example.com/freezeframe/internal/cluster/shard/people"
	"example.com/freezeframe/internal/cluster/shard/table"
	"example.com/freezeframe/internal/cluster/shard/tombstone"
)

// This file answers the questions with which an erasure finds what it must reach.

// Standing describes a room whose home is this shard.
func (s *Shard) Standing(q *eraser.StandingQuestion) (found eraser.Standing, err error) {
	err = s.read(func() error {
		found.Now = s.LogTime().Now
		home, err := s.byName(command.LaneName{Room: q.Room})
		if err != nil {
			return err
		}
		if home != nil {
			home.mu.RLock()
			found.Room, found.Erasing, found.Created = s.room(home), home.head.Erasing, home.head.began()
			found.Registered = home.head.Registered
			home.mu.RUnlock()
		}
		found.ErasedAt, err = s.tombstones().RoomErasedAt(q.Room)
		if err == nil && q.Participant != "" {
			found.Buried, err = s.tombstones().SessionsOf(q.Room, q.Participant)
		}
		if home == nil || err != nil {
			return err
		}
		found.NameErased, err = s.hasErasedName(home, q.Participant)
		if err != nil {
			return err
		}
		found.QuotedFrom, err = s.notes().QuotedFrom(q.Participant, home.id)
		return err
	})
	return found, err
}

// ErasedSessions returns the sessions that an erasure has met in a room whose home is this shard, or in an earlier one of its id.
// With neither a room nor its hash, it returns those that a restore has left on every shard.
func (s *Shard) ErasedSessions(ctx context.Context, q *eraser.StandingQuestion) (met []command.ErasedSession, err error) {
	search := func(prefix string, visit func(string, []byte) bool) error {
		return s.table.Search(ctx, prefix, prefix, visit)
	}
	err = s.read(func() (err error) {
		switch {
		case q.Hashed != nil:
			met, err = s.tombstones().FingerprintsIn(q.Hashed.Room.InTombstones(), q.Hashed.By, search)
		case q.Room == "":
			met, err = s.tombstones().Homeless(search)
		case q.Participant == "":
			met, err = s.tombstones().SessionsIn(q.Room, search)
		default:
			met, err = s.tombstones().SessionsOf(q.Room, q.Participant)
		}
		return err
	})
	if q.Room != "" && tombstone.AreFingerprints(met) && s.Settings().ClusterVersion < reloadsFrom {
		met = tombstone.Crowd(met)
	}
	return met, err
}

// UnlistedSessions returns the next page of those in a room that the list of erasures may lack.
func (s *Shard) UnlistedSessions(ctx context.Context, q *eraser.UnlistedQuestion) (tombstone.Page, error) {
	return readValue(s, func() (tombstone.Page, error) {
		return s.tombstones().Unlisted(q.Room, q.After, func(prefix, from string, visit func(string, []byte) bool) error {
			return s.table.Search(ctx, prefix, from, visit)
		})
	})
}

func (s *Shard) hasErasedName(home *held, participant string) (bool, error) {
	// The tombstone is read first, as an erasure leaves it after it has marked the head.
	at, err := s.tombstones().NameErasedAt(eraser.PlaceOf(home.head.Name, nil), participant)
	home.mu.RLock()
	defer home.mu.RUnlock()
	_, unended := home.head.Unended[tombstone.NameKey(participant)]
	return at > home.head.began() && home.head.NamesErased > 0 && !unended, err
}

// buried reports whether a further lane has been erased with its room.
func (s *Shard) buried(name command.LaneName) (bool, error) {
	erased, err := s.tombstones().Lane(table.NameKey(name))
	if !erased.Gone {
		return false, err
	}
	h, err := s.byName(name)
	return h == nil, err
}

// Leftovers searches the shard.
func (s *Shard) Leftovers(ctx context.Context, q *eraser.LeftoversQuestion) (found eraser.Leftovers, err error) {
	err = s.read(func() (err error) {
		if q.Room != "" {
			found.Lanes, err = s.furtherLanesOf(ctx, q.Room)
		}
		if q.Participant != "" && err == nil {
			found.Homes, err = s.homesWithUnlistedNotes(ctx, q)
		}
		return err
	})
	return found, err
}

func (s *Shard) furtherLanesOf(ctx context.Context, room string) (lanes []command.LaneName, err error) {
	err = s.table.Search(ctx, table.NamePrefix, table.Key(table.NamePrefix, 1), func(key string, _ []byte) bool {
		if name := table.NameIn(key); name.Room == room && !slices.Contains(lanes, name) {
			lanes = append(lanes, name)
		}
		return true
	})
	return lanes, err
}

// homesWithUnlistedNotes looks in one room, or else in all that are from before release 3.0.0.
func (s *Shard) homesWithUnlistedNotes(ctx context.Context, q *eraser.LeftoversQuestion) ([]uint64, error) {
	var only uint64
	if q.Room != "" {
		home, err := s.byName(command.LaneName{Room: q.Room})
		if home == nil {
			return nil, err
		}
		only = home.id
	}
	return s.notes().HomesWithUnlisted(ctx, q.Participant, only, func(home uint64) (notes.Age, error) {
		if h := s.lanes[home]; h != nil {
			return h.head.age(), nil
		}
		var stored head
		_, err := s.table.Get(laneKey(headPrefix, home), &stored)
		return stored.age(), err
	})
}

// Identify searches the shard for the ids that have the hashes.
func (s *Shard) Identify(ctx context.Context, q *eraser.Hashes) (found eraser.Identified, err error) {
	err = s.read(func() (err error) {
		if q.Room != (eraser.Hash{}) {
			found.Room, err = s.roomWith(ctx, q.Room)
		}
		if err != nil || q.Participant == (eraser.Hash{}) {
			return err
		}
		found.Participant, err = s.participantWith(ctx, q.Participant)
		if err == nil {
			found.Quoting, err = s.roomsQuoting(q.Participant)
		}
		return err
	})
	return found, err
}

func (s *Shard) roomWith(ctx context.Context, hash eraser.Hash) (room string, err error) {
	err = s.table.Search(ctx, table.NamePrefix, table.NamePrefix, func(key string, _ []byte) bool {
		if eraser.HashOf(table.NameIn(key).Room) == hash {
			room = table.NameIn(key).Room
		}
		return room == ""
	})
	return room, err
}

func (s *Shard) participantWith(ctx context.Context, hash eraser.Hash) (participant string, err error) {
	places, err := s.people.PlacesOf(ctx, hash.InIndex())
	for i := 0; i < len(places) && err == nil; i++ {
		participant, err = s.participantAt(places[i])
		if eraser.HashOf(participant) == hash {
			return participant, nil
		}
	}
	return "", err
}

// participantAt returns no id for a slot that is gone.
func (s *Shard) participantAt(at people.Place) (participant string, err error) {
	err = s.readLane(at.Lane, func(h *held) {
		if roster := h.lane.Roster(); int(at.Slot) < roster.Len() && !roster.Vacant(at.Slot) {
			participant = roster.Participant(at.Slot)
		}
	})
	return participant, err
}

func (s *Shard) roomsQuoting(participant eraser.Hash) (rooms []eraser.Quoting, _ error) {
	all, err := s.notes().QuotesOf(string(participant.InTombstones()))
	for _, quotes := range all {
		err = errors.Join(err, s.readLane(quotes.Home, func(home *held) {
			rooms = append(rooms, eraser.Quoting{Room: home.head.Name.Room, From: quotes.First})
		}))
	}
	return rooms, err
}
