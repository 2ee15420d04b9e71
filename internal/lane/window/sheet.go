package window

import (
	"iter"
	"math/bits"
	"slices"
	"unsafe"
)

// sheet is a table turned on its side, so that a count judges 64 sessions at once and reads only the ticks of its ruler.
// A word has one tick of a block of seats, with a bit for each. A session has a seat for each of its views.
//
// It is laid out from the table when a count first needs it, and then gets whatever is added to a seated row.
// A row that gets another view, or is told again, is loose until the next layout. Loose rows are judged one by one.
type sheet struct {
	laid bool
	// ticks is how many words or signs a block has for one thing.
	ticks  int
	blocks []block
	// seats has blockSeats for each block. firstSeats has, by row, one more than the number of its first.
	seats      []seat
	firstSeats []uint32
	// reported is by block and then by tick. The columns know where their signs are.
	reported []seatSet
	signs    []signSet
	sections []section
	// tangled lists the seated rows that have several views. Their blocks hold no others.
	tangled []uint32
	loose   []uint32
	isLoose rowSet
	// everybody adds up all the seats that were laid out.
	everybody roll
	// unseatable is how many were loose from the start, and toil how often the others have been judged since.
	unseatable, toil int
}

// seatSet has a bit for each of a block's seats.
type seatSet uint64

const blockSeats = 64

func (s seatSet) len() int32 { return int32(bits.OnesCount64(uint64(s))) }

// block is seats that have one subscription, in order of relay.
type block struct {
	subscription uint32
	tangled      bool
	// laid has the seats that it was laid out with, and taken those that have not been taken away since.
	laid, taken seatSet
	// from and to are where its sections are.
	from, to uint32
}

// section is a block's seats on one relay.
type section struct {
	relay uint32
	seats seatSet
}

type seat struct {
	view
	// next is one more than the number of the row's next seat.
	row, next uint32
}

// signSet is a tick of a block's trails in one column.
type signSet struct{ touched, heavy, sharp, starved seatSet }

const (
	// A subscription gets blocks if so many seats would have it. Fewer are quicker to judge alone, and would waste the memory.
	leastSeats = 12
	// The rest bound that memory, whatever clients invent.
	mostSeatedTracks, mostSeatedViews = 128, 8
)

// prepareSheet lays the sheet out, for the first time or once judging the loose rows has cost as much as that.
func (t *table) prepareSheet(hashes [][2]uint64) {
	const rowsPerToil = 2
	s := &t.sheet
	if s.toil += len(s.loose) - s.unseatable; s.laid && s.toil <= len(t.views)/rowsPerToil {
		return
	}
	*s = sheet{
		laid: true, ticks: min(max(0, t.ticksBefore(t.covers.To)), pageLength) + 1,
		blocks: s.blocks[:0], seats: s.seats[:0], firstSeats: lengthened(s.firstSeats[:0], len(t.views)), reported: s.reported[:0], signs: s.signs[:0],
		sections: s.sections[:0], tangled: s.tangled[:0], loose: s.loose[:0], isLoose: s.isLoose[:0].forRows(len(t.views)), everybody: s.everybody,
	}
	t.eachColumn(func(c *column) { c.tiles = c.tiles[:0] })
	for _, one := range t.chooseSeats() {
		s.addSeat(one, t.views[one.row] == severalViews)
	}
	s.unseatable = len(s.loose)
	s.everybody.reset(len(t.views))
	for number, b := range s.blocks {
		s.everybody.addSeats(s, number, b.laid, hashes)
	}
	if len(s.blocks) > 0 {
		t.drawRows()
	}
}

// eachView visits a row's views, with when it reported in each.
func (t *table) eachView(row uint32, visit func(view, *pageTicks)) {
	switch only := t.views[row]; {
	case only == severalViews:
		for i, stints := 0, t.tidied(row).stints; i < len(stints); i++ {
			visit(stints[i].view, &stints[i].ticks)
		}
	case only.subscription != 0:
		visit(only, &t.reported[row])
	}
}

