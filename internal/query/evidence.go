package query

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

const (
	// Evidence is exported in periods of so many seconds, up to evidenceMargin from any of the room's reports.
	// That covers an episode in which nobody reported, and what is read before one.
	evidencePeriod, evidenceMargin = 300, 240
	// relaysAtOnce bounds an export's memory, and evidenceWait each of its rounds.
	relaysAtOnce = 8
	evidenceWait = 5 * time.Second
)

// ExportEvidence writes what a room's verdicts can read of other rooms: their votes on the relays
// that its reports name, around the times of those reports. Export writes the room as a recording.
func (d *Service) ExportEvidence(ctx context.Context, room string, export func(io.Writer) error, w io.Writer) error {
	used, err := usageOf(ctx, export)
	if err != nil {
		return err
	}
	lines := recording.NewWriter(w)
	for _, period := range slices.Sorted(maps.Keys(used.periods)) {
		for relays := range slices.Chunk(slices.Sorted(maps.Keys(used.relays)), relaysAtOnce) {
			var q VotesQuestion
			for _, relay := range relays {
				q.Wants = append(q.Wants, relayvote.Want{Relay: relay, Seconds: relayvote.Seconds{First: period * evidencePeriod, Next: (period + 1) * evidencePeriod}})
			}
			if err := d.writeEvidence(ctx, room, &q, lines); err != nil {
				return err
			}
		}
	}
	return lines.Flush()
}

// wholeVotes returns all that is wanted, or an error.
func (d *Service) wholeVotes(ctx context.Context, q *VotesQuestion) (*Votes, error) {
	if d.relays == nil {
		return nil, apierr.New(apierr.Internal, "these rooms keep no votes")
	}
	ctx, cancel := context.WithTimeout(ctx, evidenceWait)
	defer cancel()
	q.Whole = true
	votes, err := d.relays.Votes(ctx, q)
	if err != nil {
		return nil, err
	}
	return votes, votes.Gap
}

func (d *Service) writeEvidence(ctx context.Context, room string, q *VotesQuestion, lines *recording.Writer) error {
	votes, err := d.wholeVotes(ctx, q)
	if err != nil {
		return err
	}
	for i, want := range q.Wants {
		type kind struct{ late, erased bool }
		kinds, own := map[kind][]relayvote.Tally{}, relayvote.IDOf(want.Relay, room)
		for _, t := range votes.Evidence[i].Tallies {
			if k := (kind{t.Late, t.Erased}); t.Room != own {
				kinds[k] = append(kinds[k], t)
			}
		}
		for _, k := range [...]kind{{false, false}, {true, false}, {false, true}} {
			for _, t := range relayvote.Sum(kinds[k], want.Seconds) {
				t.Late, t.Erased = k.late, k.erased
				if err := lines.Evidence(&recording.Evidence{Relay: want.Relay, Tally: t.Within(want.Seconds)}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// usage is a recording.Sink that notes the relays that reports name, and the periods near them.
type usage struct {
	relays  map[string]bool
	periods map[int64]bool
	all     *usage
}

func newUsage(all *usage) *usage { return &usage{map[string]bool{}, map[int64]bool{}, all} }

func usageOf(ctx context.Context, export func(io.Writer) error) (*usage, error) {
	all := newUsage(nil)
	in, out := io.Pipe()
	var reading errgroup.Group
	reading.Go(func() error {
		err := recording.ReadParallel(ctx, "the export", in, func() recording.Sink { return newUsage(all) })
		_ = in.CloseWithError(err)
		return err
	})
	err := export(out)
	_ = out.Close()
	if failed := reading.Wait(); err == nil {
		err = failed
	}
	return all, err
}

func (u *usage) Prepare(_ recording.Position, line *recording.Line) {
	r := &line.Report
	if !line.IsReport || r.Relay == "" {
		return
	}
	head := report.Head{T: r.T}
	head.SetClock(r.Clock)
	stamp := clock.StampOf(&head)
	second := relaysign.Second(&stamp)
	for near := second - evidenceMargin; near <= second+evidenceMargin; near += evidenceMargin {
		u.periods[max(0, near)/evidencePeriod] = true
	}
	u.relays[r.Relay] = true
}

func (u *usage) Commit() {
	maps.Copy(u.all.relays, u.relays)
	maps.Copy(u.all.periods, u.periods)
}
