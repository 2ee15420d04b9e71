package episode

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// unreported is a time in the span on which the person's reports are missing, and what the others on their relay got meanwhile.
// A crash leaves the same gap as reports that are late, so the gap alone says nothing. A fault in it that spared few does.
type unreported struct {
	missing spans
	// streams are those that the person was taking in when last heard from.
	streams []window.Stream
	grid    *pendingGrid
	// quorumMs is how much of a second the relay's viewers must have reported on between them, for it to speak for them.
	// The first to report are those in trouble, and a few have clocks that run ahead of the present.
	quorumMs int64
}

// LookIntoGaps has the next round ask about the person's missing time, if that could hold a costlier episode than the group.
func (q *Search) LookIntoGaps(worst *Group) {
	q.lookInto(q.Unread(), worst.Episodes[0].Cost(q.Span))
}

func (q *Search) lookInto(missing spans, costMs int64) {
	q.unreported = nil
	if len(missing) == 0 {
		return
	}
	last := lastReportBy(q.Accounts, missing[len(missing)-1].From)
	if last == nil {
		return
	}
	u, grid := &unreported{missing: missing}, window.Grid{Span: missing[0].Cover(missing[len(missing)-1]), Relay: last.Relay}
	for i := range last.Received {
		if t := &last.Received[i]; symptom.Watched(t, last.Hidden.On()) {
			u.streams, grid.From = append(u.streams, window.Stream{From: t.From, Track: t.Track, Kind: t.Kind}), append(grid.From, t.From)
		}
	}
	slices.Sort(grid.From)
	grid.From = slices.Compact(grid.From)
	if missing.Overlap(q.Span)*int64(len(u.streams)) > costMs {
		q.unreported, u.grid = u, q.askSoon(grid)
	}
}

func lastReportBy(accounts []account.Account, at int64) (last *account.Placed) {
	for i := range accounts {
		for j := range accounts[i].Reports {
			if r := &accounts[i].Reports[j]; r.At.End <= at && (last == nil || r.At.End > last.At.End) {
				last = r
			}
		}
	}
	return last
}

// WorseUnreported reports whether a fault cost most others on the person's relay more than costMs, or may have,
// while the person's reports are missing. Viewers is how many that relay had then.
// One that is part of the judged time does not count, unless a sender is blamed for that time and it took another.
func (q *Search) WorseUnreported(judged clock.Span, blamedSender string, costMs int64, viewers int) (bool, error) {
	u := q.unreported
	if u == nil {
		return false, nil
	}
	series, err := q.await(u.grid)
	const quorumOneIn = 10
	u.quorumMs = int64(viewers) * 1000 / quorumOneIn
	present := max(q.newestReport(), u.lastSecondOf(series))
	series = slices.DeleteFunc(series, func(s window.Series) bool { return s.Relay != u.grid.Relay || !slices.Contains(u.streams, s.Stream) })
	for i := range series {
		for j, c := range series[i].Cells {
			if !u.isWitnessed(c) || flowing(c) {
				series[i].Cells[j] = window.Cell{Step: c.Step, WatchedMs: c.WatchedMs}
			}
		}
	}
	aside := *q
	aside.bookPauses = maps.Clone(q.bookPauses)
	episodes := slices.DeleteFunc(q.audienceEpisodes(&u.grid.Grid, series, aside.spikesOf(&u.grid.Grid, series)), func(e *Episode) bool {
		return e.Doubtful || e.Span.Overlaps(judged.Widen(LullMs, LullMs)) && (blamedSender == "" || e.From == blamedSender)
	})
	for _, e := range episodes {
		var mostMs int64
		for _, other := range episodes {
			if other.Span.Overlaps(e.Span) {
				mostMs += u.mayCost(other, series, present)
			}
		}
		if mostMs > costMs {
			return true, nil
		}
	}
	return false, cmp.Or(err, q.Late())
}

func (u *unreported) isWitnessed(c window.Cell) bool {
	return c.WatchedMs >= max(leastSharedMs, u.quorumMs)
}

// lastSecondOf is the end of the last second that has a quorum.
func (u *unreported) lastSecondOf(series []window.Series) (end int64) {
	for _, s := range series {
		for _, c := range s.Cells {
			if c.WatchedMs >= u.quorumMs {
				end = max(end, secondOf(&u.grid.Grid, c).To)
			}
		}
	}
	return end
}

// mayCost is what an audience's episode lost in the missing time. One that goes on where the audience's reports thin out may have lasted
// until the present, as far as the reports show that. The rest of a span that is not over has cost nothing yet.
func (u *unreported) mayCost(e *Episode, series []window.Series, present int64) (ms int64) {
	for _, gap := range u.missing {
		ms += e.Cost(gap)
	}
	after := clock.Span{From: e.Span.To, To: max(e.Span.To, present)}
	seenAfter := slices.ContainsFunc(series, func(s window.Series) bool {
		return s.From == e.From && slices.ContainsFunc(s.Cells, func(c window.Cell) bool {
			return u.isWitnessed(c) && secondOf(&u.grid.Grid, c).From > after.From
		})
	})
	if !seenAfter {
		ms += u.missing.Overlap(after) * int64(len(e.streams))
	}
	return ms
}