// chooseSeats returns the seats in their order, and loosens the rows that get none.
func (t *table) chooseSeats() []seat {
	wanted := make([]int, len(t.subscriptions))
	for row := range uint32(len(t.views)) {
		t.eachView(row, func(v view, _ *pageTicks) { wanted[v.subscription]++ })
	}
	seats := make([]seat, 0, len(t.views))
	for row := range uint32(len(t.views)) {
		before, seatable := len(seats), true
		t.eachView(row, func(v view, _ *pageTicks) {
			taken := &t.subscriptions[v.subscription]
			seatable = seatable && !taken.sends && len(taken.tracks) <= mostSeatedTracks && wanted[v.subscription] >= leastSeats
			seats = append(seats, seat{view: v, row: row})
		})
		if !seatable || len(seats)-before > mostSeatedViews {
			seats = seats[:before]
			t.sheet.loosen(row)
		}
	}
	if len(seats) == 0 {
		return nil
	}
	byRelay := sortByKey(make([]seat, len(seats)), seats, len(t.relays.list()), func(s *seat) uint32 { return s.relay })
	return sortByKey(seats, byRelay, 2*len(wanted), func(s *seat) uint32 { return 2*s.subscription + uint32(bit(t.views[s.row] == severalViews)) })
}

// sortByKey is a stable sort, into a list of the same length, by a key that is less than keys.
func sortByKey(sorted, seats []seat, keys int, keyOf func(*seat) uint32) []seat {
	next := make([]int32, keys+1)
	for i := range seats {
		next[keyOf(&seats[i])+1]++
	}
	for key := range keys {
		next[key+1] += next[key]
	}
	for i := range seats {
		at := &next[keyOf(&seats[i])]
		sorted[*at] = seats[i]
		*at++
	}
	return sorted
}

func (s *sheet) addSeat(one seat, tangled bool) {
	last := len(s.blocks) - 1
	if last < 0 || s.blocks[last].subscription != one.subscription || s.blocks[last].tangled != tangled || s.blocks[last].taken == ^seatSet(0) {
		s.blocks = append(s.blocks, block{subscription: one.subscription, tangled: tangled, from: uint32(len(s.sections)), to: uint32(len(s.sections))})
		s.seats, last = lengthened(s.seats, len(s.blocks)*blockSeats), last+1
	}
	b := &s.blocks[last]
	if b.from == b.to || s.sections[b.to-1].relay != one.relay {
		s.sections, b.to = append(s.sections, section{relay: one.relay}), b.to+1
	}
	place := uint32(b.taken.len())
	b.laid, b.taken = b.laid|1<<place, b.taken|1<<place
	s.sections[b.to-1].seats |= 1 << place
	if one.next = s.firstSeats[one.row]; tangled && one.next == 0 {
		s.tangled = append(s.tangled, one.row)
	}
	number := uint32(last)*blockSeats + place
	s.seats[number], s.firstSeats[one.row] = one, number+1
}

// seatsOf yields the numbers of a row's seats.
func (s *sheet) seatsOf(row uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if !s.laid || int(row) >= len(s.firstSeats) {
			return
		}
		for at := s.firstSeats[row]; at != 0 && yield(at-1); at = s.seats[at-1].next {
		}
	}
}

// loosen takes a row's seats away.
func (s *sheet) loosen(row uint32) {
	if !s.laid || s.isLoose.has(row) {
		return
	}
	for number := range s.seatsOf(row) {
		s.blocks[number/blockSeats].taken &^= 1 << (number % blockSeats)
		s.firstSeats[row] = 0
	}
	s.loose, s.isLoose = append(s.loose, row), s.isLoose.forRows(int(row)+1)
	s.isLoose.set(row, true)
}

// drawRows fills a blank sheet. It draws only the ticks on which something begins or ends, and then carries each forward.
func (t *table) drawRows() {
	s := &t.sheet
	s.reported = lengthened(s.reported, len(s.blocks)*s.ticks)
	for number := range uint32(len(s.seats)) {
		one := &s.seats[number]
		if one.subscription == 0 {
			continue
		}
		t.eachView(one.row, func(v view, ticks *pageTicks) {
			if v == one.view {
				s.drawRun(number, ticks.edges())
			}
		})
		t.eachTrail(one, func(c *column, touched *pageTicks, g *grades) {
			s.drawTrail(c, number, touched.edges(), &grades{g.heavy.edges(), g.sharp.edges(), g.starved.edges()})
		})
	}
	for words := range slices.Chunk(s.reported, s.ticks) {
		for tick := 1; tick < len(words); tick++ {
			words[tick] ^= words[tick-1]
		}
	}
	for signs := range slices.Chunk(s.signs, s.ticks) {
		var now signSet
		for tick, c := range signs {
			now = signSet{now.touched ^ c.touched, now.heavy ^ c.heavy, now.sharp ^ c.sharp, now.starved ^ c.starved}
			signs[tick] = now
		}
	}
}

