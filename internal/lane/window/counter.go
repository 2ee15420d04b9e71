package window

import (
	"math/bits"
	"sync"
	"unsafe"

	"example.com/freezeframe/internal/lib/prefetch"
)

// counter judges all the rows of a table: the seated ones a bank at a time, and the others one by one.
type counter struct {
	bankJudge
	table *table
	sum   *partial
	// present is by bank. It has the seats that are judged there.
	present []seatSet
	// alone lists the rows that are loose, or had several views on the ruler.
	alone []uint32
	// readings is by sender, for the subscription of the present bank.
	readings []reading
	// findings has the seats of the present bank that add to each fate, and standings the numbers of the fates with no votes.
	findings  []finding
	standings [3]uint32
	// compared and affected are by bank, and have the witnesses. Spare is memory for their sum.
	compared, affected []seatSet
	spare              rowSet
	// changes is by relay, and is zero between uses. See partial.changes.
	changes []Histogram
	// places has, by a hash of a relay and a fate, the index of their share. It is only a guess, so it is never cleared.
	places [1 << placeBits]uint32
}

const placeBits = 12

type finding struct {
	seats seatSet
	fate  uint32
}

var spareCounters = sync.Pool{New: func() any { return new(counter) }}

// countAll adds all of a table's rows to a sum. A row's number must be its session's slot.
func (j *judge) countAll(t *table, hashes [][2]uint64, sum *partial) {
	c := spareCounters.Get().(*counter)
	c.table, c.sum = t, sum
	c.open(j, &t.bitmap, t.tick(j.Ruler.Span.From))
	rows, relays := len(t.rows), len(t.relays.list())
	c.changes = lengthened(c.changes, relays)
	c.compared, c.affected = lengthened(c.compared[:0], len(t.bitmap.banks)), lengthened(c.affected[:0], len(t.bitmap.banks))
	sum.compared, sum.affected = sum.compared.forRows(rows), sum.affected.forRows(rows)

	c.findPresent()
	c.countSeated()
	c.addWitnesses(hashes)
	for _, row := range c.alone {
		c.countAlone(row, hashes[row])
	}
	for relay, ticks := 0, min(c.length+1, rulerTicks); relay < relays; relay++ {
		if c.changes[relay] != (Histogram{}) {
			sum.takeEdges(uint32(relay), c.changes[relay][:ticks])
		}
	}
	// After a panic the memory may not be as the next count expects it, so this is not deferred.
	c.judge, c.bitmap, c.reported, c.signs, c.table, c.sum = nil, nil, nil, nil, nil, nil
	clear(c.readings[:cap(c.readings)])
	spareCounters.Put(c)
}

// share returns the number of sessions on a relay that met a fate.
func (c *counter) share(relay, fate uint32) *int32 {
	const odd = 0x9e3779b1
	guess, all := &c.places[(fate*odd>>(32-placeBits)+relay)%uint32(len(c.places))], &c.sum.entries
	if int(*guess) >= len(*all) || (*all)[*guess].relay != relay || (*all)[*guess].fate != fate {
		*guess, *all = uint32(len(*all)), append(*all, share{relay: relay, fate: fate})
	}
	return &(*all)[*guess].sessions
}

// findPresent finds the seats that reported on the ruler, and sets apart the rows that did so in more than one.
func (c *counter) findPresent() {
	s := c.bitmap
	c.present, c.alone = c.present[:0], c.alone[:0]
	for number := range s.banks {
		seats := s.banks[number].taken
		if s.banks[number].group.tangled() {
			c.turnTo(number)
			seats &= anyOn(c.reported, c.whole)
		}
		c.present = append(c.present, seats)
	}
	for i := range c.table.tangles {
		whole := &c.table.tangles[i]
		var views seatSet
		for _, seat := range whole.seated() {
			views += c.present[seat.number/bankSeats] >> (seat.number % bankSeats) & 1
		}
		if views < 2 && !whole.loose {
			continue
		}
		c.alone = append(c.alone, whole.row)
		for _, seat := range whole.seated() {
			c.present[seat.number/bankSeats] &^= 1 << (seat.number % bankSeats)
		}
	}
}

func (c *counter) countSeated() {
	if len(c.present) == 0 {
		return
	}
	for i, s := range [...]standing{{status: spared}, {affected, unknownSequel}, {affected, stayed}} {
		c.standings[i] = c.sum.fateOf(s, nil, &c.fates)
	}
	var subscription uint32
	for number, present := range c.present {
		if present == 0 {
			continue
		}
		if its := c.bitmap.banks[number].group.subscription(); its != subscription {
			subscription, c.readings = its, c.appendReadings(c.readings[:0], c.table, its)
		}
		c.fetch(number + 2)
		c.turnTo(number)
		if present &= anyOn(c.reported, c.Core&c.whole); present != 0 {
			c.countBank(present)
		}
	}
}

