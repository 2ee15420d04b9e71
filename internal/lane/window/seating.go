package window

import "slices"

const (
	// A subscription gets banks once so many seats would have it. Fewer are quicker to judge alone, and would waste the memory.
	leastSeats = 12
	// These bound that memory, whatever clients invent: the tracks of one subscription and of all, and the views of a row.
	mostSeatedTracks, mostTracksOnBitmap, mostSeatedViews = 128, 2048, 4
)

// newcomer is a row's view that has no seat yet.
type newcomer struct {
	stint
	row   uint32
	group group
}

// seatRows gives seats to the views that rows have got, or else makes those rows loose. Seats that are given together are in order of relay.
func (t *table) seatRows() {
	if len(t.unseated) == 0 {
		return
	}
	all := t.newcomers()
	t.bitmap.wanted = lengthened(t.bitmap.wanted, len(t.subscriptions))
	for i := range all {
		t.want(all[i].subscription)
	}
	for i := range all {
		if one := &all[i]; t.bitmap.wanted[one.subscription] < leastSeats {
			t.loosen(one.row)
		}
	}
	pen := runPen{bitmap: &t.bitmap}
	for _, i := range seatingOrder(all, len(t.relays.list()), 2*len(t.subscriptions)) {
		one, r := &all[i], &t.rows[all[i].row]
		if r.tangle != 0 && t.tangleOf(one.row).loose {
			continue
		}
		seat := viewSeat{one.view, t.bitmap.addSeat(one.row, one.group, one.relay)}
		if pen.draw(seat.number, &one.ticks); r.tangle == 0 {
			r.seat = seat.number + 1
			continue
		}
		whole := t.tangleOf(one.row)
		whole.seats[len(whole.seated())] = seat
		for i := range whole.trails {
			t.drawTrail(seat, &whole.trails[i])
		}
	}
	pen.lift()
}

// newcomers empties the list of unseated rows.
func (t *table) newcomers() []newcomer {
	all, listed := make([]newcomer, 0, len(t.unseated)), rowSet(nil).forRows(len(t.rows))
	for _, number := range t.unseated {
		if listed.has(number) {
			continue
		}
		listed.set(number, true)
		if r := &t.rows[number]; r.tangle == 0 {
			all = append(all, newcomer{stint{r.view, r.reported}, number, group(2 * r.subscription)})
			continue
		}
		whole := t.tangleOf(number)
		if len(whole.tidied().stints) > mostSeatedViews {
			t.loosen(number)
			continue
		}
		for _, one := range whole.stints {
			if !slices.ContainsFunc(whole.seated(), func(s viewSeat) bool { return s.view == one.view }) {
				all = append(all, newcomer{one, number, group(2*one.subscription + 1)})
			}
		}
	}
	t.unseated = t.unseated[:0]
	return all
}

// want counts a seat that is asked for, up to leastSeats. A subscription that gets no banks never reaches that.
// Those who send get none, as an answer lists them.
func (t *table) want(subscription uint32) {
	s, taken := &t.bitmap, &t.subscriptions[subscription]
	fits := len(taken.tracks) <= min(mostSeatedTracks, mostTracksOnBitmap-s.tracks)
	if wanted := &s.wanted[subscription]; *wanted < leastSeats && fits && !taken.sends && !t.seatless {
		if *wanted++; *wanted == leastSeats {
			s.tracks += len(taken.tracks)
		}
	}
}

func (t *table) loosen(row uint32) {
	whole := t.tangleOf(row)
	t.vacate(whole)
	whole.loose = true
}

// seatingOrder returns the newcomers' indexes by group, and then by relay.
func seatingOrder(all []newcomer, relays, groups int) []uint32 {
	order, byRelay := make([]uint32, len(all)), make([]uint32, len(all))
	for i := range order {
		order[i] = uint32(i)
	}
	if len(all) > bankSeats {
		sortByKey(byRelay, order, relays, func(i uint32) uint32 { return all[i].relay })
		sortByKey(order, byRelay, groups, func(i uint32) uint32 { return uint32(all[i].group) })
	}
	return order
}

// sortByKey is a stable sort, into a list of the same length, by a key that is less than keys.
func sortByKey(sorted, list []uint32, keys int, keyOf func(uint32) uint32) {
	next := make([]int32, keys+1)
	for _, one := range list {
		next[keyOf(one)+1]++
	}
	for key := range keys {
		next[key+1] += next[key]
	}
	for _, one := range list {
		at := &next[keyOf(one)]
		sorted[*at] = one
		*at++
	}
}

// runPen is drawRun for many seats of one bank after another. It notes only the ticks on which a run begins or ends, and carries them forward once for the bank.
type runPen struct {
	bitmap *bitmap
	bank   int
	down   bool
	edges  [pageLength]seatSet
}

func (p *runPen) draw(seat uint32, ticks *pageTicks) {
	if bank := int(seat / bankSeats); bank != p.bank {
		p.lift()
		p.bank = bank
	}
	p.down = true
	for half, rest := range ticks.edges() {
		for ; rest != 0; rest &= rest - 1 {
			p.edges[(half*rulerTicks+rest.First())%pageLength] ^= 1 << (seat % bankSeats)
		}
	}
}

func (p *runPen) lift() {
	if !p.down {
		return
	}
	var seats seatSet
	words := p.bitmap.reportedBy(p.bank)
	for tick := range min(len(words), pageLength) {
		seats, p.edges[tick] = seats^p.edges[tick], 0
		words[tick] |= seats
	}
	p.down = false
}
