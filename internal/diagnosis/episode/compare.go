package episode

import (
	"reflect"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// Compare puts the groups' probes to the room in one round, but for those that one of the earlier groups has had answered.
// In the same round it finds out who was hit in each of the samples that are likely to be needed.
func (q *Search) Compare(groups, earlier []*Group, likely []Subject) error {
	var query window.Query
	var asked []*Group
	for _, g := range groups {
		if i := slices.IndexFunc(earlier, g.isAnsweredBy); i >= 0 {
			g.Probe, g.Answer = earlier[i].Probe, earlier[i].Answer
		} else {
			query.Probes, asked = append(query.Probes, g.Probe), append(asked, g)
		}
	}
	if len(asked) == 0 {
		return nil
	}
	for _, s := range likely {
		// Witnesses may yet move a vague episode's time.
		if !s.Group.vague() {
			query.Moments = q.withMoment(query.Moments, q.sampleOf(s))
		}
	}
	answer, err := q.askMoments(&query)
	if err != nil {
		return err
	}
	for i, g := range asked {
		g.Answer = answer.Probes[i].Spelled()
	}
	return nil
}

// isAnsweredBy reports whether an earlier group asked the same, and listed no fewer witnesses.
func (h *Group) isAnsweredBy(earlier *Group) bool {
	asked := h.Probe
	asked.Witnesses = max(asked.Witnesses, earlier.Probe.Witnesses)
	return reflect.DeepEqual(&asked, &earlier.Probe)
}

// Rivals groups the episodes, and splits the groups into those that are judged, and the rest.
// An audience's may turn out to be no episode at all, so the viewer's own are chosen apart.
// With worstOnly, the viewer's own are judged only if they could be the worst, or part of it.
func (q *Search) Rivals(worstOnly bool) (heard, unheard []*Group) {
	span := q.Span
	groups := GroupsOf(q.Episodes, span)
	var own, audience []*Group
	for _, g := range groups {
		switch {
		case g.Episodes[0].Viewer == nil:
			audience = append(audience, g)
		case len(own) == 0:
			own = append(own, g)
		// A group may split between culprits, and so lose to a smaller one.
		case len(own) < mostProbes && (slices.ContainsFunc(own, g.overlaps) || 3*g.cost(span) >= own[0].cost(span)):
			own = append(own, g)
		default:
			unheard = append(unheard, g)
		}
	}
	// What may turn out to be a switch ranks below every sure loss, so the others are held against the costliest that cannot.
	sure := slices.IndexFunc(own, func(g *Group) bool { return !q.mayBeSwitch(g.Episodes[0]) })
	for i, g := range own {
		if !worstOnly || sure < 0 || i <= sure || g.contends(own[sure], groups, span) {
			heard = append(heard, g)
		} else {
			unheard = append(unheard, g)
		}
	}
	return append(heard, Foremost(audience, mostProbes)...), unheard
}

// Foremost returns the first n of an audience's groups. Lone viewers' own trouble does not crowd out what several lost.
func Foremost(groups []*Group, n int) []*Group {
	return firstOf(groups, n, func(g *Group) bool {
		return !slices.ContainsFunc(g.Episodes, func(s *Episode) bool { return !s.lone })
	})
}

// mayBeSwitch reports whether switching a track off, or leaving, could have left the episode's marks, with no report of the sender's to tell.
func (q *Search) mayBeSwitch(s *Episode) bool {
	speechCameBack := s.Speech && !s.Cut && s.Span.Length() >= LullMs/2
	return !s.Lossy && !speechCameBack && !q.Senders[s.From].ReportedOn(s.CoreSpan())
}

// joinsWithinMs is how far apart it can be from some other groups, and yet turn out to be one fault with them.
func (h *Group) joinsWithinMs(others []*Group) int64 {
	if h.vague() || slices.ContainsFunc(others, (*Group).vague) {
		return joinMs
	}
	return LullMs
}

func (h *Group) overlaps(other *Group) bool {
	return other.Episodes[0].Span.Overlaps(h.Episodes[0].Span)
}

// contends reports whether the group could join the costliest one in a fault, or join others and outweigh it.
func (h *Group) contends(costliest *Group, all []*Group, span clock.Span) bool {
	chain, time := []*Group{h}, h.Span()
	for grew := true; grew; {
		grew = false
		for _, g := range all {
			if reach := g.joinsWithinMs(chain); !slices.Contains(chain, g) && g.Span().Overlaps(time.Widen(reach, reach)) {
				chain, time, grew = append(chain, g), time.Cover(g.Span()), true
			}
		}
	}
	var most int64
	for _, g := range chain {
		most += g.cost(span)
	}
	return slices.Contains(chain, costliest) || most > costliest.leastWeight(span)
}

// leastWeight is what the group's worst fault cost, however its episodes are split between culprits.
// Whoever loses every sender at once has one fault that accounts for it all, even if a sender had another then.
func (h *Group) leastWeight(span clock.Span) int64 {
	switch lead := h.Episodes[0]; {
	case lead.Hint || lead.Doubtful || h.vague():
		return 0
	case len(lead.Intact) > 0:
		return lead.Cost(span)
	}
	return h.cost(span)
}
