package scenario

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/internal/tools/sim/world"
)

// The files that Write makes, named like the captures'.
const (
	RecordingFile = "recording.jsonl.gz"
	TicketFile    = "tickets.jsonl"
	TruthFile     = "truth.jsonl"
)

// sessionsPerChunk makes gzip members of a few MB of JSON, which are written on every core.
const sessionsPerChunk = 32

// Counts says how much was simulated.
type Counts struct{ Rooms, Sessions, Tickets int }

// Write puts the rooms' recording, tickets and truth in a directory, and overwrites nothing.
// If until is not zero, the recording holds what had been delivered by then.
func Write(ctx context.Context, dir string, rooms iter.Seq[*Scenario], until int64) (n Counts, err error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return n, err
	}
	var out [3]*bufio.Writer
	for i, name := range []string{RecordingFile, TicketFile, TruthFile} {
		f, failed := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) //nolint:gosec // the user names the directory
		if failed != nil {
			return n, failed
		}
		out[i] = bufio.NewWriter(f)
		defer func() {
			if err = errors.Join(err, out[i].Flush(), f.Close()); err != nil {
				_ = os.Remove(f.Name()) // half a simulation would pass for a whole one
			}
		}()
	}
	for first := range rooms {
		for _, s := range first.Rooms() {
			n.Rooms, n.Sessions, n.Tickets = n.Rooms+1, n.Sessions+len(s.People), n.Tickets+len(s.Cases)
			if err := s.record(ctx, out[0], until); err != nil {
				return n, err
			}
			for _, c := range s.Cases {
				if err := errors.Join(writeLine(out[1], c.Ticket), writeLine(out[2], c.Truth)); err != nil {
					return n, err
				}
			}
		}
	}
	return n, nil
}

func writeLine(w *bufio.Writer, v any) error {
	return errors.Join(json.MarshalWrite(w, v), w.WriteByte('\n'))
}

func (s *Scenario) record(ctx context.Context, w io.Writer, until int64) error {
	for people := range slices.Chunk(s.People, sessionsPerChunk*runtime.GOMAXPROCS(0)) {
		chunks := slices.Collect(slices.Chunk(people, sessionsPerChunk))
		packed := make([]bytes.Buffer, len(chunks))
		var group errgroup.Group
		for i := range chunks {
			group.Go(func() error { return s.recordChunk(&packed[i], chunks[i], until) })
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return err
		}
		for i := range packed {
			if _, err := packed[i].WriteTo(w); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Scenario) recordChunk(w io.Writer, people []*world.Person, until int64) error {
	zip, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	lines := recording.NewWriter(zip)
	for _, p := range people {
		if until != 0 && p.JoinedAt > until {
			continue
		}
		err = errors.Join(err, lines.Session(s.Room.ID, &p.Session, false))
		for r, d := range s.Reports(p) {
			if until != 0 && d.At > until {
				break
			}
			if err = errors.Join(err, lines.Report(s.Room.ID, p.ID, r, false)); d.Twice {
				err = errors.Join(err, lines.Report(s.Room.ID, p.ID, r, false))
			}
		}
	}
	return errors.Join(err, lines.Flush(), zip.Close())
}
