package window

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// holdings is the sets that a lane has of a page.
type holdings struct {
	// serials has those of all the kept sets, in order. Unless whole is set, kept has only those that are not Sealed.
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
	// spent says that it is of no more use: the sets have taken back what it was made of, or name too much.
	spent
)

// catchUp adds all that the sets have come to say of the time before until.
func (x *raster) catchUp(r *roster.Roster, h *holdings, until int64) readiness {
	const mostAlone = 1 << 17
	if len(x.alone) > mostAlone || len(x.relays.list()) > 2*mostRelays {
		return spent
	}
	x.admit(r)
	if !slices.EqualFunc(x.sets, h.serials, func(known source, serial uint64) bool { return known.serial == serial }) {
		if state := x.exchangeSets(h); state != ready {
			return state
		}
	}
	var few [4]mapped
	news := append(few[:0], x.sealed...)
	// Unless the holdings are whole, they have only the last of the sources.
	sources := x.sets[len(x.sets)-len(h.kept):]
	for i, s := range h.kept {
		if s.Sealed() {
			continue
		}
		open := mapped{s, sources[i].mapping}
		if !x.extend(open) {
			return spent
		}
		sources[i].changes, news = x.noteChanges(open, sources[i].changes), append(news, open)
	}
	x.notePassing(h.passing)
	if harmless := uint8(pageLength - x.ticksBefore(until)); x.stalest > harmless {
		return x.refresh(h, news, harmless)
	}
	return ready
}

// exchangeSets has the raster follow other sets than before, as after a seal. It keeps its rows and counts where the lane still says all that it did.
func (x *raster) exchangeSets(h *holdings) readiness {
	if !h.whole {
		return needsSets
	}
	before := x.sets
	for _, known := range before {
		switch {
		case slices.Contains(h.serials, known.serial):
		case known.mapping == nil:
			return spent // a block has expired, or has been rewritten
		case known.revocable == nil: // a block has taken its place
		case known.revocable.Serial() == 0:
			return spent // reports have moved
		default:
			// Its reports may yet move, and nothing would then tell of that.
			x.each(known.revocable, func(_ *summary.Intervals, one *summary.Interval) { x.unsettle(one.Slot, one.From) })
		}
	}
	x.sets = nil
	for _, s := range h.kept {
		if i := slices.IndexFunc(before, func(known source) bool { return known.serial == s.Serial() }); i >= 0 {
			x.sets = append(x.sets, before[i])
			continue
		}
		fresh := mapped{s, new(mapping)}
		if !x.extend(fresh) {
			return spent
		}
		x.noteMissing(fresh)
		x.follow(fresh)
		// Later holdings may not be whole, and would then lack the block from which the stale rows must be mended.
		if s.Sealed() && x.stalest > 0 {
			x.sealed = append(x.sealed, fresh)
		}
	}
	return ready
}

// each visits a set's runs and marks on the page.
func (x *raster) each(s *summary.Set, visit func(*summary.Intervals, *summary.Interval)) {
	for _, list := range [...]*summary.Intervals{&s.Watching, &s.Marks} {
		list.Near(x.covers, func(one *summary.Interval) bool {
			if int(one.Slot) < len(x.views) {
				visit(list, one)
			}
			return true
		})
	}
}

// noteMissing notes the rows that lack something of a set's.
func (x *raster) noteMissing(s mapped) {
	x.eachMissing(s, func(slot uint32, tick int) { x.noteStale(slot, x.time(tick), 0) })
}

// noteChanges notes the rows that may lack something that an open set has added since so many changes, and returns how many there are now.
func (x *raster) noteChanges(s mapped, seen int) (nowSeen int) {
	changes, nowSeen, complete := s.set.ChangesSince(seen)
	if !complete {
		x.noteMissing(s)
	}
	for _, c := range changes {
		if c.From < x.covers.To {
			x.noteStale(c.Slot, c.From, c.OldestMark)
		}
	}
	return nowSeen
}

// passingInterval is an interval of a set that is not kept.
type passingInterval struct {
	list *summary.Intervals
	summary.Interval
}

func (x *raster) appendPassing(all []passingInterval, passing []*summary.Set) []passingInterval {
	for _, s := range passing {
		x.each(s, func(list *summary.Intervals, one *summary.Interval) { all = append(all, passingInterval{list, *one}) })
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
	x.noteStale(slot, from, 0)
	x.unsettled.set(slot, true)
}

func (x *raster) noteStale(slot uint32, from int64, oldestMark uint32) {
	if int(slot) < len(x.stale) {
		if x.stale[slot] == 0 || oldestMark < x.oldestMarks[slot] {
			x.oldestMarks[slot] = oldestMark
		}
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

// refresh mends the rows that may be wrong on more than so many ticks. Most need only the sets that have news.
func (x *raster) refresh(h *holdings, sets []mapped, harmless uint8) readiness {
	var all []mapped
	state := ready
	slots := x.staleRows(harmless)
	var edits [pageLength / logTicks]int
	for _, slot := range slots {
		edits[(pageLength-int(x.stale[slot]))/logTicks]++
	}
	x.kept.expect(&edits)
	for i, slot := range slots {
		const together = 32
		if i%together == 0 {
			for _, s := range sets {
				s.set.Watching.FetchSessions(slots[i:min(i+together, len(slots))], nil)
				s.set.Marks.FetchSessions(slots[i:min(i+together, len(slots))], x.oldestMarks)
			}
		}
		tick := pageLength - int(x.stale[slot])
		news := clock.Span{From: x.time(tick), To: x.covers.To}
		switch retold := x.unsettled.has(slot) || x.getsSecondView(slot, sets, news); {
		case !retold:
			x.kept.noteEdit(&x.table, slot, tick)
			x.addSession(slot, slot, sets, news, x.oldestMarks[slot], x.noteAlone)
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
			x.addSession(slot, slot, all, x.covers, 0, x.noteAlone)
		}
		x.stale[slot] = 0
		x.unsettled.set(slot, false)
	}
	if x.stalest == 0 {
		x.sealed = nil
	}
	return state
}

// getsSecondView reports whether the news would give a session a second view. Its trails would then have to be taken out of the columns.
func (x *raster) getsSecondView(slot uint32, sets []mapped, news clock.Span) (gets bool) {
	only := x.views[slot]
	if only == severalViews {
		return false
	}
	for _, s := range sets {
		s.set.Watching.OfSession(slot, news, func(run *summary.Interval) {
			only = cmp.Or(only, x.viewOf(s, run))
			gets = gets || x.viewOf(s, run) != only
		})
	}
	return gets
}
