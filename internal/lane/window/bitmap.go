package window

import (
	"math/bits"
	"slices"
	"unsafe"

	"example.com/freezeframe/internal/lane/summary"
)

// bitmap has a table's rows on their side, so that a count judges 64 sessions at once and reads only the ticks of its ruler.
// A word is one tick of a bank of seats, with a bit for each. A session has a seat for each of its views.
type bitmap struct {
	// ticks is how many words a bank has for one thing.
	ticks int
	banks []bank
	// rows has, by seat, whose it is.
	rows    []uint32
	vacated int
	// reported is by bank and then by tick. The signs are in the table's columns.
	reported []seatSet
	// wanted is by subscription, and counts the seats that have been asked for.
	// filling is by group, and has one more than the number of the bank that gets the next seat.
	wanted, filling []uint32
	// tracks counts those of the subscriptions that have banks.
	tracks int
	// compared and affected are the witnesses of the latest count.
	compared, affected seatedMuster

	// Tiles are cut from the slabs. So many of those are in use, and uncut is the rest of the last.
	slabs       [][]signSet
	usedSlabs   int
	uncut       []signSet
	listedTiles int
}

// seatSet has a bit for each of a bank's seats.
type seatSet uint64

const bankSeats = 64

func (s seatSet) len() int32 { return int32(bits.OnesCount64(uint64(s))) }

// bank is seats of one group.
type bank struct {
	group group
	// given has all the seats that have been given out, and taken those that have not been vacated since.
	given, taken seatSet
	// byTrack says that it has a tile in some column of a track.
	byTrack  bool
	sections []section
}

// group is twice a subscription, plus one for the seats of tangles. Those have their signs in other columns.
type group uint32

func (g group) subscription() uint32 { return uint32(g / 2) }

func (g group) tangled() bool { return g%2 != 0 }

// section is a bank's seats on one relay.
type section struct {
	relay uint32
	seats seatSet
}

// column has the signs on a track, or on some kinds of a sender's.
type column struct {
	// kinds is set only in a sender's column.
	kinds kinds
	// tiles is by bank and then by tick. It is nil for a bank that has no sign.
	tiles [][]signSet
}

func (c *column) has(kind kinds) bool { return c.kinds&kind == kind }

func (c *column) tile(bank int) []signSet {
	if bank >= len(c.tiles) {
		return nil
	}
	return c.tiles[bank]
}

// signSet is one tick of a bank's trails.
type signSet struct{ touched, heavy, sharp, starved seatSet }

func (s *bitmap) reset(ticks int) {
	*s = bitmap{
		// The spare tick keeps the same tick of all tiles from competing for one place in the processor's caches.
		ticks: ticks + 1, banks: s.banks[:0], rows: s.rows[:0], reported: s.reported[:0],
		wanted: s.wanted[:0], filling: s.filling[:0], slabs: s.slabs, compared: s.compared, affected: s.affected,
	}
	s.compared.set(new(seatedMuster))
	s.affected.set(new(seatedMuster))
}

// addSeat returns the number of a new one.
func (s *bitmap) addSeat(row uint32, of group, relay uint32) uint32 {
	s.filling = lengthened(s.filling, int(of)+1)
	if at := s.filling[of]; at == 0 || s.banks[at-1].given == ^seatSet(0) {
		s.banks = append(s.banks, bank{group: of})
		s.rows, s.reported = lengthened(s.rows, len(s.banks)*bankSeats), lengthened(s.reported, len(s.banks)*s.ticks)
		s.filling[of] = uint32(len(s.banks))
	}
	b := &s.banks[s.filling[of]-1]
	place, on := uint32(b.given.len()), len(b.sections)-1
	if on < 0 || b.sections[on].relay != relay {
		if on = slices.IndexFunc(b.sections, func(s section) bool { return s.relay == relay }); on < 0 {
			on, b.sections = len(b.sections), append(b.sections, section{relay: relay})
		}
	}
	b.given, b.taken, b.sections[on].seats = b.given|1<<place, b.taken|1<<place, b.sections[on].seats|1<<place
	number := (s.filling[of]-1)*bankSeats + place
	s.rows[number] = row
	return number
}

func (s *bitmap) vacate(seat uint32) {
	s.banks[seat/bankSeats].taken &^= 1 << (seat % bankSeats)
	s.vacated++
}

func (s *bitmap) reportedBy(bank int) []seatSet { return s.reported[bank*s.ticks:][:s.ticks] }

func (s *bitmap) drawRun(seat uint32, ticks pageTicks) {
	words := s.reportedBy(int(seat / bankSeats))
	for half, rest := range ticks {
		for ; rest != 0; rest &= rest - 1 {
			words[half*rulerTicks+rest.First()] |= 1 << (seat % bankSeats)
		}
	}
}

// tileFor gives a bank a tile in a column, if it has none.
func (s *bitmap) tileFor(c *column, bank int) []signSet {
	if tile := c.tile(bank); tile != nil {
		return tile
	}
	if len(s.uncut) < s.ticks {
		s.uncut = s.nextSlab()
	}
	s.banks[bank].byTrack = s.banks[bank].byTrack || c.kinds == 0
	s.listedTiles -= cap(c.tiles)
	c.tiles = lengthened(c.tiles, len(s.banks))
	s.listedTiles += cap(c.tiles)
	c.tiles[bank], s.uncut = s.uncut[:s.ticks:s.ticks], s.uncut[s.ticks:]
	clear(c.tiles[bank])
	return c.tiles[bank]
}

