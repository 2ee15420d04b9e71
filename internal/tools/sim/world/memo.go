package world

import (
	"sync/atomic"

	"example.com/freezeframe/internal/tools/sim/dice"
	"example.com/freezeframe/report"
)

// Memo lets the viewers of a large room share the physics of a fault that lies before their ways part.
// It changes no report. The zero value is empty, and it is safe for concurrent use.
//
// A pipeline's run follows from its ticks, its faults and its decoder's state, until it draws on the viewer's own luck.
// So a run that drew on none holds for every viewer who begins it alike. Most of a fault's long wake is such runs.
type Memo struct {
	runs [1 << 18]atomic.Pointer[sharedRun]
}

// premises are all that a run depends on, apart from the viewer's luck and spells.
type premises struct {
	track     *Track
	ticks     Span
	faults    [4]*Fault
	exposures [2]exposure
	decoder   decoder
}

type sharedRun struct {
	premises premises
	decoder  decoder
	counts   counts
}

// run is p.run, unless the outcome is known. A nil Memo knows none.
func (m *Memo) run(p *pipeline, s Span) {
	if m == nil || !p.sharable() {
		p.run(s)
		return
	}
	if p.track.Kind == report.Audio {
		p.shown = 1 // sound has no frames, so this says only that the decoder has begun
	}
	given := premises{track: p.track, ticks: Span{(s.From + tick - 1) / tick, (s.To + tick - 1) / tick}, decoder: *p.decoder}
	copy(given.faults[:], p.faults)
	copy(given.exposures[:], p.exposures)
	hash := p.track.Key.With(given.ticks.From).With(given.ticks.To).With(int64(p.decoder.jitter))
	slot := &m.runs[hash%dice.Key(len(m.runs))]
	if known := slot.Load(); known != nil && known.premises == given {
		*p.decoder, p.counts = known.decoder, known.counts
		return
	}
	p.run(s)
	if !p.drewLuck {
		slot.Store(&sharedRun{given, *p.decoder, p.counts})
	}
}

// sharable reports whether premises can describe the next run. A decoder's first run begins at the viewer's own ms, and not at a tick.
func (p *pipeline) sharable() bool {
	for i := range p.exposures {
		if p.exposures[i].leg >= LastHop {
			return false
		}
	}
	return p.shown != 0 && len(p.viewer.Spells) == 0 && len(p.faults) <= len(premises{}.faults) && len(p.exposures) <= len(premises{}.exposures)
}

// luck is the key of all that befalls this viewer alone. A pipeline must read it in no other way.
func (p *pipeline) luck() dice.Key {
	p.drewLuck = true
	return p.viewer.Key
}
