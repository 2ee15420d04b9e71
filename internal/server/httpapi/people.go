package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

const (
	// erasePersonWait and roomsAtOnce let one request erase some thousand rooms.
	erasePersonWait = 25 * time.Second
	roomsAtOnce     = 32
)

type roomSession struct {
	Room string `json:"room"`
	report.Session
	// LastSeen is when it left or, if it never said so, when its last report ends.
	LastSeen int64 `json:"last_seen"`
}

func (s *Server) sessionsOfPerson(w http.ResponseWriter, c *call) error {
	participant, badParticipant := c.participant()
	span, badSpan := c.openSpan()
	if err := cmp.Or(badParticipant, badSpan); err != nil {
		return err
	}
	q := scan.StaysQuestion{Participant: participant, Span: span}
	if next := c.param("next"); next != "" {
		cursor, err := base64.RawURLEncoding.DecodeString(next)
		if err != nil || cborenc.Unmarshal(cursor, &q.After) != nil {
			return apierr.New(apierr.Invalid, "next must be that of an earlier page")
		}
	}
	ctx, cancel := context.WithTimeout(c.Context(), longWait)
	defer cancel()
	return s.gates.timelines.pass(ctx, participant, func() error {
		stays, err := s.service.Stays(ctx, q)
		if err == nil && len(stays.List) == 0 {
			err = s.checkKnown(ctx, participant)
		}
		if err != nil {
			return err
		}
		var page struct {
			Sessions []roomSession `json:"sessions"`
			Next     string        `json:"next,omitzero"`
		}
		for _, stay := range stays.List {
			page.Sessions = append(page.Sessions, roomSession{stay.Room, stay.Session(), stay.Member.To})
		}
		if stays.More {
			page.Next = base64.RawURLEncoding.EncodeToString(cborenc.Marshal(stays.List[len(stays.List)-1].Key()))
		}
		return writeJSON(w, &page)
	})
}

// checkKnown tells a person who was in no room during a span from one who never was.
func (s *Server) checkKnown(ctx context.Context, participant string) error {
	ever, err := s.service.Stays(ctx, scan.StaysQuestion{Participant: participant, Span: clock.Always, Limit: 1})
	if err == nil && len(ever.List) == 0 {
		return unknownPerson(participant)
	}
	return err
}

func unknownPerson(participant string) error {
	return apierr.New(apierr.UnknownParticipant, "No room has a participant %q.", participant)
}

// erasePerson erases a participant's name in every room that they were in.
func (s *Server) erasePerson(w http.ResponseWriter, c *call) error {
	participant, err := c.participant()
	if err != nil {
		return err
	}
	repeats, err := c.repeats()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), erasePersonWait)
	defer cancel()
	ctx, noteTime := c.dateErasure(ctx)
	defer noteTime()
	return s.gates.upkeep.pass(ctx, "change", func() error {
		// This reaches what the search cannot find: a registration on its way, a room that a restore has lost, a note on a session that has expired.
		quoted, err := s.Rooms.BarName(ctx, participant, repeats)
		if err != nil {
			return err
		}
		rooms, err := s.roomsOf(ctx, participant)
		if err != nil {
			return err
		}
		if len(rooms) == 0 && !quoted {
			return unknownPerson(participant)
		}
		var group errgroup.Group
		group.SetLimit(roomsAtOnce)
		for room := range rooms {
			group.Go(func() error {
				if err := s.Rooms.EraseBarredName(ctx, room, participant, repeats); !apierr.Is(err, apierr.UnknownRoom) && !apierr.Is(err, apierr.UnknownParticipant) {
					return err
				}
				return nil // it has expired or been erased meanwhile
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return writeJSON(w, map[string]bool{"done": true})
	})
}

func (s *Server) roomsOf(ctx context.Context, participant string) (map[string]bool, error) {
	rooms, q := map[string]bool{}, scan.StaysQuestion{Participant: participant, Span: clock.Always, Expired: true}
	for {
		stays, err := s.service.Stays(ctx, q)
		for _, stay := range stays.List {
			rooms[stay.Room], q.After = true, new(stay.Key())
		}
		if err != nil || !stays.More {
			return rooms, err
		}
	}
}