// slabSigns is a little under 32 KB, and holds seven tiles of a page.
const slabSigns = 7 * (pageLength + 1)

func (s *bitmap) nextSlab() []signSet {
	if s.usedSlabs == len(s.slabs) {
		s.slabs = append(s.slabs, make([]signSet, slabSigns))
	}
	s.usedSlabs++
	return s.slabs[s.usedSlabs-1]
}

// stroke is a mark on a page. It is small enough to stay in registers.
type stroke struct {
	from, to int
	traits   summary.Traits
}

func (p *page) strokeOf(mark *summary.Interval) stroke {
	from, to := p.bounds(mark.From, mark.From+int64(mark.Length))
	return stroke{from, to, mark.Traits}
}

// signsOf has, by a mark's traits, all seats or none for each of its signs.
var signsOf = func() (table [256]signSet) {
	for traits := range table {
		heavy, sharp, starved := gradesOf(summary.Traits(traits))
		table[traits] = signSet{^seatSet(0), seatSet(heavy), seatSet(sharp), seatSet(starved)}
	}
	return table
}()

func (s *bitmap) drawMark(c *column, seat uint32, mark stroke) {
	tile := c.tile(int(seat / bankSeats))
	if tile == nil {
		tile = s.tileFor(c, int(seat/bankSeats))
	}
	own, its, signs := seatSet(1)<<(seat%bankSeats), &signsOf[mark.traits], tile[mark.from:mark.to]
	heavy, sharp, starved := its.heavy&own, its.sharp&own, its.starved&own
	for i := range signs {
		to := &signs[i]
		to.touched |= own
		to.heavy |= heavy
		to.sharp |= sharp
		to.starved |= starved
	}
}

// addMissing adds the ticks on which drawMark would change anything.
func (c *column) addMissing(missing *pageTicks, seat uint32, mark stroke) {
	tile, its := c.tile(int(seat/bankSeats)), &signsOf[mark.traits]
	for tick := mark.from; tick < mark.to; tick++ {
		known := &noSigns[0]
		if tile != nil {
			known = &tile[tick]
		}
		lacking := ^known.touched | its.heavy&^known.heavy | its.sharp&^known.sharp | its.starved&^known.starved
		missing[tick/rulerTicks%2] |= Ticks(lacking>>(seat%bankSeats)&1) << (tick % rulerTicks)
	}
}

func (s *bitmap) drawTrail(c *column, seat uint32, one *trail) {
	tile, place := s.tileFor(c, int(seat/bankSeats)), seat%bankSeats
	for half, rest := range one.touched {
		for ; rest != 0; rest &= rest - 1 {
			tick := rest.First() % rulerTicks
			to := &tile[half*rulerTicks+tick]
			to.touched |= 1 << place
			to.heavy |= seatSet(one.heavy[half]>>tick&1) << place
			to.sharp |= seatSet(one.sharp[half]>>tick&1) << place
			to.starved |= seatSet(one.starved[half]>>tick&1) << place
		}
	}
}

// trailOf reads a seat's trail on some ticks.
func (c *column) trailOf(seat uint32, ticks pageTicks) (one trail) {
	tile, place := c.tile(int(seat/bankSeats)), seat%bankSeats
	if tile == nil {
		return one
	}
	for half, rest := range ticks.without(ticksFrom[len(tile)-1]) {
		var touched, heavy, sharp, starved Ticks
		for ; rest != 0; rest &= rest - 1 {
			tick := rest.First() % rulerTicks
			from := &tile[half*rulerTicks+tick]
			touched, heavy = touched|Ticks(from.touched>>place&1)<<tick, heavy|Ticks(from.heavy>>place&1)<<tick
			sharp, starved = sharp|Ticks(from.sharp>>place&1)<<tick, starved|Ticks(from.starved>>place&1)<<tick
		}
		one.touched[half], one.heavy[half], one.sharp[half], one.starved[half] = touched, heavy, sharp, starved
	}
	return one
}

// appendOn appends the rows of the seats on a relay that reported on a tick.
func (s *bitmap) appendOn(rows []uint32, relay uint32, tick int) []uint32 {
	for number := range s.banks {
		b := &s.banks[number]
		if on := slices.IndexFunc(b.sections, func(s section) bool { return s.relay == relay }); on >= 0 {
			for seats := b.sections[on].seats & b.taken & s.reportedBy(number)[tick]; seats != 0; seats &= seats - 1 {
				rows = append(rows, s.rows[number*bankSeats+bits.TrailingZeros64(uint64(seats))])
			}
		}
	}
	return rows
}

func (s *bitmap) bytes() int {
	const bank, word, row = 256, 8, 4
	return bank*cap(s.banks) + word*cap(s.reported) + row*cap(s.rows) + len(s.slabs)*slabSigns*int(unsafe.Sizeof(signSet{}))
}
