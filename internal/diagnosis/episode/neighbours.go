package episode

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// SampledNeighbours is how many of a room's viewers a probe lists for Neighbours. They are the first by id, on any relay.
const SampledNeighbours = 48

// Neighbour is another viewer on a probe's relay.
type Neighbour struct {
	Tags report.Tags
	Hit  bool
}

// Neighbours returns those of a group's listed witnesses who were on its relay at a time. It takes a round, as a probe gives no tags.
func (q *Search) Neighbours(g *Group, at int64) (neighbours []Neighbour, _ error) {
	question := Question{Sampled: map[string][]string{}, Ends: clock.Instant(at).Widen(window.Blur, window.Blur)}
	hit := map[string]bool{}
	for _, w := range g.Answer.Witnesses {
		if w.Participant != q.Person {
			question.Sampled[w.Participant], hit[w.Session] = append(question.Sampled[w.Participant], w.Session), w.Affected
		}
	}
	question.People = slices.Sorted(maps.Keys(question.Sampled))
	accounts, err := q.fetchOthers(question)
	onRelay := func(r account.Placed) bool { return r.Relay == g.Probe.Near && question.Ends.Contains(r.At.End) }
	for i := range accounts {
		a := &accounts[i]
		if wasHit, listed := hit[a.Session.ID]; listed && slices.ContainsFunc(a.Reports, onRelay) {
			neighbours = append(neighbours, Neighbour{Tags: a.Session.Tags, Hit: wasHit})
		}
	}
	return neighbours, err
}
