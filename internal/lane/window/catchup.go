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
	// passing has the sets that may take back what they say.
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

func (h *holdings) all() []*summary.Set { return slices.Concat(h.kept, h.passing) }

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
	var open []mapped
	sources := x.sets[len(x.sets)-len(h.kept):]
	for i, s := range h.kept {
		if !s.Open() {
			continue
		}
		open = append(open, mapped{s, sources[i].mapping})
		if !x.extend(open[len(open)-1]) {
			return spent
		}
		x.noteChanges(&sources[i], s)
	}
	x.notePassing(h.passing)
	state := ready
	if harmless := uint8(pageLength - x.ticksBefore(until)); x.stalest > harmless {
		state = x.refresh(h, open, harmless)
	}
	if len(x.relays.list()) > 2*mostRelays {
		return spent
	}
	return state
}

// noteChanges notes whose rows may lack something of an open set's.
func (x *raster) noteChanges(known *source, s *summary.Set) {
	changes, seen, complete := s.ChangesSince(known.changes)
	known.changes = seen
	if !complete {
		for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
			list.Near(x.covers, func(one *summary.Interval) bool {
				x.noteStale(one.Slot, one.From)
				return true
			})
		}
		return
	}
	for _, c := range changes {
		if c.From < x.covers.To {
			x.noteStale(c.Slot, c.From)
		}
	}
}

// passingInterval is an interval of a set that is not kept.
type passingInterval struct {
	list *summary.Intervals
	summary.Interval
}

func (x *raster) appendPassing(all []passingInterval, passing []*summary.Set) []passingInterval {
	for _, s := range passing {
		for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
			list.Near(x.covers, func(one *summary.Interval) bool {
				all = append(all, passingInterval{list, *one})
				return true
			})
		}
	}
	return all
}

// notePassing notes the sessions of whom the passing sets no longer say just what they did. Those sets are small, and keep no log.
func (x *raster) notePassing(passing []*summary.Set) {
	was, is := x.passing, x.appendPassing(x.sparePassing[:0], passing)
	x.passing, x.sparePassing = is, was
	// A set keeps its intervals in order, and adds at the end. So a walk along both lists matches nearly all that have stayed.
	matched := 0
	for i := range was {
		if matched < len(is) && is[matched] == was[i] {
			matched++
		} else {
			x.unsettle(was[i].Slot, was[i].From)
		}
	}
	for i := range is[matched:] {
		x.unsettle(is[matched+i].Slot, is[matched+i].From)
	}
}

func (x *raster) unsettle(slot uint32, from int64) {
	if int(slot) < len(x.stale) {
		x.noteStale(slot, from)
		x.unsettled.set(slot, true)
	}
}

func (x *raster) noteStale(slot uint32, from int64) {
	if int(slot) < len(x.stale) {
		ticks := uint8(pageLength - x.tick(max(from, x.covers.From)))
		x.stale[slot], x.stalest = max(x.stale[slot], ticks), max(x.stalest, ticks)
	}
}

// staleRows returns, in order, the slots whose rows may be wrong on more than so many ticks. Stalest is then that of the others.
func (x *raster) staleRows(harmless uint8) (slots []uint32) {
	// In a page of the past, only the odd straggler's row is stale.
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
				slots = append(slots, uint32(first+i))
			} else {
				stalest = max(stalest, ticks)
			}
		}
	}
	x.stalest = stalest
	return slots
}

// refresh mends the rows that may be wrong on more than so many ticks. Most need only what the open sets have added.
func (x *raster) refresh(h *holdings, open []mapped, harmless uint8) readiness {
	var all []mapped
	state := ready
	for _, slot := range x.staleRows(harmless) {
		tick := pageLength - int(x.stale[slot])
		news := clock.Span{From: x.time(tick), To: x.covers.To}
		switch retold := x.unsettled.has(slot) || x.getsSecondView(slot, open, news); {
		case !retold:
			x.kept.noteEdit(&x.table, slot, tick)
			x.addSession(slot, slot, open, news, x.noteAlone)
		case !h.whole:
			x.stalest, state = max(x.stalest, x.stale[slot]), needsSets
			continue
		default:
			if all == nil {
				var fits bool
				if all, fits = x.mapAll(h.all()); !fits {
					return spent
				}
			}
			x.kept.noteEdit(&x.table, slot, tick)
			x.clear(slot)
			x.addSession(slot, slot, all, x.covers, x.noteAlone)
		}
		x.stale[slot] = 0
		x.unsettled.set(slot, false)
	}
	return state
}

// getsSecondView reports whether the news would give a session a second view. Its joined trails would then have to be taken apart.
func (x *raster) getsSecondView(slot uint32, open []mapped, news clock.Span) (gets bool) {
	only := x.views[slot]
	if only.subscription == 0 || only == severalViews {
		return false
	}
	for _, s := range open {
		s.set.Watching.OfSession(slot, news, func(run *summary.Interval) { gets = gets || x.viewOf(s, run) != only })
	}
	return gets
}
