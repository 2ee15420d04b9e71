package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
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

// dateErasure returns the context for an erasure, and a function that gives the audit entry its time, unless that has one.
func (c *call) dateErasure(ctx context.Context) (_ context.Context, noteTime func()) {
	ctx, erased := fanout.WithErasureTime(ctx)
	return ctx, func() { c.subject.From = cmp.Or(c.subject.From, erased.At()) }
}

// eraseIn erases a participant's name, or else the room.
func (s *Server) eraseIn(w http.ResponseWriter, c *call, room, participant string) error {
	repeats, badRepeats := c.repeats()
	since, badSince := c.millis("since", new(int64))
	if err := cmp.Or(badRepeats, badSince); err != nil {
		return err
	}
	erase := func(ctx context.Context) (err error) {
		ctx, noteTime := c.dateErasure(ctx)
		defer noteTime()
		switch {
		case repeats != 0:
			return s.Rooms.EraseAgain(ctx, room, participant, repeats)
		case participant != "":
			return s.Rooms.EraseName(ctx, room, participant)
		case since != 0:
			// A repeat after a restore must spare the next meeting too.
			c.subject.From, err = s.Rooms.EraseRoomSince(ctx, room, since)
			return err
		}
		return s.Rooms.EraseRoom(ctx, room)
	}
	return s.change(w, c, func(ctx context.Context) error {
		if err := erase(ctx); err != nil {
			return s.recordUnfound(c, err)
		}
		return s.recordErasure(c)
	})
}

const eraseElsewhere = "erase it again at another process, or once this one's log works"

// recordErasure audits a call's erasure, after any parts of it, and before it is answered. A restore would undo one that has no entry.
func (s *Server) recordErasure(c *call, parts ...audit.Entry) error {
	for _, e := range append(parts, c.subject) {
		if e.Outcome = "ok"; s.record(c, e) {
			return apierr.New(apierr.Unavailable, "this is erased, but the audit log cannot be written, so a restore would bring it back; "+eraseElsewhere)
		}
	}
	c.recorded = true
	return nil
}
