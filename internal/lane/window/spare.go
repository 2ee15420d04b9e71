package window

import "sync"

// spareLists reuses the memory of the answers that have been merged into others. Each lane of a keynote gives
// hundreds of outcomes for each probe, and fresh memory for those cost more than counting them.
type spareLists[T any] struct{ pool sync.Pool }

const worthReusing = 32

var (
	spareOutcomes spareLists[Outcome]
	spareTurnouts spareLists[Turnout]
)

// take returns an empty list with room for so many. What lies past its length is not zero.
func (s *spareLists[T]) take(room int) []T {
	const spare = 8 // for the few that a merge adds
	if room >= worthReusing {
		if list, _ := s.pool.Get().(*[]T); list != nil && cap(*list) >= room {
			return (*list)[:0]
		}
	}
	return make([]T, 0, room+min(room, spare))
}

func (s *spareLists[T]) put(list []T) {
	if cap(list) >= worthReusing {
		s.pool.Put(&list)
	}
}

// Release gives up the answer's memory. It must not be used again, but an answer that it was merged into may.
func (a *Answer) Release() {
	for i := range a.Probes {
		spareOutcomes.put(a.Probes[i].Outcomes)
		spareTurnouts.put(a.Probes[i].Turnouts)
	}
	a.Probes = nil
}
