package window

import (
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// holdings is the sets that a lane has of a page.
type holdings struct {
	// serials has those of all the kept sets, in order. Unless whole is set, kept has only the open ones.
	serials []uint64
	kept    []*summary.Set
	whole   bool
	// passing has the sets that are made for one question.
	passing []*summary.Set
}

// add takes those of some sets that have reports that end in a span.
func (h *holdings) add(sets []*summary.Set, ends clock.Span) {
	for _, s := range sets {
		switch {
		case !s.Ends.Overlaps(ends):
		case s.Serial() == 0:
			h.passing = append(h.passing, s)
		default:
			h.serials, h.kept = append(h.serials, s.Serial()), append(h.kept, s)
		}
	}
}

// readiness is whether a raster can answer.
type readiness uint8

const (
	ready readiness = iota
	// needsSets says that it must read some sessions from all of the page's sets.
	needsSets
	// spent says that it is of no more use: the sets are not those that it was made of, or name too much.
	spent
)

// catchUp adds all that the sets have come to say of the time before until.
func (x *raster) catchUp(r *roster.Roster, h *holdings, until int64) readiness {
	const aloneAMember = 8
	same := func(known source, serial uint64) bool { return known.serial == serial }
	if len(h.serials) < len(x.sets) || !slices.EqualFunc(x.sets, h.serials[:len(x.sets)], same) ||
		len(h.serials)-len(x.sets) > len(h.kept) || len(x.alone) > aloneAMember*mostMembers {
		return spent
	}
	x.admit(r)
	for _, s := range h.kept[len(h.kept)-(len(h.serials)-len(x.sets)):] {
		if !s.Open() {
			return spent
		}
		x.sets = append(x.sets, source{mapping: new(mapping), serial: s.Serial(), changes: -1})
	}
	sources := x.sets[len(x.sets)-len(h.kept):]
	for i, s := range h.kept {
		if !s.Open() {
			continue
		}
		fits := x.extend(sources[i].mapping, s)
		if !fits {
			return spent
		}
		x.noteChanges(&sources[i], s)
	}
	state := ready
	if harmless := uint8(pageLength - x.tick(until)); x.stalest > harmless {
		state = x.retell(r, h, harmless)
	}
	if len(x.onRelay) > 2*mostRelays {
		return spent
	}
	return state
}

// noteChanges notes whose stories may lack something of an open set's.
func (x *raster) noteChanges(known *source, s *summary.Set) {
	changes, seen, complete := s.ChangesSince(known.changes)
	known.changes = seen
	if !complete {
		eachInterval(s, x.span(), func(one *summary.Interval) { x.noteStale(one.Slot, one.From) })
		return
	}
	end := x.span().To
	for _, c := range changes {
		if c.From < end {
			x.noteStale(c.Slot, c.From)
		}
	}
}

// eachInterval visits those of a set's intervals that a probe of some time would read.
func eachInterval(s *summary.Set, span clock.Span, visit func(*summary.Interval)) {
	for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
		list.Near(span, func(one *summary.Interval) bool {
			visit(one)
			return true
		})
	}
}

func (x *raster) noteStale(slot uint32, from int64) {
	if int(slot) >= len(x.storyOf) {
		return
	}
	if int(slot) >= len(x.stale) {
		x.stale = lengthened(x.stale, len(x.storyOf))
	}
	ticks := uint8(pageLength - x.tick(max(from, x.from)))
	x.stale[slot], x.stalest = max(x.stale[slot], ticks), max(x.stalest, ticks)
}

// takeStale returns, in order, the slots whose stories lack more than so many ticks, and forgets that they do.
func (x *raster) takeStale(harmless uint8) (slots []uint32) {
	// In a page of the past, only the odd straggler's story lacks any.
	const together = 32
	var none [together]uint8
	stalest := uint8(0)
	for first := 0; first < len(x.stale); first += together {
		some := x.stale[first:min(first+together, len(x.stale))]
		if len(some) == together && [together]uint8(some) == none {
			continue
		}
		for i, ticks := range some {
			if ticks > harmless {
				slots, some[i] = append(slots, uint32(first+i)), 0
			} else {
				stalest = max(stalest, ticks)
			}
		}
	}
	x.stalest = stalest
	return slots
}

// retell tells again the stories that lack more than so many ticks.
func (x *raster) retell(r *roster.Roster, h *holdings, harmless uint8) readiness {
	var open []*summary.Set
	var mappings []*mapping
	for i, known := range x.sets[len(x.sets)-len(h.kept):] {
		if h.kept[i].Open() {
			open, mappings = append(open, h.kept[i]), append(mappings, known.mapping)
		}
	}
	defer x.weedIfWorthIt()
	changed := x.addNews(r, x.reader(open, mappings), x.takeStale(harmless))
	if len(changed) == 0 {
		return ready
	}
	if !h.whole {
		for _, slot := range changed {
			x.noteStale(slot, x.from)
		}
		return needsSets
	}
	mappings, fits := x.mappingsOf(h.kept)
	if !fits {
		return spent
	}
	in := x.reader(h.kept, mappings)
	defer in.release()
	for _, slot := range changed {
		for _, half := range in.loaders {
			half.load(slot, slot+1)
		}
		relay := in.tell(0)
		x.edit(slot, member{x.numberOf(&in.story, 0), relay}, r.Hash(slot))
	}
	return ready
}

// addNews adds what a reader's sets say of some sessions to their stories, and releases the reader. It returns those whose
// only view has got a second. Their stories have left out what did not matter until then, and must be told from all the sets.
func (x *raster) addNews(r *roster.Roster, in *pageReader, slots []uint32) (changed []uint32) {
	defer in.release()
	var known story
	var latest uint16
	hashes := r.Hashes()
	for _, slot := range slots {
		was := x.member(slot)
		x.read(was.story, &known)
		for half, d := range in.loaders {
			d.begin(slot, 1)
			known.put(d.batch, half, was.relay)
			d.loadInto(slot + 1)
		}
		relay := in.tell(0)
		if known.subscription != 0 && in.subscription == 0 {
			changed = append(changed, slot)
			continue
		}
		latest = x.numberOf(&in.story, latest)
		x.edit(slot, member{latest, relay}, hashes[slot])
	}
	return changed
}

func (x *raster) edit(slot uint32, is member, hash [2]uint64) {
	was := x.member(slot)
	if is == was {
		return
	}
	x.total(was, hash, -1)
	x.seat(slot, is, hash)
	x.latest[x.edits%mostEdits] = edit{slot, was, is, hash}
	x.edits++
}

// weedIfWorthIt drops the stories that nobody has any more, once they are a third of all. So those and a new one for each member fit in 16 bits.
func (x *raster) weedIfWorthIt() {
	if x.len() <= x.live+x.live/2+mostEdits {
		return
	}
	numbers := x.weed()
	for slot, old := range x.storyOf {
		x.storyOf[slot] = numbers[old]
	}
	// The latest edits name stories that are gone, so no count may be mended by them.
	x.edits += mostEdits + 1
}
