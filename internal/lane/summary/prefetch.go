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

// watchedPageBytes is a shape's page with its amounts.
const watchedPageBytes = 144
