package lane

import (
	"iter"
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/prefetch"
	"example.com/freezeframe/report"
)

// Saved is one saved report.
type Saved struct {
	Layout *report.Layout
	Row    []byte
	At     clock.Placement
	Late   bool
	Loose  bool // placed from its neighbours

	// plain says that no track has a sign. Windows then need only dur and hidden, and not the row.
	plain, hidden bool
	dur           uint16
}

// Decode decodes the row into row and returns it. Save has checked that it decodes.
func (s *Saved) Decode(row *report.Row) *report.Row {
	if err := row.Decode(s.Row, s.Layout.Columns); err != nil {
		panic("lane: a saved row does not decode: " + err.Error())
	}
	return row
}

// Stretch is the reports that a lane settled between two seals, whatever their times.
type Stretch struct {
	arena   arena
	newest  []position // by seat
	ends    clock.Span
	reports int
	serial  uint32 // tells it from the lane's other stretches

	seats   seating
	layouts []*report.Layout // that its entries name
	windows windows
}

func (s *Stretch) add(slot, seat uint32, layout *form, saved *Saved) {
	if layout.stretch != s.serial {
		layout.stretch, layout.number, s.layouts = s.serial, uint32(len(s.layouts)), append(s.layouts, layout.layout)
	}
	s.newest[seat] = s.arena.add(slot, layout.number, s.newest[seat], saved)
	s.reports++
	s.ends = s.ends.Cover(clock.Instant(saved.At.End))
}

// Ends covers the corrected ends of the stretch's reports. It is empty if there are none.
func (s *Stretch) Ends() clock.Span { return s.ends }

// Reports counts the stretch's reports.
func (s *Stretch) Reports() int { return s.reports }

// Slots is above every slot that has a report in the stretch.
func (s *Stretch) Slots() uint32 { return uint32(len(s.seats)) }

func (s *Stretch) newestOf(slot uint32) position {
	if slot < s.Slots() {
		if seat, seated := s.seats.of(slot); seated {
			return s.newest[seat]
		}
	}
	return nowhere
}

// Each visits one session's reports in the order in which they settled. Their rows never change.
func (s *Stretch) Each(slot uint32, visit func(*Saved)) {
	var chain []entry
	for at := s.newestOf(slot); at != nowhere; at = chain[len(chain)-1].previous() {
		chain = append(chain, s.arena.at(at))
	}
	if len(chain) == 0 {
		return
	}
	var saved Saved
	for _, e := range slices.Backward(chain) {
		e.read(&saved, s.layouts)
		visit(&saved)
	}
}

// gathered is how many sessions' entries are fetched together. Each entry says where the one
// before it is, so for one session alone the processor would wait for memory at every step.
const gathered = 16

// Sessions is Each for every session that has reports, by slot. It reuses the list that it yields.
func (s *Stretch) Sessions() iter.Seq2[uint32, []Saved] {
	return func(yield func(uint32, []Saved) bool) {
		var group []chain
		var series []Saved
		for next := uint32(0); next < s.Slots(); {
			group, next = s.gather(group[:0], next)
			for i := range group {
				c := &group[i]
				series = slices.Grow(series[:0], len(c.entries))[:len(c.entries)]
				for j, e := range c.entries {
					e.read(&series[len(series)-1-j], s.layouts)
				}
				if !yield(c.slot, series) {
					return
				}
			}
		}
	}
}

// chain is a session's entries, newest first, as far as they have been followed.
type chain struct {
	slot    uint32
	next    position
	entries []entry
}

// gather follows the chains of the next few sessions from a slot on, and returns the slot after them.
func (s *Stretch) gather(group []chain, slot uint32) ([]chain, uint32) {
	for group = slices.Grow(group, gathered); len(group) < gathered && slot < s.Slots(); slot++ {
		if newest := s.newestOf(slot); newest != nowhere {
			group = group[:len(group)+1]
			c := &group[len(group)-1]
			c.slot, c.next, c.entries = slot, newest, c.entries[:0]
		}
	}
	for more := true; more; {
		more = false
		for i := range group {
			if c := &group[i]; c.next != nowhere {
				e := s.arena.at(c.next)
				c.entries, c.next, more = append(c.entries, e), e.previous(), true
				if c.next != nowhere {
					prefetch.After(s.arena.at(c.next)[:0], usualEntryBytes).Fetch()
				}
			}
		}
	}
	return group, slot
}

// Frozen returns the stretch's reports as they are now, to read while the lane goes on.
func (s *Stretch) Frozen() *Stretch {
	return &Stretch{arena: s.arena, newest: slices.Clone(s.newest), seats: slices.Clone(s.seats), layouts: s.layouts, ends: s.ends, reports: s.reports}
}
