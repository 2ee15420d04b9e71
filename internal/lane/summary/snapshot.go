package summary

import (
	"math"
	"slices"
	"sync"

	"example.com/freezeframe/internal/lane/clock"
)

// snapshotEvery is how many reports of each session must come between two snapshots of a set, which each cost as much as a scan.
const snapshotEvery = 2

// snapshotAfter probes go without one. That is more than a ticket has, so a lone ticket does not pay for what nobody shares.
const snapshotAfter = 12

// snapshots lets the tickets on a fault share their scans before it is sealed, which is when most of them come.
//
// A snapshot is an open set's intervals as they once were. It never changes, so scans of it can be cached as those of a
// stored set are. Nearly all that arrives afterwards is about later times, so it stands for all but a few sessions.
type snapshots struct {
	// taking is for readers. Add runs with none, so it needs no lock.
	taking sync.Mutex
	latest *snapshot
	wanted int
}

type snapshot struct {
	*Set
	reports int
	// changedFrom has, by slot, the earliest time of which a later report has told.
	changedFrom []int64
}

func (s *snapshots) noteChange(slot uint32, from int64) {
	if latest := s.latest; latest != nil {
		for int(slot) >= len(latest.changedFrom) {
			latest.changedFrom = append(latest.changedFrom, math.MaxInt64)
		}
		latest.changedFrom[slot] = min(latest.changedFrom[slot], from)
	}
}

// changedBefore lists the sessions of which the snapshot lacks something before a time.
func (s *snapshot) changedBefore(until int64) (slots []uint32) {
	for slot, from := range s.changedFrom {
		if from < until {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}

// SnapshotUntil returns a copy of an open set that is the same up to a time, but for at most so many sessions, and their slots.
// It returns nil if there is none, and it is too soon to take another.
func (s *Set) SnapshotUntil(until int64, most int) (*Set, []uint32) {
	all := &s.open.snapshots
	all.taking.Lock()
	defer all.taking.Unlock()
	if all.wanted++; all.wanted <= snapshotAfter {
		return nil, nil
	}
	if all.latest != nil {
		if changed := all.latest.changedBefore(until); len(changed) <= most {
			return all.latest.Set, changed
		}
		if s.open.arrivals.reports-all.latest.reports < snapshotEvery*len(s.Watching.Newest) {
			return nil, nil
		}
	}
	copied := &Set{Watching: Intervals{Buckets: s.Watching.bucketed()}, Marks: Intervals{Buckets: s.Marks.bucketed()}}
	copied.Relays, copied.Shapes = slices.Clip(s.Relays), slices.Clip(s.Shapes)
	copied.Freeze()
	all.latest = &snapshot{Set: copied, reports: s.open.arrivals.reports}
	return copied, nil
}

// SlotsNear lists the sessions of which a set tells during a span, and says whether they are at most so many.
func (s *Set) SlotsNear(span clock.Span, sessions, most int) (slots []uint32, few bool) {
	noted := make([]bool, sessions)
	note := func(s *Interval) (more bool) {
		if int(s.Slot) < len(noted) && !noted[s.Slot] {
			slots, noted[s.Slot] = append(slots, s.Slot), true
		}
		return len(slots) <= most
	}
	few = s.Watching.Near(span, note) && s.Marks.Near(span, note)
	return slots, few
}
