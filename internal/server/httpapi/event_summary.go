package httpapi

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/freezeframe/internal/lib/cell"
	"example.com/freezeframe/internal/query"
)

// These are for the questions that go through everybody in an event or an incident. Nobody is on the line for those.
const (
	// aftermathWait is for a summary, and for each step of a list of people, so that a list that lacks a shard is soon refused.
	aftermathWait = 15 * time.Second
	// listWait is for all of a list. A million people take some minutes of a small cluster's share of cores for pages.
	listWait = 30 * time.Minute
)

// exportWhole runs such a question in an export's turn, so that it holds up no ticket or timeline.
func (s *Server) exportWhole(c *call, queue string, wait time.Duration, answer func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.Context(), wait)
	defer cancel()
	return s.gates.exports.pass(ctx, queue, func() error { return answer(ctx) })
}

func (s *Server) summary(w http.ResponseWriter, c *call) error {
	room, badRoom := c.room()
	span, badSpan := c.openSpan()
	if err := cmp.Or(badRoom, badSpan); err != nil {
		return err
	}
	return s.exportWhole(c, room, max(aftermathWait, s.TicketWait), func(ctx context.Context) error {
		summary, err := s.service.Summary(ctx, room, span)
		if err != nil {
			return err
		}
		return writeLarge(w, c, summary)
	})
}

func (s *Server) affected(w http.ResponseWriter, c *call) error {
	id, err := c.id("id", new(string))
	if err != nil {
		return err
	}
	stepWait, control := max(aftermathWait, s.TicketWait), http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(listWait + stallLimit))
	return s.exportWhole(c, id, listWait, func(ctx context.Context) error {
		finding, cancel := context.WithTimeout(ctx, stepWait)
		defer cancel()
		found, err := s.findIncident(finding, id)
		if err != nil {
			return err
		}
		c.subject.Room, c.subject.From, c.subject.To, c.subject.Detail = found.Room, found.Start, found.End, found.ID
		affected, err := s.service.AffectedInSteps(ctx, found, stepWait)
		_ = control.SetWriteDeadline(time.Now().Add(2 * stallLimit))
		if err != nil {
			return err
		}
		w.Header().Set("Content-Disposition", `attachment; filename="affected.csv"`)
		w.Header().Set("Freezeframe-Status", string(affected.Status))
		return compressed(w, c, func(w http.ResponseWriter) error {
			return writeSized(w, "text/csv; charset=utf-8", func(out io.Writer) error { return writeAffected(out, affected) })
		})
	})
}

// writeAffected repeats the status in each row, as a saved file has no headers.
func writeAffected(out io.Writer, affected *query.Affected) error {
	table := csv.NewWriter(out)
	// The writer keeps its first error for Error.
	_ = table.Write([]string{"room", "participant", "seconds_lost", "status"})
	for _, room := range affected.Rooms {
		for _, p := range room.People {
			seconds := strconv.FormatFloat(float64(p.LostMs)/1000, 'f', 1, 64)
			_ = table.Write(append(cell.Texts([]string{room.Room, p.Participant}), seconds, string(affected.Status)))
		}
	}
	table.Flush()
	return table.Error()
}
