package episode

// No two viewers place a fault quite alike, and each distinct probe costs a count of the whole room. So in a crowd, an episode is put to
// the witnesses as the nearest one on a lattice. The tickets on one fault then ask the same few probes, whose ticks all have one length.
// The lattice is counted from 1970, so a probe still follows from the person's reports alone. See journal/probes-on-a-lattice.md.

import (
	"math/bits"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

const (
	// A tick of the lattice is about as long as a report, and a witness shows little that is shorter.
	latticeShift = 10
	latticeMs    = 1 << latticeShift
	// lengthBits of a core's length in ticks are kept, so it loses less than a fifth at its end.
	lengthBits = 3
	// A core's lulls are left in it if it has filledPercent of its ticks without them. In a lossy fault, each viewer has other lulls.
	filledPercent = 80
)

func tickStart(ms int64) int64 { return ms &^ (latticeMs - 1) }

func wholeTicks(ms int64) int64 { return tickStart(ms + latticeMs/2) }

// placing is where an episode lies on a probe's ruler.
type placing struct {
	ruler window.Ruler
	// opening is the beginning of the core, and lead a time clearly before the episode.
	core, opening window.Ticks
	lead          clock.Span
	slack         int
}

// placeExactly places a part of the episode's core on the finest ruler that holds it.
func (s *Episode) placeExactly(core, limits clock.Span) placing {
	r := window.NewRuler(core, leadMs+s.ErrMs, trailMs+s.ErrMs, limits)
	tickMs := int64(1) << r.Shift
	return placing{
		ruler: r, core: s.coreTicks(&r, core), slack: int((s.ErrMs + tickMs/2) / tickMs),
		opening: r.Ticks(clock.Span{From: core.From, To: r.Middle(core.From) + s.openingMs(core)}),
		lead:    clock.Span{From: r.Span.From, To: r.Middle(s.Span.From) - leadGapMs - s.ErrMs - tickMs},
	}
}

// placeOnLattice is placeExactly for a crowd.
func (s *Episode) placeOnLattice(core, limits clock.Span) placing {
	limits = clock.Span{From: tickStart(limits.From + latticeMs - 1), To: tickStart(limits.To)}
	// By the end of the first tick an outage has reached all whom it hits, and a fault that follows it by two seconds has not.
	from := tickStart(min(core.From+crispOpeningMs, (core.From+core.To)/2))
	from = min(max(from, limits.From), limits.To-latticeMs)
	shortest, longest := lengthsAround(max(latticeMs, wholeTicks(core.To)-from))
	// The core never reaches past the episode, where the spared may not have reported yet. The ruler holds all of it.
	snapped, errMs := clock.Span{From: from, To: from + shortest}, wholeTicks(s.ErrMs)
	span := clock.Span{From: from, To: from + longest}.Widen(wholeTicks(leadMs)+errMs, wholeTicks(trailMs)+errMs).Intersect(limits)
	span.To = min(span.To, span.From+64*latticeMs)
	r := window.Ruler{Span: span, Shift: latticeShift}
	ticks, filled := s.coreTicks(&r, snapped), r.Ticks(snapped)
	if ticks == 0 || 100*ticks.Len() >= filledPercent*filled.Len() {
		ticks = filled
	}
	began := from - wholeTicks(core.From-s.Span.From)
	return placing{
		ruler: r, core: ticks, slack: int(errMs / latticeMs),
		opening: r.Ticks(clock.Span{From: from, To: from + wholeTicks(s.openingMs(core))}),
		lead:    clock.Span{From: span.From, To: began - wholeTicks(leadGapMs) - errMs - latticeMs},
	}
}

// lengthsAround returns the shortest and the longest of the lengths that are taken for one, which must be whole ticks.
func lengthsAround(ms int64) (shortest, longest int64) {
	step := int64(latticeMs) << max(0, bits.Len64(uint64(ms/latticeMs))-lengthBits)
	return ms / step * step, ms/step*step + step - latticeMs
}

// coreTicks returns the ticks of the episode's core within a span.
func (s *Episode) coreTicks(r *window.Ruler, within clock.Span) (ticks window.Ticks) {
	for _, run := range s.core {
		ticks |= r.Ticks(run.Intersect(within))
	}
	return ticks
}

// openingMs is how soon after a core's start the episode has reached all who share it.
func (s *Episode) openingMs(core clock.Span) int64 {
	if s.Outage {
		return max(crispOpeningMs, s.darkBy-core.From)
	}
	return looseOpeningMs
}

// inWholeSeconds widens a grid's span as the lanes would, so that tickets which ask the same do so in the same words.
func inWholeSeconds(span clock.Span) clock.Span {
	return clock.Span{From: span.From / 1000 * 1000, To: (span.To + 999) / 1000 * 1000}
}
