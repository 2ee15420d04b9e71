package episode

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// plainlyHitPercent of a second's viewing is more than reports that straddle a switch can carry into it.
const plainlyHitPercent = 75

// spikesBesideSwitches returns the seconds next to a mute in which nearly all of a relay's viewers lost the speech.
// An audience is excused for a second longer than one viewer is, as its reports straddle the seconds. Without these,
// a room's list would lack a brief fault that every viewer's ticket finds.
func (q *Search) spikesBesideSwitches(grid *window.Grid, all []window.Series, seen []spike) (spikes []spike) {
	for i := 0; i < len(all) && q.Late() == nil; i++ {
		series, from := &all[i], q.Senders[all[i].From]
		if series.Kind != report.Audio || !from.knows(series.Stream) || q.bookPauses[series.Stream] || !slices.ContainsFunc(series.Cells, plainlyHit) {
			continue
		}
		off, _ := from.idleFor(series.Stream, reachedAny(grid, all, series.Stream))
		unspoken := off.minus(from.sendingOf(series.Stream).spoken.bridge(VagueErrMs))
		for _, c := range series.Cells {
			second := secondOf(grid, c)
			if !plainlyHit(c) || unspoken.Overlap(second) > 0 || off.Overlap(second.Widen(report.DefaultDur, report.DefaultDur)) == 0 {
				continue
			}
			if !slices.ContainsFunc(seen, func(g spike) bool {
				return g.Stream == series.Stream && g.relay == series.Relay && g.Span.Overlaps(second)
			}) {
				g := newSpike(series, []window.Cell{c}, grid)
				g.ended = true
				spikes = append(spikes, g)
			}
		}
	}
	return spikes
}

func plainlyHit(c window.Cell) bool {
	return c.WatchedMs >= leastSharedMs && stat.Percent(c.HitMs, c.WatchedMs) >= plainlyHitPercent
}
