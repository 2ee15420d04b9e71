package window

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// holdings is the sets that a lane has of a page.
type holdings struct {
	// stored has the serials of the Sealed sets, in order. Sealed has those sets too, if whole is set.
	stored []uint64
	sealed []*summary.Set
	whole  bool
	open   []*summary.Set
}

// add takes those of some sets that have reports that end in a span.
func (h *holdings) add(sets []*summary.Set, ends clock.Span) {
	for _, s := range sets {
		switch {
		case !s.Ends.Overlaps(ends):
		case s.Sealed():
			h.stored, h.sealed = append(h.stored, s.Serial()), append(h.sealed, s)
		default:
			h.open = append(h.open, s)
		}
	}
}

func (h *holdings) all() []*summary.Set { return slices.Concat(h.sealed, h.open) }

// lasts reports whether any of the sets outlives a question.
func (h *holdings) lasts() bool {
	return len(h.stored) > 0 || slices.ContainsFunc(h.open, func(s *summary.Set) bool { return s.Serial() != 0 })
}

// source is what a raster knows of an open set.
type source struct {
	*mapping
	// seen is the places in its logs up to which the rows have all. The set then had so many reports, with these ends.
	seen    [lists]int
	reports int
	ends    clock.Span
	// A set that is Lasting is large, and must not be held after its seal. It is known by its serial, and any other by itself.
	serial    uint64
	revocable *summary.Set
}

// sourceOf is for a set of which the rows have all, or are about to.
func sourceOf(s mapped) source {
	known := source{mapping: s.mapping, reports: s.set.Reports(), ends: s.set.Ends, serial: s.set.Serial()}
	for list, log := range s.set.Logs() {
		known.seen[list] = log.Follow()
	}
	if !s.set.Lasting() {
		known.revocable = s.set
	}
	return known
}

func (known *source) is(s *summary.Set) bool {
	return known.revocable == s || known.revocable == nil && known.serial == s.Serial()
}

// became reports whether a block has taken the set's place, with no report that the rows lack.
func (known *source) became(block *summary.Set) bool {
	return known.revocable == nil && known.ends == block.Ends && known.reports == block.Reports()
}

// readiness is whether a raster can answer.
type readiness uint8

const (
	ready readiness = iota
	// needsSets says that it must read some sessions from all of the page's sets.
	needsSets
	// spent says that it is of no more use: the sets have taken back what it was made of, or name too much.
	spent
)

// catchUp makes the rows right for the time before until.
func (x *raster) catchUp(r *roster.Roster, h *holdings, until int64) readiness {
	const mostAlone, mostVacated = 1 << 17, 1 << 15
	// A row that is told again leaves its seats empty.
	outgrown := x.bitmap.vacated > mostVacated
	if outgrown || len(x.alone.all) > mostAlone || len(x.relays.list()) > 2*mostRelays {
		return spent
	}
	if !h.whole && !slices.Equal(x.stored, h.stored) {
		return needsSets
	}
	x.grow(r.Len())
	n := newsFor(x)
	state := x.gatherNews(n, h)
	if state == ready {
		n.tell()
		state = x.settle(h, x.ticksBefore(until))
	}
	// After a panic it may not be blank, so this is not deferred.
	n.release()
	return state
}

// gatherNews finds out how the sets differ from the rows, and follows them from here on.
func (x *raster) gatherNews(n *news, h *holdings) readiness {
	// The sources that are left have gone.
	var few [8]source
	left := append(few[:0], x.open...)
	var known [len(few)]source
	was := known[:0]
	for _, s := range h.open {
		var one source
		if at := slices.IndexFunc(left, func(known source) bool { return known.is(s) }); at >= 0 {
			one = left[at]
			left = slices.Delete(left, at, at+1)
		} else {
			one = source{mapping: new(mapping), seen: [lists]int{-1, -1}}
		}
		was = append(was, one)
		if set := n.addSet(mapped{s, one.mapping}); !x.extend(n.sets[set]) {
			return spent
		}
	}
	open := n.sets
	clear(x.open)
	x.open = x.open[:0]
	for i, s := range open {
		if was[i].revocable != nil && !x.noteWithdrawn(&was[i], open) {
			return spent
		}
		n.readOpen(i, was[i].seen)
		x.open = append(x.open, sourceOf(s))
	}
	for i := range left {
		if gone := &left[i]; gone.revocable != nil && !x.noteGone(gone, open) {
			return spent
		}
	}
	if slices.Equal(x.stored, h.stored) {
		return ready
	}
	return x.gatherBlocks(n, h, left)
}

