package query

import (
	"cmp"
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
	// A verdict may ask about a relay at any time of its span, which is so many periods at most.
	spanPeriods = MaxSpan/1000/evidencePeriod + 1
	// widelyExported is more relays than a room has. Those that fewer reports name are exported only around these.
	widelyExported = 1024
)

// ExportEvidence writes what a room's verdicts can read of other rooms: their votes on the relays
// that its reports name, around the times of those reports, and the totals of all relays then. Export writes the room as a recording.
func (d *Service) ExportEvidence(ctx context.Context, room string, export func(io.Writer) error, w io.Writer) error {
	used, err := usageOf(ctx, export)
	if err != nil {
		return err
	}
	lines := recording.NewWriter(w)
	for wants := range slices.Chunk(used.wants(), relaysAtOnce) {
		if err := d.writeEvidence(ctx, room, &VotesQuestion{Wants: wants}, lines); err != nil {
			return err
		}
	}
	for _, period := range slices.Sorted(maps.Keys(used.periods())) {
		if err := d.writeTotals(ctx, secondsOf(period), lines); err != nil {
			return err
		}
	}
	if err := d.writeCohorts(ctx, used.tagged, lines); err != nil {
		return err
	}
	return lines.Flush()
}

// writeTotals writes the totals of all relays, which the controls read.
func (d *Service) writeTotals(ctx context.Context, seconds relayvote.Seconds, lines *recording.Writer) error {
	votes, err := d.wholeVotes(ctx, &VotesQuestion{Wants: []relayvote.Want{{Relay: relayvote.AllRelays, Seconds: seconds}}})
	if err != nil {
		return err
	}
	for _, total := range relayvote.AddUp(relayvote.WithoutErased(votes.Evidence[0].Tallies), seconds) {
		if err := lines.Evidence(&recording.Evidence{Relay: relayvote.AllRelays, Tally: total.Within(seconds)}); err != nil {
			return err
		}
	}
	return nil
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
		// A recording has no count below zero, so what late tallies take back comes off those that were in time.
		inTime, late := kind{}, kind{late: true}
		for _, t := range relayvote.Sum(kinds[late], want.Seconds) {
			_, takenBack := t.Split()
			kinds[inTime] = append(kinds[inTime], takenBack)
		}
		for _, k := range [...]kind{inTime, late, {erased: true}} {
			for _, t := range relayvote.Sum(kinds[k], want.Seconds) {
				t, _ = t.Split()
				t.Late, t.Erased = k.late, k.erased
				if t = t.Within(want.Seconds); len(t.Counts) == 0 {
					continue
				}
				if err := lines.Evidence(&recording.Evidence{Relay: want.Relay, Tally: t}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// usage is a recording.Sink that counts the reports that name each relay, in or near each period.
type usage struct {
	reports map[use]int
	tagged  taggedUse
	all     *usage
}

type use struct {
	relay  string
	period int64
}

func newUsage(all *usage) *usage {
	return &usage{reports: map[use]int{}, tagged: taggedUse{steps: map[int64]bool{}}, all: all}
}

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
	u.tagged.any = u.tagged.any || line.Session.Tags != ""
	if !line.IsReport || r.Relay == "" {
		return
	}
	head := report.Head{T: r.T}
	head.SetClock(r.Clock)
	stamp := clock.StampOf(&head)
	if line.Placed != nil {
		stamp.T = line.Placed.End
	}
	second := relaysign.Second(&stamp)
	u.tagged.steps[second/cohortStep] = true
	for period := max(0, second-evidenceMargin) / evidencePeriod; period <= (second+evidenceMargin)/evidencePeriod; period++ {
		u.reports[use{r.Relay, period}]++
	}
}

func (u *usage) Commit() {
	for named, reports := range u.reports {
		u.all.reports[named] += reports
	}
	clear(u.reports)
	u.tagged.moveTo(&u.all.tagged)
}

// wants lists each relay in those of the room's periods that one verdict can span together with a report that names it.
// So there are a few for each report at most, whatever relays and times a client makes up.
func (u *usage) wants() (wants []relayvote.Want) {
	periods, reports := u.periods(), map[string]int{}
	for named, n := range u.reports {
		reports[named.relay] += n
	}
	relays := slices.SortedFunc(maps.Keys(reports), func(a, b string) int { return cmp.Or(reports[b]-reports[a], cmp.Compare(a, b)) })
	reach := map[string]int64{}
	for _, relay := range relays[:min(len(relays), widelyExported)] {
		reach[relay] = spanPeriods
	}
	wanted := map[use]bool{}
	for named := range u.reports {
		for period := named.period - reach[named.relay]; period <= named.period+reach[named.relay]; period++ {
			if periods[period] {
				wanted[use{named.relay, period}] = true
			}
		}
	}
	for _, w := range slices.SortedFunc(maps.Keys(wanted), func(a, b use) int { return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.relay, b.relay)) }) {
		wants = append(wants, relayvote.Want{Relay: w.relay, Seconds: secondsOf(w.period)})
	}
	return wants
}

// periods has those in or near which a report names a relay.
func (u *usage) periods() map[int64]bool {
	periods := map[int64]bool{}
	for named := range u.reports {
		periods[named.period] = true
	}
	return periods
}

func secondsOf(period int64) relayvote.Seconds {
	return relayvote.Seconds{First: period * evidencePeriod, Next: (period + 1) * evidencePeriod}
}
