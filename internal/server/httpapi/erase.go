package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
)

const (
	// eraseWait bounds an erasure in one room that keeps advancing. One that stalls fails sooner.
	eraseWait = 15 * time.Second
	// erasePersonWait lets one request erase a name in some thousand rooms.
	erasePersonWait = 25 * time.Second
)

// Eraser makes erasures, and has the nodes log them. See erasure.Eraser.
type Eraser interface {
	Erase(ctx context.Context, r erasure.Request) (erasure.Erasure, error)
	RepeatPart(ctx context.Context, part *erasure.Statements) error
	SettleVouches(ctx context.Context, logs *erasure.Statements) error
}

func (s *Server) eraseRoom(w http.ResponseWriter, c *call) error {
	room, badRoom := c.room()
	since, badSince := c.millis("since", new(int64))
	if err := cmp.Or(badRoom, badSince); err != nil {
		return err
	}
	return s.eraseInTurn(w, c, erasure.Request{Room: room, Since: since}, eraseWait)
}

func (s *Server) eraseName(w http.ResponseWriter, c *call) error {
	room, badRoom := c.room()
	participant, badParticipant := c.participant()
	if err := cmp.Or(badRoom, badParticipant); err != nil {
		return err
	}
	return s.eraseInTurn(w, c, erasure.Request{Room: room, Participant: participant}, eraseWait)
}

// erasePerson erases a participant's name in every room that they were in.
func (s *Server) erasePerson(w http.ResponseWriter, c *call) error {
	participant, err := c.participant()
	if err != nil {
		return err
	}
	return s.eraseInTurn(w, c, erasure.Request{Participant: participant}, erasePersonWait)
}

func (s *Server) eraseInTurn(w http.ResponseWriter, c *call, r erasure.Request, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(c.Context(), wait)
	defer cancel()
	return s.gates.upkeep.pass(ctx, "change", func() error {
		if err := s.erase(ctx, c, r); err != nil {
			return err
		}
		return writeJSON(w, map[string]bool{"done": true})
	})
}

// erase also tells the call's audit entry which erasure it has made.
func (s *Server) erase(ctx context.Context, c *call, r erasure.Request) error {
	if c.param("repeats") != "" {
		// To ignore it would erase the later meeting that its caller means to spare.
		return apierr.New(apierr.Invalid, "repeats is no longer taken, as init --restore repeats the erasures before the cluster serves")
	}
	made, err := s.Eraser.Erase(ctx, r)
	c.subject.Erasure, c.subject.From = made.Number, made.At
	if made.Number != 0 && !made.HasIDs() {
		c.subject.RoomHash, c.subject.ParticipantHash = made.Hashes.Room.String(), made.Hashes.Participant.String()
	}
	return err
}
