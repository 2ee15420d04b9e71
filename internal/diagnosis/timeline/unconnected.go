package timeline

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// Those who cannot connect are in no track's counts, and the windows do not tell them from a lobby. So a large room's search for faults
// gets its leads on them from a toll, which reads some of those who took in nothing.

const (
	// Attempts that begin within one attemptsMs on one relay are one lead, of whom namedOfAttempts are named.
	attemptsMs, namedOfAttempts = 30 * second, 3
	// mostAttempts bounds the leads, as each costs some tickets.
	mostAttempts = 32
	// firewalledPercent of a relay's people is more than firewalls keep out.
	firewalledPercent = 5
)

// Attempts is some sessions that had no connection to one relay, from about the same time on.
type Attempts struct {
	Relay    string
	Span     clock.Span
	Sessions int
	// People has the first few of those whose own reports were read.
	People []string
}

func (t *Toll) addAttempts(more Attempts) {
	at, known := slices.BinarySearchFunc(t.Unconnected, more, func(a, b Attempts) int {
		return cmp.Or(cmp.Compare(a.Span.From/attemptsMs, b.Span.From/attemptsMs), cmp.Compare(a.Relay, b.Relay))
	})
	if !known {
		t.Unconnected = slices.Insert(t.Unconnected, at, more)
		return
	}
	a := &t.Unconnected[at]
	a.Span, a.Sessions = a.Span.Cover(more.Span), a.Sessions+more.Sessions
	if len(more.People) > 0 {
		people := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.People, more.People))))
		a.People = people[:min(len(people), namedOfAttempts)]
	}
}

// noteAttempts notes those of a nomination's losses in which its session had no connection, or had yet to get a stream. They count as time watched, so that nobody loses more than that.
func (t *tollTaker) noteAttempts(a *attendee, n *nomination, losses []episode.Loss) {
	for _, l := range losses {
		for i := range a.visits {
			if v := &a.visits[i]; v.streams == 0 && !v.tried && (l.OfNoStream() || i == 0) && v.Intersect(l.Span).Length() > second {
				v.tried, a.watchedMs = true, a.watchedMs+t.spread(t.watchedMs, v.Widen(-summary.SeamMs, 0))
			}
		}
		if !t.Unlisted || !l.OfNoStream() {
			continue
		}
		one := Attempts{Relay: a.RelayAt(l.Span.From), Span: l.Span, Sessions: 1}
		if n.reading.of == n {
			one.People = []string{a.Participant}
		}
		t.toll.addAttempts(one)
	}
}

// UnconnectedLeads returns those of the answer to an UnlistedQuestion. Unless thorough, it passes over as many as firewalls keep out anyway.
func (c *Crowd) UnconnectedLeads(toll *Toll, thorough bool) (leads []*rules.Lead) {
	if len(toll.Unconnected) == 0 {
		return nil
	}
	onRelay, _ := c.reportsOnRelays()
	for _, a := range toll.Unconnected {
		a.Span = a.Span.Intersect(c.grid.Span)
		watching := 0
		if first, end := c.grid.touching(a.Span); first < end && onRelay[a.Relay] != nil {
			watching = slices.Max(onRelay[a.Relay][first:end]) / int(c.grid.Step/second)
		}
		standsOut := thorough || stat.Percent(a.Sessions, a.Sessions+watching) >= firewalledPercent
		if standsOut && a.Sessions >= episode.Several && len(a.People) > 0 && !a.Span.Empty() {
			leads = append(leads, &rules.Lead{Relay: a.Relay, Span: a.Span, Size: a.Sessions, People: a.People, Losses: []episode.Loss{{Span: a.Span}}})
		}
	}
	stat.SortByWeight(leads, func(l *rules.Lead) int64 { return int64(l.Size) })
	return leads[:min(len(leads), mostAttempts)]
}