// gatherBlocks is for when the Sealed sets have changed, and some open ones may have gone.
func (x *raster) gatherBlocks(n *news, h *holdings, gone []source) readiness {
	if slices.ContainsFunc(x.stored, func(serial uint64) bool { return !slices.Contains(h.stored, serial) }) {
		return spent // a block has expired, or has been rewritten
	}
	for _, block := range h.sealed {
		if slices.Contains(x.stored, block.Serial()) {
			continue
		}
		if at := slices.IndexFunc(gone, func(known source) bool { return known.became(block) }); at >= 0 {
			gone = slices.Delete(gone, at, at+1)
			continue
		}
		set := n.addSet(mapped{block, new(mapping)})
		if !x.extend(n.sets[set]) {
			return spent
		}
		for list := range lists {
			n.readAll(set, list)
		}
	}
	x.stored = h.stored
	return ready
}

// noteWithdrawn unsettles the rows that have something that a set has taken back. It reports whether its logs still tell.
func (x *raster) noteWithdrawn(known *source, open []mapped) (tells bool) {
	s := mapped{known.revocable, known.mapping}
	if s.set.Serial() != 0 {
		return true // whatever leaves a kept set stays in the lane as it is
	}
	for list, log := range s.set.Logs() {
		if !log.Has(known.seen[list]) {
			return false
		}
		for one := range log.From(known.seen[list], x.covers) {
			x.unsettleUnlessSaid(open, s, list, one)
		}
	}
	return true
}

// noteGone is noteWithdrawn for a set that the lane has dropped. Its reports may yet move, and it would not tell of that.
func (x *raster) noteGone(known *source, open []mapped) (tells bool) {
	s := mapped{known.revocable, known.mapping}
	if !x.extend(s) {
		return false
	}
	for list := range lists {
		s.list(list).Near(x.covers, func(one *summary.Interval) bool {
			x.unsettleUnlessSaid(open, s, list, one)
			return true
		})
	}
	return x.noteWithdrawn(known, open)
}

// unsettleUnlessSaid unsettles the row of one of a set's intervals, unless an open set still says as much. Nearly always one does.
func (x *raster) unsettleUnlessSaid(open []mapped, from mapped, list int, one *summary.Interval) {
	said := int(one.Slot) >= len(x.rows)
	for i := 0; i < len(open) && !said; i++ {
		open[i].list(list).OfSession(one.Slot, one.Span(), func(other *summary.Interval) {
			said = said || other.Holds(one) && x.sameSeries(list, from, one, open[i], other)
		})
	}
	if !said {
		x.unsettle(one)
	}
}

func (x *raster) sameSeries(list int, aSet mapped, a *summary.Interval, bSet mapped, b *summary.Interval) bool {
	if list == runs {
		return x.viewOf(aSet, a) == x.viewOf(bSet, b)
	}
	return aSet.trackOf(a) == bSet.trackOf(b)
}

func (x *raster) unsettle(from *summary.Interval) {
	tick := x.firstTickOf(from)
	if known, is := x.unsettled[from.Slot]; !is || tick < known {
		x.unsettled[from.Slot] = tick
	}
}

// settle tells the unsettled rows again from all the sets, if any is wrong on a tick before end.
func (x *raster) settle(h *holdings, end int) readiness {
	matters := false
	for _, tick := range x.unsettled {
		matters = matters || tick < end
	}
	switch {
	case !matters:
		return ready
	case !h.whole:
		return needsSets
	}
	all, fits := x.mapAll(h.all())
	if !fits {
		return spent
	}
	slots := slices.Sorted(maps.Keys(x.unsettled))
	for _, slot := range slots {
		x.kept.noteEdit(&x.table, slot, x.unsettled[slot], ticksFrom[0])
		x.clear(slot)
	}
	x.addSessions(slots, func(i int) uint32 { return slots[i] }, all, x.alone.note)
	x.unsettled = map[uint32]int{} // going through a cleared map costs as much as when it was fullest
	return ready
}
