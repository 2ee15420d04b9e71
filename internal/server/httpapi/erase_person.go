package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
)

// A person's name is barred on every shard at one time, and then erased in each of their rooms at a later one. They may join rooms meanwhile,
// so no one time parts what was taken from what was spared. The audit entry has the first, and a room in which more was taken gets an entry of its own.

const (
	// erasePersonWait and roomsAtOnce let one request erase some thousand rooms.
	erasePersonWait = 25 * time.Second
	roomsAtOnce     = 32

	eraseNameAction = "erase_name"
)

// erasePerson erases a participant's name in every room that they were in.
func (s *Server) erasePerson(w http.ResponseWriter, c *call) error {
	participant, err := c.participant()
	if err != nil {
		return err
	}
	return s.eraseEverywhere(w, c, participant)
}

func (s *Server) eraseEverywhere(w http.ResponseWriter, c *call, participant string) error {
	repeats, err := c.repeats()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), erasePersonWait)
	defer cancel()
	return s.gates.upkeep.pass(ctx, "change", func() error {
		// This reaches what the search cannot find: a registration on its way, a room that a restore has lost, a note on a session that has expired.
		barring, noteTime := c.dateErasure(ctx)
		quoted, err := s.Rooms.BarName(barring, participant, repeats)
		if noteTime(); err != nil {
			return err
		}
		rooms, err := s.roomsOf(ctx, participant, 0)
		if err != nil {
			return err
		}
		if len(rooms) == 0 && !quoted {
			return s.recordUnfound(c, unknownPerson(participant))
		}
		times, err := s.eraseInRooms(ctx, rooms, participant, repeats)
		var parts []audit.Entry
		if err == nil && repeats == 0 {
			parts, err = s.laterRooms(ctx, c, times)
		}
		if err != nil {
			return err
		}
		if err := s.recordErasure(c, parts...); err != nil {
			return err
		}
		return writeJSON(w, map[string]bool{"done": true})
	})
}

// eraseInRooms returns the time of each room's erasure.
func (s *Server) eraseInRooms(ctx context.Context, rooms map[string]bool, participant string, repeats int64) (map[string]*fanout.ErasureTime, error) {
	times := map[string]*fanout.ErasureTime{}
	var group errgroup.Group
	group.SetLimit(roomsAtOnce)
	for room := range rooms {
		dated, erased := fanout.WithErasureTime(ctx)
		times[room] = erased
		group.Go(func() error {
			if err := s.Rooms.EraseBarredName(dated, room, participant, repeats); !apierr.Is(err, apierr.UnknownRoom) && !apierr.Is(err, apierr.UnknownParticipant) {
				return err
			}
			return nil // it has expired or been erased meanwhile
		})
	}
	return times, group.Wait()
}

// laterRooms returns an audit entry for each room that has a session which joined after the name was barred.
func (s *Server) laterRooms(ctx context.Context, c *call, times map[string]*fanout.ErasureTime) (entries []audit.Entry, _ error) {
	barredAt := c.subject.From
	if barredAt == 0 { // no name is barred before cluster version 3
		for _, erased := range times {
			c.subject.From = max(c.subject.From, erased.At())
		}
		return nil, nil
	}
	later, err := s.roomsOf(ctx, c.subject.Participant, barredAt)
	if err != nil {
		return nil, err
	}
	for room := range later {
		if erased := times[room]; erased != nil && erased.At() > barredAt {
			entries = append(entries, audit.Entry{Action: eraseNameAction, Room: room, Participant: c.subject.Participant, From: erased.At(), Detail: "part of erase_person"})
		}
	}
	return entries, nil
}

// roomsOf returns the rooms of a participant's sessions that joined after a time, or of all if that is 0.
func (s *Server) roomsOf(ctx context.Context, participant string, joinedAfter int64) (map[string]bool, error) {
	span := clock.Span{From: cmp.Or(joinedAfter, clock.Always.From), To: clock.Always.To}
	rooms, q := map[string]bool{}, scan.StaysQuestion{Participant: participant, Span: span, Expired: true}
	for {
		stays, err := s.service.Stays(ctx, q)
		for _, stay := range stays.List {
			if q.After = new(stay.Key()); stay.Member.From > span.From {
				rooms[stay.Room] = true
			}
		}
		if err != nil || !stays.More {
			return rooms, err
		}
	}
}
