package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Of up to three viewers on a relay, one is enough for a spike. Their own long trouble would then swallow a brief fault that all shared.

// peaksIn returns the parts of a run in which several of so few viewers were hit.
func peaksIn(series *window.Series, run []window.Cell, grid *window.Grid) (peaks []spike) {
	several := func(c window.Cell) bool {
		return c.HitMs+c.QuietMs >= leastSharedMs && c.WatchedMs*SpikePercent <= 105*report.DefaultDur
	}
	for first := 0; first < len(run); first++ {
		end := first
		for end < len(run) && several(run[end]) {
			end++
		}
		if end > first {
			g := newSpike(series, run[first:end], grid)
			g.peak, g.ended = true, end < len(run)
			peaks, first = append(peaks, g), end
		}
	}
	return peaks
}

// withoutSamePeaks keeps an audience's peak only if the episode around it is clearly longer, and has no other. Otherwise they are one fault.
func withoutSamePeaks(episodes []*Episode) []*Episode {
	within := func(s, around *Episode) bool {
		return s.part == sharedPart && around.part == entire && s.From == around.From && s.Link.Relay == around.Link.Relay && s.Span.Overlaps(around.Span)
	}
	return slices.DeleteFunc(slices.Clone(episodes), func(s *Episode) bool {
		if s.part != sharedPart {
			return false
		}
		i := slices.IndexFunc(episodes, func(around *Episode) bool {
			return within(s, around) && around.Span.Length() >= s.Span.Length()+privateMs
		})
		if i < 0 || slices.ContainsFunc(episodes, func(other *Episode) bool { return other != s && within(other, episodes[i]) }) {
			return true
		}
		episodes[i].Surrounds = true
		return false
	})
}
