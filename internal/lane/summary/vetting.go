package summary

import (
	"cmp"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Vetting knows which of a lane's sessions may be Overlapping or Flooding in any grid that reads within a span. As a rule none
// may, and a grid then needs no look at any session.
//
// It goes through the stored sets once, and keeps each session's depth and lines after them. The open sets' are added to
// a copy of those, for each session that they have heard of since it last looked. A session that was once in doubt stays so.
type Vetting struct {
	span   clock.Span
	stored []vetted // by slot
	// seen has, by its number, how many of each open set's logged runs have been looked at.
	seen map[uint64]int
	// doubtful has, in order, the slots that may be Overlapping.
	doubtful []uint32
	flooded  bool
	// last has a bit for each session whose newest interval in the newest kept set is also the last to begin. Its end then does not matter.
	last []uint64
	runs []Interval
}

type vetted struct {
	depth
	lines int32
}

// VettingNeed returns what NewVetting needs.
func VettingNeed(span clock.Span) *Need {
	n := &Need{watchingOnly: true}
	n.Add(span, span)
	return n
}

// NewVetting goes through those of some sets that are not Open.
func NewVetting(span clock.Span, sets []*Set, sessions int) *Vetting {
	v := &Vetting{span: span, stored: make([]vetted, sessions), seen: map[uint64]int{}}
	for _, s := range sets {
		if s.Open() {
			continue
		}
		s.Watching.Near(span, func(run *Interval) bool {
			if int(run.Slot) < sessions {
				v.addLines(&v.stored[run.Slot], s, run)
				v.deepen(&v.stored[run.Slot], run)
			}
			return true
		})
	}
	return v
}

func (v *Vetting) addLines(session *vetted, s *Set, run *Interval) {
	// Each look at a session goes through all its open intervals, so one that has very many counts as a flood.
	const leastLines = 16
	session.lines += int32(max(leastLines, len(s.Shapes[run.ID].Streams)))
	v.flooded = v.flooded || session.lines > mostLines
}

func (v *Vetting) deepen(session *vetted, run *Interval) {
	third := session.add(run.From-v.span.From, run.to()-v.span.From)
	if !third {
		return
	}
	if at, known := slices.BinarySearch(v.doubtful, run.Slot); !known {
		v.doubtful = slices.Insert(v.doubtful, at, run.Slot)
	}
}

// Doubtful takes all the lane's open sets that have reports that end in the span. It returns, in order, the slots that may be
// Overlapping, and whether any may be Flooding a grid that has no Crowding.
func (v *Vetting) Doubtful(open []*Set) (slots []uint32, flooded bool) {
	var newest *Set
	for _, s := range open {
		if s.Serial() != 0 {
			newest = s
		}
	}
	for _, s := range open {
		if seen, logged := v.follow(s); logged {
			for run := range s.open.runs.From(seen, clock.Always) {
				isLast := int(run.Slot/64) < len(v.last) && v.last[run.Slot/64]>>(run.Slot%64)&1 != 0
				if harmless := s == newest && run.Traits&prolonging != 0 && isLast; !harmless {
					v.vet(run.Slot, open, newest)
				}
			}
			continue
		}
		for slot, at := range s.Watching.Newest {
			if at != 0 {
				v.vet(uint32(slot), open, newest)
			}
		}
	}
	maps.DeleteFunc(v.seen, func(number uint64, _ int) bool {
		return !slices.ContainsFunc(open, func(s *Set) bool { return s.open.number == number })
	})
	return slices.Clone(v.doubtful), v.flooded
}

// follow returns how many of a set's logged runs had been looked at, and whether its log has all the others.
func (v *Vetting) follow(s *Set) (seen int, logged bool) {
	seen, known := v.seen[s.open.number]
	v.seen[s.open.number] = s.open.runs.Follow()
	return seen, known && s.open.runs.Has(seen)
}

func (v *Vetting) vet(slot uint32, open []*Set, newest *Set) {
	if v.flooded {
		return
	}
	var session vetted
	if int(slot) < len(v.stored) {
		session = v.stored[slot]
	}
	v.runs = v.runs[:0]
	for _, s := range open {
		s.Watching.OfSession(slot, v.span, func(run *Interval) {
			v.addLines(&session, s, run)
			v.runs = append(v.runs, *run)
		})
	}
	if len(v.runs) > 1 {
		slices.SortFunc(v.runs, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	}
	for i := range v.runs {
		v.deepen(&session, &v.runs[i])
	}
	v.last = append(v.last, make([]uint64, max(0, int(slot/64)+1-len(v.last)))...)
	v.last[slot/64] &^= 1 << (slot % 64)
	if newest != nil && v.beginsLast(&newest.Watching, slot) {
		v.last[slot/64] |= 1 << (slot % 64)
	}
}

// beginsLast reports whether a session's newest interval in a list begins after the span, or is the last of the runs and alone in that.
func (v *Vetting) beginsLast(l *Intervals, slot uint32) bool {
	if int(slot) >= len(l.Newest) || l.Newest[slot] == 0 {
		return false
	}
	run, n := &l.All[l.Newest[slot]-1], len(v.runs)
	return run.From >= v.span.To || n > 0 && v.runs[n-1] == *run && (n == 1 || v.runs[n-2].From < run.From)
}

// Bytes estimates its memory.
func (v *Vetting) Bytes() int {
	const fixed, session, slot, run = 512, 12, 4, 24
	return fixed + session*cap(v.stored) + slot*cap(v.doubtful) + run*cap(v.runs)
}
