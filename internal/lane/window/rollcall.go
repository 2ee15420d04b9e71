package window

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// In the outcomes of a RollCall, these are the only classes.
const (
	// Heard sessions have reported on the instant.
	Heard = Clean
	// Unheard sessions have reported on some of the span, but not on the instant.
	Unheard = Partly
)

// RollCall returns a probe that judges nobody. It counts those who took in each of some senders at some time in a span, by whether
// they have reported on its last instant. It reads only the reports that end in reads, and so may shorten the span.
func RollCall(senders []string, span, reads clock.Span) Probe {
	// Most probes of the present have such ticks, and so share their rasters with this one.
	const finest = 8
	p := Probe{Ruler: newRuler(finest, span, 0, 1, reads.Widen(-Blur, -Reach)), Until: reads.To}
	p.Core = p.Ruler.Ticks(span)
	p.Roll = p.Core &^ (p.Core >> 1)
	for _, from := range slices.Compact(slices.Sorted(slices.Values(senders))) {
		p.Streams = append(p.Streams, Probed{Stream: Stream{From: from}, Lost: true})
	}
	return p
}

// callRoll is judge for a RollCall.
func (j *judge) callRoll(a *attendance, found *fared) {
	v := vote(1 << Heard)
	if a.reported&j.Roll == 0 {
		v = 1 << Unheard
	}
	j.casts = j.casts[:0]
	for i := range a.selectors {
		if ch := &a.selectors[i]; ch.probed {
			j.casts = append(j.casts, castOf(ch.sender, v))
		}
	}
	*found = fared{relay: a.relay, standing: standing{status: leftOut}}
}
