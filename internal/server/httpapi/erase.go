package httpapi

import (
	"context"
	"net/http"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// repeats returns the time of the erasure that a request repeats, or 0. The audit log keeps it for the next restore.
func (c *call) repeats() (int64, error) {
	if c.param("repeats") == "" {
		return 0, nil
	}
	at, err := c.millis("repeats", nil)
	if err != nil {
		return 0, err
	} else if at == 0 || at > time.Now().Add(time.Minute).UnixMilli() {
		return 0, apierr.New(apierr.Invalid, "repeats must be the time of a past erasure, in milliseconds")
	}
	c.subject.From = at
	return at, nil
}

func (s *Server) eraseIn(w http.ResponseWriter, c *call, room, participant string) error {
	repeats, err := c.repeats()
	if err != nil {
		return err
	}
	return s.change(w, c, func(ctx context.Context) error { return s.erase(ctx, room, participant, repeats) })
}

// erase erases a participant's name, or else the room.
func (s *Server) erase(ctx context.Context, room, participant string, repeats int64) error {
	switch {
	case repeats != 0:
		return s.Rooms.EraseAgain(ctx, room, participant, repeats)
	case participant != "":
		return s.Rooms.EraseName(ctx, room, participant)
	}
	return s.Rooms.EraseRoom(ctx, room)
}
