package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// noteVersion is the v of the JSON that this package keeps in a room's notes.
const noteVersion = 1

// issued is a verdict that was kept for a permanent link.
type issued struct {
	Version  int    `json:"v"`
	ID       string `json:"id"`
	Room     string `json:"room"`
	IssuedAt int64  `json:"issued_at"`
	Verdict  answer `json:"verdict"`
}

// issue judges the ticket and keeps the answer. It takes no verdict from the caller, so a link never shows one that the service did not give.
func (s *Server) issue(w http.ResponseWriter, c *call) error {
	return s.judgeSpan(c, query.Options{}, func(_ context.Context, a answer) error {
		id := rand.Text()
		text, err := json.Marshal(issued{Version: noteVersion, ID: id, Room: a.Reading.Room, IssuedAt: s.Now().UnixMilli(), Verdict: a}, encoding)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.Context(), writeWait)
		defer cancel()
		if err := s.Rooms.PutNote(ctx, a.Reading.Room, command.IssuedPrefix+id, text); err != nil {
			return err
		}
		return writeJSON(w, jsontext.Value(text))
	})
}

func (s *Server) issued(w http.ResponseWriter, c *call) error {
	room, badRoom := c.room()
	id, badID := c.id("id", new(string))
	if err := cmp.Or(badRoom, badID); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.TicketWait)
	defer cancel()
	return s.gates.tickets.pass(ctx, room, func() error {
		text, err := readNote(ctx, s.Rooms, room, command.IssuedPrefix+id)
		if err != nil {
			return err
		}
		if text == nil {
			return apierr.New(apierr.NotFound, "this room has no issued verdict with that id; it may have expired or been erased")
		}
		var kept issued
		if err := json.Unmarshal(text, &kept); err == nil && kept.Verdict.Verdict != nil && kept.Verdict.Reading != nil {
			c.about(kept.Verdict.Reading)
		}
		return writeJSON(w, jsontext.Value(text))
	})
}

// readNote returns nil if there is no note with exactly that key.
func readNote(ctx context.Context, rooms Rooms, room, key string) ([]byte, error) {
	notes, err := rooms.Notes(ctx, room, key)
	for _, note := range notes {
		if note.Key == key {
			return note.Value, err
		}
	}
	return nil, err
}
