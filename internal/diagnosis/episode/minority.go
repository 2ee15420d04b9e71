package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/window"
)

// A relay may fail only some of its clients. Their tickets learn that from its other rooms, so a search of the whole room must ask about them too.

// hitsMinority reports whether, in a step of so many seconds, more of a relay's viewers were hit than have trouble of their own at one time.
func hitsMinority(c window.Cell, seconds int64) bool {
	hitMs := c.HitMs + c.QuietMs
	return hitMs >= severalMs*seconds && (c.WatchedMs < CrowdOnRelay*1000*seconds || 100*hitMs >= MinorityPercent*c.WatchedMs)
}

// minoritySpikes returns the runs of seconds in which that was so, and which are not among the spikes that were seen.
func (q *Search) minoritySpikes(grid *window.Grid, all []window.Series, seen []spike) []spike {
	seenOn := map[feed][]spike{}
	for _, g := range seen {
		seenOn[feed{g.From, g.relay}] = append(seenOn[feed{g.From, g.relay}], g)
	}
	var narrowed []window.Series
	for _, series := range all {
		if !slices.ContainsFunc(series.Cells, func(c window.Cell) bool { return hitsMinority(c, 1) && !spiking(c) }) {
			continue
		}
		series.Cells = slices.Clone(series.Cells)
		for i := range series.Cells {
			if c := &series.Cells[i]; hitsMinority(*c, 1) {
				c.WatchedMs = c.HitMs + c.QuietMs // as if those were all of the audience
			}
		}
		narrowed = append(narrowed, series)
	}
	spikes := slices.DeleteFunc(q.spikesOf(grid, narrowed), func(g spike) bool {
		return g.peak || slices.ContainsFunc(seenOn[feed{g.From, g.relay}], func(o spike) bool { return 2*o.Span.Intersect(g.Span).Length() >= g.Span.Length() })
	})
	for i := range spikes {
		spikes[i].minority = true
	}
	return spikes
}
