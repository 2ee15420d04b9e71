package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Throughout returns a group whose probe asks who had any trouble with the same streams, at any time in a span of up to ProbeMs.
// The span is moved back as far as it must be to lie in what may be read.
func (q *Search) Throughout(g *Group, span clock.Span) *Group {
	limits := q.Reads.Widen(-window.Blur, -window.Reach)
	beyond := max(0, span.To-limits.To)
	span = span.Widen(beyond, -beyond).Intersect(limits)
	p := window.Probe{
		Ruler: window.NewRuler(span, 0, 0, limits), Until: g.Probe.Until, Need: 1,
		Streams: slices.Clone(g.Probe.Streams), Near: g.Probe.Near, Skip: g.Probe.Skip, Named: g.Probe.Named,
	}
	p.Core = p.Ruler.Ticks(span)
	for i := range p.Streams {
		s := &p.Streams[i]
		s.Idle = q.idleTicks(s.Stream, &p, s.Lost)
	}
	return &Group{Episodes: g.Episodes, Probe: p}
}
