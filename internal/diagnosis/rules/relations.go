package rules

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// relation is what a sender is to an episode. In a gallery, dozens of facts of each of 48 episodes ask that of all 48 senders.
type relation struct {
	from       string
	outcomes   *senderOutcomes
	concurrent *episode.Episode
	// resumed says that witnesses may have booked, as a freeze, the time for which this other sender had the camera off.
	// Of such a sender, the probe knows at most when the camera was off with the microphone.
	resumed bool
}

// relations remembers them in the order in which they were first needed.
type relations struct {
	list   []relation
	places map[string]int
	latest int
}

// relationTo needs no search for a fact that asks of one sender several times, or goes through them in the same order as the last.
func (f *facts) relationTo(from string) *relation {
	all := &f.relations
	for at := all.latest; at < min(all.latest+2, len(all.list)); at++ {
		if all.list[at].from == from {
			all.latest = at
			return &all.list[at]
		}
	}
	if all.places == nil {
		all.places, all.list = make(map[string]int, len(f.others)+1), make([]relation, 0, len(f.others)+1)
	}
	all.latest = remembered(all.places, from, func(from string) int {
		all.list = append(all.list, f.findRelationTo(from))
		return len(all.list) - 1
	})
	return &all.list[all.latest]
}

func (f *facts) findRelationTo(from string) relation {
	r, core := relation{from: from, outcomes: f.outcomes.bySender[from]}, f.CoreSpan()
	for _, e := range f.outcomes.episodesOf(from) {
		if f.shares(f, e) && e.Doubtful == f.Doubtful && 2*e.Span.Intersect(core).Length() >= core.Length() {
			r.concurrent = e
			break
		}
	}
	r.resumed = from != f.From && r.concurrent == nil &&
		!slices.ContainsFunc(f.group.Probe.Streams, func(p window.Probed) bool {
			return p.From == from && p.Kind != report.Audio && (p.Lost || from == f.search.Person)
		})
	return r
}

// concurrent returns the episode of another sender that was seen from the same place during this one, or nil.
func (f *facts) concurrent(from string) *episode.Episode { return f.relationTo(from).concurrent }
