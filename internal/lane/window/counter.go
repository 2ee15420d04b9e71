package window

import (
	"math/bits"
	"slices"
	"sync"
)

// counter judges all the rows of a table, in three passes.
//
// The first counts everybody as if they had had no sign. That depends only on what they took in and when they reported,
// so few need judging. The second goes through each sender's trails, and corrects the votes of those who had a sign.
// The third corrects the standing of those who lost one of the probe's streams.
type counter struct {
	*judge
	table *table
	// first is the table's tick at which the ruler begins.
	first  uint
	ruler  cutter
	hashes [][2]uint64
	sum    *partial
	// decisive is the ticks on which the finding of a session with no sign depends.
	decisive Ticks

	// By row, present is when a session reported, or nothing if its trails are not to be counted.
	present []Ticks
	// seats is by row too. Patterns has the first few hundred ways in which sessions were present on the decisive ticks.
	seats    []seat
	patterns []Ticks
	// losses is by row too, and losing has the rows for which it is not zero.
	losses []loss
	losing rowSet
	// moves and tolls are by relay. Like losses, they are zero between uses.
	moves []moves
	tolls []toll
	calm  [1 << calmBits]calmFinding
	// calmShares counts the first pass's sessions by the place of their fate in calmFates, and then by relay.
	calmFates  []uint32
	calmShares []int32
	signs
	// places has, by a hash of a relay and a fate, the index of their share. It is only a guess, so it is never cleared.
	places [1 << placeBits]uint32
}

const (
	calmBits, placeBits = 8, 12
	// mostCalmFates is far more than a crowd has. Where everybody takes in others, the rest are judged alone.
	mostCalmFates = 64
	// unlearnt is the subscription of no row.
	unlearnt = ^uint32(1)
)

// seat is a row's relay and, below it, the number of its pattern.
type seat uint32

// oddPattern stands for all that have no number.
const oddPattern = 255

func (s seat) relay() uint32 { return uint32(s >> 8) }

func (s seat) pattern() uint8 { return uint8(s) }

// loss is when a session was losing the probe's streams, and when sharply placed reports say so of a sender on whom it was affected.
type loss struct{ hit, onset Ticks }

// toll is what the third pass finds on one relay.
type toll struct {
	edges Histogram
	// affected is by whether they stayed. Unspared is those of them whom the first pass has counted as spared.
	affected [2]int32
	unspared int32
}

// calmFinding is how all those fared who had one subscription, reported on the same ticks and had no sign.
type calmFinding struct {
	reported     Ticks
	subscription uint32
	// firstShare is where their fate's calmShares begin.
	firstShare uint32
	// compared has all bits set if they are witnesses.
	compared uint64
	pattern  seat
}

// moves is how many more sessions on one relay cast each vote on a sender than the first pass has counted.
// It is indexed by the vote's class or silentCounter, plus starvedMove.
type moves [2 * starvedMove]int32

// Those at strayMove are Partly hit, and not Clean.
const starvedMove, strayMove = 8, starvedCounter

func (m *moves) add(v vote, n int32) {
	m[(bits.TrailingZeros8(uint8(v))+starvedMove*int(v>>starvedCounter&1))%len(m)] += n
}

var spareCounters = sync.Pool{New: func() any { return new(counter) }}

