package summary

import "example.com/freezeframe/internal/lib/prefetch"

// FetchFor asks the processor for the memory that adding some sessions' reports will need, one step of the way for all of them at a time.
func (s *Set) FetchFor(slots []uint32, plans []*Plan) {
	newest := s.Watching.Newest
	for i, slot := range slots {
		prefetch.Of(plans[i]).Fetch()
		if int(slot) < len(newest) {
			prefetch.Of(&newest[slot]).Fetch()
		}
	}
	for i, slot := range slots {
		prefetch.Of(plans[i].watched[0]).Fetch()
		if int(slot) < len(newest) && newest[slot] != 0 {
			prefetch.Of(&s.Watching.All[newest[slot]-1]).Fetch()
		}
	}
	for _, p := range plans {
		if t := p.watched[0]; t != nil && t.newest != nil {
			prefetch.Front(t.newest, watchedPageBytes).Fetch()
		}
	}
	// A run of ten reports begins in the page before.
	for _, p := range plans {
		if t := p.watched[0]; t != nil && t.newest != nil && t.newest.older != nil {
			prefetch.Front(t.newest.older, watchedPageBytes).Fetch()
		}
	}
}

// FetchSessions asks for the memory that OfSession will need for some sessions, if the list is being built.
// It follows their chains side by side. For one alone, the processor would wait for memory at every step.
func (l *Intervals) FetchSessions(slots []uint32) {
	var few [64]uint32
	chains := few[:0]
	for _, slot := range slots {
		if int(slot) < len(l.Newest) && l.Newest[slot] != 0 {
			chains = append(chains, l.Newest[slot])
		}
	}
	for len(chains) > 0 {
		going := chains[:0]
		for _, at := range chains {
			prefetch.Of(&l.All[at-1]).Fetch()
			if previous := l.Previous[at-1]; previous != 0 {
				going = append(going, previous)
			}
		}
		chains = going
	}
}

// watchedPageBytes is a shape's page with its amounts.
const watchedPageBytes = 144
