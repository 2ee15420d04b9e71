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

// FetchSessions asks for the memory that OfSessionSince will need for some sessions, if the list is being built. Oldest is by slot, or nil.
// It follows their chains side by side. For one alone, the processor would wait for memory at every step.
func (l *Intervals) FetchSessions(slots, oldest []uint32) {
	type chain struct{ at, oldest uint32 }
	var few [64]chain
	chains := few[:0]
	for _, slot := range slots {
		if int(slot) >= len(l.Newest) {
			continue
		}
		one := chain{at: l.Newest[slot]}
		if oldest != nil {
			one.oldest = oldest[slot]
		}
		if one.at > one.oldest {
			chains = append(chains, one)
		}
	}
	for len(chains) > 0 {
		going := chains[:0]
		for _, one := range chains {
			prefetch.Of(&l.All[one.at-1]).Fetch()
			if one.at = l.Previous[one.at-1]; one.at > one.oldest {
				going = append(going, one)
			}
		}
		chains = going
	}
}

// watchedPageBytes is a shape's page with its amounts.
const watchedPageBytes = 144
