package offline

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// Ticket is one line of a ticket file: a room, a participant and a span, or else a text.
type Ticket struct {
	Room        string                `json:"room"`
	Participant string                `json:"participant"`
	From        *int64                `json:"from"`
	To          *int64                `json:"to"`
	Text        string                `json:"text"`
	Zone        string                `json:"tz"`
	At          query.Written         `json:"at"`
	Complaint   verdict.ComplaintList `json:"complaint"`

	// malformed is why the line is no ticket. It keeps its place, so that answers line up with their tickets.
	malformed error
}

// ReadTickets reads a ticket file, plain or gzipped.
func ReadTickets(file string, r io.Reader) (tickets []Ticket, err error) {
	err = recording.EachLine(file, r, func(at recording.Position, text []byte) error {
		var t Ticket
		err := report.Unmarshal(text, &t)
		if err == nil && !t.exact() && t.Text == "" {
			err = errors.New("a ticket needs room, participant, from and to, or else text")
		}
		if err != nil {
			t.malformed = apierr.New(apierr.Invalid, "%v", at.Wrap(err))
		}
		tickets = append(tickets, t)
		return nil
	})
	return tickets, err
}

func (t *Ticket) exact() bool {
	return t.Room != "" && t.Participant != "" && t.From != nil && t.To != nil
}

func (t *Ticket) judge(ctx context.Context, d *query.Service, opt query.Options) (*verdict.Verdict, error) {
	switch {
	case t.malformed != nil:
		return nil, t.malformed
	case t.exact():
		complaints, err := query.CheckComplaints(t.Complaint)
		if err != nil {
			return nil, err
		}
		opt.Complaints = complaints
		return d.Verdict(ctx, t.Room, t.Participant, clock.Span{From: *t.From, To: *t.To}, opt)
	}
	at, err := t.At.Millis(t.Zone)
	if err != nil {
		return nil, err
	}
	opt.Participant, opt.Room, opt.At = t.Participant, t.Room, at
	return d.Ask(ctx, t.Text, t.Zone, opt)
}

// Diagnose writes a verdict or an error object for each ticket, one a line and in order.
// After each run of lines it tells progress how many it has written, and how many of those are errors.
func (rs *Rooms) Diagnose(ctx context.Context, tickets []Ticket, opt query.Options, out io.Writer, progress func(done, refused int)) error {
	d, cores := rs.LinkingService(), runtime.GOMAXPROCS(0)
	var done, refused int
	// Tickets go in runs, as a keynote's verdict with all its witnesses takes megabytes.
	for run := range slices.Chunk(tickets, 4*cores) {
		lines, failed := make([][]byte, len(run)), make([]error, len(run))
		var group errgroup.Group
		group.SetLimit(cores)
		for i := range run {
			group.Go(func() (err error) {
				var answer any
				answer, failed[i] = run[i].judge(ctx, d, opt)
				if failed[i] != nil {
					answer = map[string]any{"error": apierr.From(failed[i])}
				}
				lines[i], err = json.Marshal(answer, json.Deterministic(true))
				return err
			})
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return err
		}
		for i, line := range lines {
			if _, err := out.Write(append(line, '\n')); err != nil {
				return err
			}
			done++
			if failed[i] != nil {
				refused++
			}
		}
		progress(done, refused)
	}
	return nil
}