// countAll adds all of a table's rows to a sum that has no shares yet, or only few. A row's number must be its session's slot.
func (j *judge) countAll(t *table, hashes [][2]uint64, sum *partial) {
	c := spareCounters.Get().(*counter)
	c.judge, c.table, c.first, c.hashes, c.sum = j, t, uint(t.tick(j.Ruler.Span.From)), hashes, sum
	c.ruler = cutterOf(c.first, j.whole)
	c.decisive = j.around | j.Core | j.Opening | j.Roll
	rows, relays := len(t.views), len(t.relays.list())
	c.present, c.losses, c.losing = slices.Grow(c.present[:0], rows)[:rows], lengthened(c.losses, rows), c.losing[:0].forRows(rows)
	c.seats = slices.Grow(c.seats[:0], rows)[:rows]
	// A row with no view counts nobody, but on relay 0.
	c.moves, c.tolls = lengthened(c.moves, max(1, relays)), lengthened(c.tolls, relays)
	sum.compared, sum.affected = sum.compared.forRows(rows), sum.affected.forRows(rows)

	c.countAsCalm(max(1, relays))
	if j.Roll == 0 { // a roll call reads no signs
		for i := range j.tracks {
			if sender := j.tracks[i].sender(); j.firstTracks[sender] == &j.tracks[i] {
				c.countSigns(j.tracks[i], j.columnFor(t, sender), relays)
			}
		}
	}
	c.countLosses(relays)
	// After a panic the memory may not be as the next count expects it, so this is not deferred.
	c.judge, c.table, c.hashes, c.sum = nil, nil, nil, nil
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

// countAsCalm is the first pass. It counts a session that sends, or that had several views, once and for all.
func (c *counter) countAsCalm(relays int) {
	for i := range c.calm {
		c.calm[i] = calmFinding{subscription: unlearnt}
	}
	c.calmFates, c.calmShares, c.patterns = c.calmFates[:0], c.calmShares[:0], append(c.patterns[:0], 0)
	for row := c.countKnownCalm(0); row < len(c.present); row = c.countKnownCalm(row) {
		if counted := c.countOrLearn(uint32(row), relays); counted {
			row++
		}
	}
	for i, fate := range c.calmFates {
		for relay, n := range c.calmShares[i*relays:][:relays] {
			if n != 0 && !c.sum.fates[fate].empty() {
				*c.share(uint32(relay), fate) += n
			}
		}
	}
}

func (c *counter) calmFindingOf(reported Ticks, subscription uint32) *calmFinding {
	const odd = 0x9e3779b97f4a7c15
	return &c.calm[(reported+Ticks(subscription))*odd>>(64-calmBits)]
}

// countKnownCalm counts the rows from one on, and stops at the first whose calm finding is not known.
func (c *counter) countKnownCalm(row int) (stop int) {
	views := c.table.views
	reports, present, hashes := c.table.reported[:len(views)], c.present[:len(views)], c.hashes[:len(views)]
	seats := c.seats[:len(views)]
	ruler, decisive, shares, compared := c.ruler, c.decisive, c.calmShares, c.sum.compared
	var sum0, sum1 uint64
	for ; uint(row) < uint(len(views)); row++ {
		v, reported := views[row], ruler.cut(&reports[row])
		present[row] = reported
		calm := c.calmFindingOf(reported&decisive, v.subscription)
		if calm.reported != reported&decisive || calm.subscription != v.subscription {
			break
		}
		seats[row] = seat(v.relay<<8) | calm.pattern
		shares[calm.firstShare+v.relay]++
		compared[row>>6] |= calm.compared & 1 << (row & 63)
		sum0, sum1 = sum0+hashes[row][0]&calm.compared, sum1+hashes[row][1]&calm.compared
	}
	c.sum.sum.Add([2]uint64{sum0, sum1}, false) // the spared add up linearly
	return row
}

// countOrLearn counts a session that must be judged alone, and for any other finds out how it would have fared with no sign.
func (c *counter) countOrLearn(row uint32, relays int) (counted bool) {
	t, v := c.table, c.table.views[row]
	var found fared
	if v != severalViews && !t.subscriptions[v.subscription].sends {
		c.judge.judge(&story{view: v, reported: t.reported[row]}, c.first, &found)
		if at, fits := c.calmFateOf(found.standing, relays); fits {
			reported := c.present[row] & c.decisive
			*c.calmFindingOf(reported, v.subscription) = calmFinding{reported, v.subscription, uint32(at * relays), -uint64(bit(found.status >= spared)), c.patternOf(reported)}
			return false
		}
	}
	c.judgeRow(t, row, &found)
	if found.status != absent {
		*c.share(found.relay, c.sum.fateOf(found.standing, c.casts, &c.fates))++
		c.tolls[found.relay].edges.addEdges(found.hit, 1)
		c.sum.addStanding(&found, row, c.hashes[row], 1)
		c.sum.setStatus(row, found.status)
	}
	c.present[row], c.seats[row] = 0, 0
	return true
}

func (c *counter) patternOf(reported Ticks) seat {
	if at := slices.Index(c.patterns, reported); at >= 0 {
		return seat(at)
	}
	if len(c.patterns) == oddPattern {
		return oddPattern
	}
	c.patterns = append(c.patterns, reported)
	return seat(len(c.patterns) - 1)
}

// calmFateOf returns the place of the latest finding among the calmFates, unless there is no room for it.
func (c *counter) calmFateOf(s standing, relays int) (at int, fits bool) {
	fate := c.sum.fateOf(s, c.casts, &c.fates)
	if at = slices.Index(c.calmFates, fate); at >= 0 || len(c.calmFates) == mostCalmFates {
		return at, at >= 0
	}
	c.calmFates, c.calmShares = append(c.calmFates, fate), lengthened(c.calmShares, len(c.calmShares)+relays)
	return len(c.calmFates) - 1, true
}

// countLosses is the third pass.
func (c *counter) countLosses(relays int) {
	sum, views, aftermath := c.sum, c.table.views, c.aftermath
	var onsets [rulerTicks + 1]int32
	var spared0, spared1 uint64
	for i, losing := range c.losing {
		affected, wasSpared := sum.affected[i], sum.compared[i]&sum.affected[i]
		for ; losing != 0; losing &= losing - 1 {
			at := bits.TrailingZeros64(losing)
			row := 64*i + at
			l, hash, on := c.losses[row], c.hashes[row], &c.tolls[views[row].relay]
			c.losses[row] = loss{}
			on.edges.addEdges(l.hit, 1)
			if affected>>at&1 == 0 {
				continue
			}
			unspared := wasSpared >> at & 1
			spared0, spared1 = spared0+hash[0]&-unspared, spared1+hash[1]&-unspared
			sum.sum.Add(hash, true)
			on.unspared += int32(unspared)
			on.affected[bit(c.present[row]&aftermath != 0)]++
			onsets[l.onset.First()]++
		}
		c.losing[i] = 0
	}
	for i := range sum.affected {
		sum.compared[i] |= sum.affected[i]
	}
	addWitness(&sum.sum, [2]uint64{spared0, spared1}, false, -1)
	sum.onsets.add((*Histogram)(onsets[:]))
	for relay := range uint32(relays) {
		c.takeToll(relay)
	}
}

// takeToll adds a relay's toll to the sum. A standing is a fate with no votes.
func (c *counter) takeToll(relay uint32) {
	on := &c.tolls[relay]
	if *on == (toll{}) {
		return
	}
	c.sum.addEdgesOn(relay, &on.edges)
	for i, s := range [...]standing{{status: spared}, {affected, unknownSequel}, {affected, stayed}} {
		if n := [...]int32{-on.unspared, on.affected[0], on.affected[1]}[i]; n != 0 {
			*c.share(relay, c.sum.fateOf(s, nil, &c.fates)) += n
		}
	}
	*on = toll{}
}

// rowSet has a bit for each row.
type rowSet []uint64

// forRows returns the set with room for so many rows.
func (s rowSet) forRows(rows int) rowSet { return lengthened(s, (rows+63)/64) }

func (s rowSet) has(row uint32) bool { return int(row/64) < len(s) && s[row/64]>>(row%64)&1 != 0 }

func (s rowSet) set(row uint32, in bool) {
	s[row/64] = s[row/64]&^(1<<(row%64)) | uint64(bit(in))<<(row%64)
}
