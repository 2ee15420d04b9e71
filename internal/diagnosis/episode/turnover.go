package episode

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Throughout returns a group whose probe asks who had any trouble with the same streams, at any time in a span.
func (q *Search) Throughout(g *Group, span clock.Span) *Group {
	p := TurnoverProbe(g.Probe.Near, span, q.Reads)
	p.Streams, p.Skip, p.Named = slices.Clone(g.Probe.Streams), g.Probe.Skip, g.Probe.Named
	for i := range p.Streams {
		s := &p.Streams[i]
		s.Idle = q.idleTicks(s.Stream, &p, s.Lost)
	}
	return &Group{Episodes: g.Episodes, Probe: p}
}

// Turnover is how a room's viewers on one relay fared in a long probe.
type Turnover struct {
	// From is the sender by whom they are counted.
	From string
	// Hit had trouble at some time, and Spared had none.
	Hit, Spared int
	// AtOnce says that several, and most of those who were hit, were so at one time, as by a fault of their sender's. The counts then say nothing of turns.
	AtOnce bool
}

// TurnoverOn counts the viewers on a probe's relay, by a sender whom the probe names or, if none took in that one, by the sender whom most did.
// Of any other sender, a pause in speech can pass for a loss.
func TurnoverOn(relay, named string, answer *window.ProbeAnswer) (most Turnover) {
	bySender := map[string]Turnover{}
	for _, o := range answer.Outcomes {
		if o.Relay != relay {
			continue
		}
		t, fates := bySender[o.From], &o.Classes
		t.Hit += fates[window.Partly] + fates[window.Later] + fates[window.Already] + fates[window.Together]
		t.Spared += fates[window.Clean] + fates[window.Grazed]
		if bySender[o.From] = t; t.Hit+t.Spared > most.Hit+most.Spared {
			most, most.From = t, o.From
		}
	}
	if t := bySender[named]; t.Hit+t.Spared > 0 {
		most, most.From = t, named
	}
	together := int(slices.Max(answer.Near[:]))
	most.AtOnce = together >= Several && 3*together > 2*most.Hit
	return most
}

// TurnoverProbe asks who on a relay had any trouble in a span. That is moved back as far as it must be to lie in what may be read.
func TurnoverProbe(relay string, span, reads clock.Span) window.Probe {
	limits := reads.Widen(-window.Blur, -window.Reach)
	beyond := max(0, span.To-limits.To)
	span = span.Widen(beyond, -beyond).Intersect(limits)
	// A ruler with any margin has only whole ticks, so that a storm's tickets share it.
	p := window.Probe{Ruler: window.NewRuler(span, 0, 1, limits), Until: reads.To, Need: 1, Near: relay}
	p.Core = p.Ruler.Ticks(span)
	return p
}