// fetch asks the processor for most of what a bank will need.
func (c *counter) fetch(number int) {
	if number >= len(c.present) {
		return
	}
	prefetch.Front(&c.bitmap.reported[number*c.bitmap.ticks+c.first], uintptr(c.length)*unsafe.Sizeof(seatSet(0))).Fetch()
	for i := range c.readings {
		if h := &c.readings[i]; h.joined != nil && h.joined.tile(number) != nil {
			from := h.read.First()
			prefetch.Front(&h.joined.tile(number)[c.first+from], uintptr(bits.Len64(uint64(h.read))-from)*unsafe.Sizeof(signSet{})).Fetch()
		}
	}
}

func (c *counter) countBank(present seatSet) {
	c.findings = c.findings[:0]
	for i := range c.readings {
		h := &c.readings[i]
		for place, seats := range c.votesOn(h, present) {
			if seats != 0 {
				c.findings = append(c.findings, finding{seats, c.fateOfVote(h, place)})
			}
		}
	}
	lost := &c.lost
	if lost.compared != 0 {
		stayed := lost.affected & anyOn(c.reported, c.aftermath)
		for i, seats := range [...]seatSet{lost.compared &^ lost.affected, lost.affected &^ stayed, stayed} {
			c.findings = append(c.findings, finding{seats, c.standings[i]})
		}
		c.countLosses()
	}
	b := &c.bitmap.banks[c.bank]
	for _, on := range b.sections {
		for _, f := range c.findings {
			if seats := f.seats & on.seats; seats != 0 {
				*c.share(on.relay, f.fate) += seats.len()
			}
		}
	}
}

// fateOfVote returns the number of the fate that is one vote and no more.
func (c *counter) fateOfVote(h *reading, place int) uint32 {
	if h.fates[place] == 0 {
		h.fates[place] = 1 + c.sum.fateOf(standing{status: leftOut}, []cast{castOf(h.sender, voteAt(place))}, &c.fates)
	}
	return h.fates[place] - 1
}

// countLosses adds up what the present bank's witnesses lost, and forgets it.
func (c *counter) countLosses() {
	lost, b := &c.lost, &c.bitmap.banks[c.bank]
	c.compared[c.bank], c.affected[c.bank] = lost.compared, lost.affected
	for tick, unhit := 0, lost.affected; tick < c.length && unhit != 0; tick++ {
		c.sum.onsets[tick] += (lost.onset[tick] & unhit).len()
		unhit &^= lost.onset[tick]
	}
	hit := lost.hit[:min(c.length+1, rulerTicks)]
	if everHit := anyOn(hit, c.whole); everHit != 0 {
		for _, on := range b.sections {
			if on.seats&everHit == 0 {
				continue
			}
			changes, before := c.changes[on.relay][:len(hit)], int32(0)
			for tick, seats := range hit {
				now := (seats & on.seats).len()
				changes[tick], before = changes[tick]+now-before, now
			}
		}
	}
	clear(hit)
	clear(lost.onset[:c.length])
	lost.compared, lost.affected = 0, 0
}

// addWitnesses adds the seated ones to the sum. All are first added as if they were spared.
func (c *counter) addWitnesses(hashes [][2]uint64) {
	if len(c.present) == 0 {
		return
	}
	c.spare = c.spare[:0].forRows(len(c.table.rows))
	compared, affected := &c.bitmap.compared, &c.bitmap.affected
	c.bitmap.takeMuster(compared, c.compared, c.spare, hashes)
	c.bitmap.takeMuster(affected, c.affected, c.spare, hashes)
	c.sum.compared.join(compared.rows)
	c.sum.affected.join(affected.rows)
	c.sum.sum.Merge(compared.spared)
	c.sum.sum.Merge(difference(affected.affected, affected.spared))
}

func (c *counter) countAlone(row uint32, hash [2]uint64) {
	var found fared
	if c.judgeRow(c.table, row, &found); found.status == absent {
		return
	}
	*c.share(found.relay, c.sum.fateOf(found.standing, c.casts, &c.fates))++
	c.changes[found.relay].addEdges(found.hit, 1)
	c.sum.addStanding(&found, row, hash, 1)
	c.sum.setStatus(row, found.status)
}
