package shard

import (
	"maps"
	"slices"
	"sort"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// A room id in regular use gains lanes for ever. So its further lanes retire once they are past the retention and empty:
// the room stops listing them, and forgets their sessions' ids. Lane numbers are never given out again.

// All in ms.
const (
	// assignedStep is how exactly head.Assigned is kept.
	assignedStep = 1000
	// A Register is refused once assignmentLife has passed since its Assign. The home reckons with one for twice as long.
	assignmentLife = 30 * 60_000
)

// mostAssigned is the size from which head.Assigned drops the lanes that no Register can reach any more. No release before 4.0.0 had as many.
const mostAssigned = 256

// noteAssigned records that a session is on its way to a further lane, which must then not retire for being empty.
func (h *head) noteAssigned(number int, now int64) {
	last, listed := h.Assigned[number]
	if !listed && len(h.Assigned) >= mostAssigned {
		maps.DeleteFunc(h.Assigned, func(_ int, at int64) bool { return at < now-2*assignmentLife })
	}
	if h.Assigned == nil {
		h.Assigned = map[int]int64{}
	}
	if now >= last+assignedStep {
		h.Assigned[number] = now
	}
}

// joining lists, in order, the further lanes to which a session may be on its way.
func (h *head) joining(now int64) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.Assigned)), func(number int) bool { return h.Assigned[number] < now-2*assignmentLife })
}

func (h *head) hasRetired(number int) bool {
	return number <= h.Retired && !slices.Contains(h.Kept, number)
}

// retirable returns, in order, those of the lanes that were found empty which nobody has been sent to since a time. The last lane never retires.
func (h *head) retirable(c *command.Expire, before int64) (numbers []int) {
	may := func(number int) bool {
		return h.Overflow > 0 && !h.hasRetired(number) && number < h.laneAt(h.Overflow-1) && h.Assigned[number]+assignedStep < before
	}
	for number := h.Retired + 1; number <= c.Retire && may(number); number++ {
		numbers = append(numbers, number)
	}
	for _, number := range c.Empty {
		if may(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// retire runs under the lock of a home lane that is Keyed.
func (h *head) retire(numbers []int) {
	kept := slices.Clone(h.Kept) // answers and checkpoints share the old list
	for _, number := range numbers {
		for h.Retired < number {
			h.Retired++
			kept = append(kept, h.Retired)
		}
		delete(h.Assigned, number)
	}
	h.Kept = slices.DeleteFunc(kept, func(number int) bool { return slices.Contains(numbers, number) })
	h.Forgotten = sort.Search(h.Overflow, func(place int) bool { return h.laneAt(place) > h.Retired })
}
