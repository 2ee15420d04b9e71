package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/truth"
)

const (
	// wrongKept bounds the wrong tickets that a part keeps, and wrongShown those that it also prints.
	wrongKept, wrongShown = 200, 10
	// keptReports bounds the recording that is kept of a wrong ticket's room.
	keptReports = 100_000
)

// wrongTicket is all that is known of a ticket that was answered wrongly, or left unproven.
type wrongTicket struct {
	drawn mix.Ticket
	// Text is what was typed, if it was a free-text ticket, and Due is when it was asked.
	Text      string           `json:"text,omitzero"`
	Due       int64            `json:"due"`
	Straggles bool             `json:"straggles"`
	Sends     bool             `json:"sends"`
	RoomSize  int              `json:"room_size"`
	Truth     truth.Truth      `json:"truth"`
	Guilty    []truth.Blame    `json:"guilty"`
	Verdict   *verdict.Verdict `json:"verdict"`
	// Afterwards is the verdict once every report of the run is in. If it is right, the fault lay in judging too early.
	Afterwards *verdict.Verdict `json:"afterwards"`
}

// noteWrong remembers a wrong ticket, and prints the first few with times in ms from the start.
func (c *conductor) noteWrong(t *ticket, answer truth.Truth) {
	person := t.drawn.Person
	w := &wrongTicket{
		drawn: t.drawn, Text: t.text, Due: t.due, Straggles: person.Straggles, Sends: len(person.Tracks) > 0,
		RoomSize: t.drawn.In().Size, Truth: answer, Guilty: t.drawn.Guilty(), Verdict: t.verdict,
	}
	c.count(func() {
		if len(c.wrong) < wrongShown {
			c.say("wrong: room %s, %s, from %d to %d: %+v by rule %s, not %+v",
				t.room, t.participant, t.drawn.From-c.plan.Start, t.drawn.To-c.plan.Start, w.Verdict.Blame, w.Verdict.Rule, w.Truth.Blame)
		}
		if len(c.wrong) < wrongKept {
			c.wrong = append(c.wrong, w)
		}
	})
}

// keepWrong writes a directory for each wrong ticket, with the files that diagnose replays it from.
func (c *conductor) keepWrong(ctx context.Context) (err error) {
	for i, w := range c.wrong {
		err = errors.Join(err, c.keep(ctx, filepath.Join(c.KeepWrong, fmt.Sprintf("%d-%03d", c.plan.Part, i)), w))
	}
	return err
}

func (c *conductor) keep(ctx context.Context, dir string, w *wrongTicket) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	// The rest is worth keeping even if the cluster no longer answers.
	w.Afterwards, _ = c.closed(ctx, w.drawn.Ticket)
	for name, value := range map[string]any{"answers.json": w, "tickets.jsonl": w.drawn.Ticket, "truth.jsonl": w.Truth} {
		text, err := json.Marshal(value)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, name), append(text, '\n'), 0o644); err != nil {
			return err
		}
	}
	span := clock.Span{From: w.drawn.From - 2*readsAfter, To: w.drawn.To + readsAfter}
	if int64(w.RoomSize)*(span.To-span.From)/1000 > keptReports {
		return nil
	}
	export, err := c.nodes.Client().ExportWith(ctx, w.drawn.Room, span, apiclient.WithEvidence)
	if err != nil {
		return err
	}
	defer export.Close()
	file, err := os.Create(filepath.Join(dir, "recording.jsonl"))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, export)
	return errors.Join(err, file.Close())
}
