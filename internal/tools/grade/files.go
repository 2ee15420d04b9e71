package grade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/sim/truth"
	"example.com/freezeframe/report"
)

// Files grades a recording's tickets against the truth on the same line numbers.
// A recording does not say when reports arrived, so only the run with raw clocks is added.
func Files(ctx context.Context, recordingFile, ticketFile, truthFile string) (*Sheet, error) {
	var tickets []offline.Ticket
	var truths []truth.Truth
	err := errors.Join(
		read(ticketFile, func(r io.Reader) (err error) { tickets, err = offline.ReadTickets(ticketFile, r); return err }),
		read(truthFile, func(r io.Reader) (err error) { truths, err = readTruths(truthFile, r); return err }),
	)
	switch {
	case err != nil:
		return nil, err
	case len(tickets) != len(truths):
		return nil, fmt.Errorf("%s has %d tickets, but %s has %d answers", ticketFile, len(tickets), truthFile, len(truths))
	}
	verdicts, err := diagnose(ctx, recordingFile, tickets, offline.Options{})
	if err != nil {
		return nil, err
	}
	raw, err := diagnose(ctx, recordingFile, tickets, offline.Options{RawClocks: true})
	if err != nil {
		return nil, err
	}
	s := new(Sheet)
	for i := range truths {
		t := &truths[i]
		s.Mark(truth.Case{Ticket: truth.Ticket{Room: t.Room, Participant: t.Participant}, Truth: *t}, verdicts[i])
		if t.Decidable {
			s.kind(kindOf(t)).RawClocks.note(right(t, raw[i]))
		}
	}
	return s, nil
}

func read(file string, use func(io.Reader) error) error {
	f, err := os.Open(file) //nolint:gosec // the user names the file
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func readTruths(file string, r io.Reader) (truths []truth.Truth, err error) {
	err = recording.EachLine(file, r, func(at recording.Position, text []byte) error {
		t := truth.Truth{Decidable: true}
		if err := report.Unmarshal(text, &t); err != nil {
			return at.Wrap(err)
		}
		if t.Side == "" {
			return at.Wrap(errors.New("side is required"))
		}
		truths = append(truths, t)
		return nil
	})
	return truths, err
}

// diagnose grades what the diagnose command prints. A refusal is a verdict with no side, and so never right.
func diagnose(ctx context.Context, file string, tickets []offline.Ticket, options offline.Options) (verdicts []*verdict.Verdict, err error) {
	rooms := offline.New(options)
	if err := read(file, func(r io.Reader) error { return rooms.Load(ctx, file, r) }); err != nil {
		return nil, err
	}
	var out bytes.Buffer
	if err := rooms.Diagnose(ctx, tickets, query.Options{}, &out, func(int, int) {}); err != nil {
		return nil, err
	}
	for text := range bytes.Lines(out.Bytes()) {
		var line struct {
			verdict.Verdict `json:",inline"`
			Error           *apierr.Error `json:"error"`
		}
		if err := report.Unmarshal(text, &line); err != nil {
			return nil, err
		}
		if line.Error != nil {
			line.Sentence = line.Error.Error()
		}
		verdicts = append(verdicts, &line.Verdict)
	}
	return verdicts, nil
}
