package window

import (
	"slices"

	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// mostMembers is the largest lane that gets rasters, which is the largest that a cluster can have. mostRelays is the most that its room may name.
const mostMembers, mostRelays = 1 << 16, 1 << 13

// raster is a table of a whole page that follows its lane, and the counts that probes have made of it. A session's row is its slot.
//
// What the open sets log is added to the rows before each probe. Only waiting reports can be taken back, when they move.
type raster struct {
	table
	// apart has the senders whose tracks are not joined.
	apart senderSet
	// stored has the serials of the Sealed sets that the rows have, and open the other sets.
	stored []uint64
	open   []source
	alone  aloneList
	// unsettled has, by slot, the tick from which a row is wrong until it is told again from all the sets.
	unsettled map[uint32]int
	kept      keptCounts
}

// newRaster returns nil if the sets name too much. The holdings must be whole. Its counts may take keptBytes.
// The raster is of no use until fill has been called, which reads nothing that the lane may change.
func newRaster(p page, apart senderSet, relays *relayNames, r *roster.Roster, h *holdings, keptBytes int) (x *raster, fill func()) {
	x = &raster{apart: apart, stored: h.stored, kept: keptCounts{limit: keptBytes}}
	x.alone.known, x.unsettled = map[summary.Interval]struct{}{}, map[uint32]int{}
	x.reset(newLegend(relays), p)
	sets, fits := x.mapAll(h.all())
	if !fits {
		return nil, nil
	}
	for _, s := range sets[len(h.sealed):] {
		x.open = append(x.open, sourceOf(s))
	}
	x.grow(r.Len())
	for i := range sets {
		sets[i].set = sets[i].set.Excerpt(p.covers)
	}
	return x, func() { x.addAll(sets, x.alone.note, new(trackLimit)) }
}

// mapAll gives some sets new mappings, unless they name too much.
func (x *raster) mapAll(sets []*summary.Set) (all []mapped, fits bool) {
	for _, s := range sets {
		all = append(all, mapped{s, new(mapping)})
		if !x.extend(all[len(all)-1]) {
			return nil, false
		}
	}
	return all, true
}

// extend reports whether the legend still has so few tracks that no session can be over MaxWitnessTracks.
func (x *raster) extend(s mapped) (fits bool) {
	if len(s.set.Streams) > MaxWitnessTracks || len(s.set.Relays) > mostRelays {
		return false
	}
	x.legend.extend(s.mapping, s.set, nil)
	for _, name := range x.senders.list[len(x.joined):] {
		x.joined = append(x.joined, x.apart&senderSetOf(name) == 0)
	}
	x.grow(len(x.rows))
	return len(x.tracks) <= MaxWitnessTracks
}

// ask answers a probe if the raster is ready, and has joined no tracks that the probe tells apart.
func (x *raster) ask(a *asking, h *holdings) (state readiness, apart senderSet) {
	p := a.probe
	state = x.catchUp(a.roster, h, p.Ruler.Span.To)
	if state != ready {
		return state, 0
	}
	if a.moment != nil {
		a.candidates = x.mayBeOn(a.moment)
		return ready, 0
	}
	// This may add to the legend, and so comes before the judge.
	var all []mapped
	if h.whole {
		var fits bool
		if all, fits = x.mapAll(h.all()); !fits {
			return spent, 0
		}
	}
	j := newJudge(p, x.legend)
	defer j.release()
	lacksColumns := false
	for sender, alike := range j.treatsAlike() {
		if x.joined[sender] && !alike {
			apart |= senderSetOf(x.senders.list[sender])
		}
		lacksColumns = lacksColumns || j.lacksColumn(&x.table, uint32(sender))
	}
	switch {
	case apart != 0:
		return ready, apart
	case lacksColumns && !h.whole:
		return needsSets, 0
	case lacksColumns:
		// What an unsettled row lacks must not reach it but by an edit.
		if state = x.catchUp(a.roster, h, x.covers.To); state != ready {
			return state, 0
		}
		x.addColumns(j, all)
	}
	return x.answer(a, j, all), 0
}

// answer takes two steps. It counts every row in a way that does not depend on who asks, or finds that count among those
// that it keeps. Then it counts out the few sessions that are special to this probe, and counts them in again as they are to it.
// The sets are nil unless the holdings are whole.
func (x *raster) answer(a *asking, j *judge, sets []mapped) readiness {
	r, cuts := a.roster, x.alone.cutsFor(a.probe)
	all, own := x.kept.countFor(j, &x.table, r), a.probe.ownSessions(r)
	if len(own.slots)+len(cuts) == 0 {
		j.answer(a.answer, r, all.partial)
		all.listWitnesses(a, nil)
		return ready
	}
	if slots := all.uncounted(cuts); len(slots) > 0 {
		if sets == nil {
			return needsSets
		}
		x.recount(all, j, slots, cuts, sets)
		x.kept.charge(all)
	}
	amended, statuses := all.amendment(), map[uint32]status{}
	amend := func(slot uint32, was, is *outcome) {
		amended.add(j, j.recall(was), slot, r.Hash(slot), -1)
		if found := own.count(amended, j, j.recall(is), slot, r.Hash(slot)); max(found, leftOut) != max(was.status, leftOut) {
			statuses[slot] = found
		}
	}
	for _, c := range cuts {
		amend(c.slot, &all.recounts[c.slot].was, &all.recounts[c.slot].is)
	}
	for _, slot := range own.slots {
		if _, isCut := findCut(cuts, slot); !isCut {
			o := j.outcomeOf(&x.table, slot)
			amend(slot, &o, &o)
		}
	}
	j.answer(a.answer, r, all.partial, amended)
	own.addTo(a.answer, x.legend)
	all.listWitnesses(a, statuses)
	return ready
}

// mayBeOn returns at least the slots of those who were on a moment's relay.
func (x *raster) mayBeOn(m *Moment) (slots []uint32) {
	relay, known := x.relays.find(m.Relay)
	if !known {
		return nil
	}
	instant := x.ticks(m.At, m.At+1)
	wasThere := func(s stint) bool { return s.relay == relay && s.ticks.within(instant) != pageTicks{} }
	for i := range x.tangles {
		if whole := &x.tangles[i]; whole.loose && slices.ContainsFunc(whole.stints, wasThere) {
			slots = append(slots, whole.row)
		}
	}
	return x.bitmap.appendOn(slots, relay, instant.first())
}

func (x *raster) bytes() int {
	const fixed, alone, unsettled, shape = 1024, 64, 32, 8
	n := fixed + x.legend.bytes() + x.table.bytes() + x.kept.allBytes() + unsettled*len(x.unsettled) + alone*cap(x.alone.all)
	for _, known := range x.open {
		n += shape * (cap(known.views) + cap(known.tracks))
	}
	return n
}