// eachTrail visits a seat's trails on what it takes in, each with the column that has its signs.
func (t *table) eachTrail(of *seat, visit func(c *column, touched *pageTicks, g *grades)) {
	if t.views[of.row] == severalViews {
		for i, trails := 0, t.tidied(of.row).trails; i < len(trails); i++ {
			if one := &trails[i]; t.takes(of.view, one.track) {
				visit(t.columnOf(one), &one.touched, &one.grades)
			}
		}
		return
	}
	var spare grades
	byTrack := false
	look := func(c *column) {
		if at := c.find(of.row); at >= 0 {
			h := &c.heads[at]
			byTrack = byTrack || h.graded&hasTracks != 0
			visit(c, &h.touched, c.gradesOf(h, &spare))
		}
	}
	tracks := t.subscriptions[of.subscription].tracks
	for n, taken := range tracks {
		if n == 0 || taken.sender() != tracks[n-1].sender() {
			byTrack = false
			for i, columns := 0, t.bySender[taken.sender()]; i < len(columns); i++ {
				look(&columns[i])
			}
		}
		if byTrack {
			look(&t.byTrack[taken.index()][0])
			look(&t.byTrack[taken.index()][1])
		}
	}
}

// addRun passes on what the table has added to a row.
func (s *sheet) addRun(row uint32, v view, ticks pageTicks) {
	for number := range s.seatsOf(row) {
		if s.seats[number].view == v {
			s.drawRun(number, ticks)
			return
		}
	}
	s.loosen(row)
}

// addToSheet is addRun for a trail.
func (t *table) addToSheet(row uint32, c *column, one *trail) {
	for number := range t.sheet.seatsOf(row) {
		if t.takes(t.sheet.seats[number].view, one.track) {
			t.sheet.drawTrail(c, number, one.touched, &one.grades)
		}
	}
}

func (s *sheet) drawRun(seat uint32, ticks pageTicks) {
	words := s.reported[int(seat/blockSeats)*s.ticks:][:s.ticks]
	for half, rest := range ticks {
		for ; rest != 0; rest &= rest - 1 {
			words[half*rulerTicks+rest.First()] |= 1 << (seat % blockSeats)
		}
	}
}

func (s *sheet) drawTrail(c *column, seat uint32, touched pageTicks, g *grades) {
	if touched.empty() {
		return
	}
	number, place := int(seat/blockSeats), seat%blockSeats
	if !c.hasTile(number) {
		c.tiles = lengthened(c.tiles, len(s.blocks))
		c.tiles[number], s.signs = uint32(len(s.signs))+1, lengthened(s.signs, len(s.signs)+s.ticks)
	}
	signs := s.tile(c, number)
	for half, touched := range touched {
		heavy, sharp, starved := g.heavy[half], g.sharp[half], g.starved[half]
		for rest := touched | heavy | sharp | starved; rest != 0; rest &= rest - 1 {
			tick := rest.First() % rulerTicks
			to := &signs[half*rulerTicks+tick]
			to.touched |= seatSet(touched>>tick&1) << place
			to.heavy |= seatSet(heavy>>tick&1) << place
			to.sharp |= seatSet(sharp>>tick&1) << place
			to.starved |= seatSet(starved>>tick&1) << place
		}
	}
}

// hasTile reports whether any of a block's seats has a trail in the column.
func (c *column) hasTile(block int) bool { return block < len(c.tiles) && c.tiles[block] != 0 }

// tile returns, by tick, the signs of a block that has some in a column.
func (s *sheet) tile(c *column, block int) []signSet { return s.signs[c.tiles[block]-1:][:s.ticks] }

func (s *sheet) bytes() int {
	const word, row, section = 8, 4, 16
	sized := unsafe.Sizeof(block{})*uintptr(cap(s.blocks)) + unsafe.Sizeof(seat{})*uintptr(cap(s.seats)) + unsafe.Sizeof(signSet{})*uintptr(cap(s.signs))
	return int(sized) + word*cap(s.reported) + section*cap(s.sections) + row*(cap(s.firstSeats)+cap(s.tangled)+cap(s.loose))
}
