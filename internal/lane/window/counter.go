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
	hashes [][2]uint64
	sum    *partial
	// decisive is the ticks on which the finding of a session with no sign depends.
	decisive Ticks

	// By row, present is when a session reported, or nothing if its trails are not to be counted.
	present []Ticks
	// losses is by row too, and losing has the rows for which it is not zero.
	losses []loss
	losing rowSet
	// moves and tolls are by relay. Like losses, they are zero between uses.
	moves []moves
	tolls []toll
	calm  [1 << calmBits]calmFinding
	// grave is memory for what countStrays returns.
	grave [256]uint8
	// places has, by a hash of a relay and a fate, the index of their share. It is only a guess, so it is never cleared.
	places [1 << placeBits]uint32
}

const calmBits, placeBits = 8, 12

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
	reported           Ticks
	subscription, fate uint32
	// compared has all bits set if they are witnesses.
	compared uint64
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
	c.decisive = j.around | j.Core | j.Opening | j.Roll
	rows, relays := len(t.views), len(t.relays.list())
	c.present, c.losses, c.losing = slices.Grow(c.present[:0], rows)[:rows], lengthened(c.losses, rows), c.losing[:0].forRows(rows)
	// A row with no view counts nobody, but on relay 0.
	c.moves, c.tolls = lengthened(c.moves, max(1, relays)), lengthened(c.tolls, relays)
	sum.compared, sum.affected = sum.compared.forRows(rows), sum.affected.forRows(rows)

	c.countAsCalm()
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
func (c *counter) countAsCalm() {
	clear(c.calm[:])
	views := c.table.views
	reports, present, hashes := c.table.reported[:len(views)], c.present[:len(views)], c.hashes[:len(views)]
	first, whole, decisive := c.first, c.whole, c.decisive
	for start := 0; start < len(views); start += 64 {
		var compared, sum0, sum1 uint64
		for row := start; row < min(start+64, len(views)); row++ {
			const odd = 0x9e3779b97f4a7c15
			v, reported := views[row], reports[row].from(first)&whole
			present[row] = reported
			calm := &c.calm[(reported&decisive+Ticks(v.subscription))*odd>>(64-calmBits)]
			if calm.reported != reported&decisive || calm.subscription != v.subscription {
				if counted := c.countOrLearn(uint32(row), calm); counted {
					continue
				}
			}
			if v.subscription == 0 {
				continue
			}
			*c.share(v.relay, calm.fate)++
			compared |= calm.compared & 1 << (row % 64)
			sum0, sum1 = sum0+hashes[row][0]&calm.compared, sum1+hashes[row][1]&calm.compared
		}
		c.sum.compared[start/64] |= compared
		c.sum.sum.Add([2]uint64{sum0, sum1}, false) // the spared add up linearly
	}
}

// countOrLearn counts a session that must be judged alone, and for any other finds out how it would have fared with no sign.
func (c *counter) countOrLearn(row uint32, calm *calmFinding) (counted bool) {
	t, v := c.table, c.table.views[row]
	var found finding
	if v == severalViews || t.subscriptions[v.subscription].sends {
		c.judgeRow(t, row, &found)
		if found.status != absent {
			*c.share(found.relay, c.sum.fateOf(found.standing, c.casts, &c.fates))++
			c.tolls[found.relay].edges.addEdges(found.hit, 1)
			c.sum.addStanding(&found, row, c.hashes[row], 1)
			c.sum.setStatus(row, found.status)
		}
		c.present[row] = 0
		return true
	}
	c.judge.judge(&story{view: v, reported: t.reported[row]}, c.first, &found)
	*calm = calmFinding{
		reported: c.present[row] & c.decisive, subscription: v.subscription,
		fate: c.sum.fateOf(found.standing, c.casts, &c.fates), compared: -uint64(bit(found.status >= spared)),
	}
	return false
}

// countSigns is the second pass, for the sender of a track. If they are joined, the probe treats all their tracks as it does that one.
func (c *counter) countSigns(of watchedTrack, column *column, relays int) {
	if len(column.heads) == 0 {
		return
	}
	column.keepInOrder()
	of.ticks = c.whole
	ch, views := c.selectorOf([]watchedTrack{of}, c.whole), c.table.views
	for start := 0; start < len(column.heads); start += len(c.grave) {
		heads := column.heads[start:min(start+len(c.grave), len(column.heads))]
		c.countTrails(&ch, column, start, c.countStrays(&ch, heads))
	}
	// A client may invent any number of senders and of relays, so the cost must not be their product.
	if len(column.heads) >= relays {
		for relay := range uint32(relays) {
			c.takeMoves(relay, ch.sender)
		}
		return
	}
	for i := range column.heads {
		c.takeMoves(views[column.heads[i].row].relay, ch.sender)
	}
}

// countStrays counts those who have only lost a packet now and then, as nearly all with a sign have. It returns
// the indexes of the others whose signs may matter. Who is which follows no pattern, so it has no branch on that.
func (c *counter) countStrays(ch *selector, heads []head) (grave []uint8) {
	first, slack, core, decisive, steady := c.first, c.Slack, c.Core, c.decisive, ch.steady
	present, views := c.present, c.table.views
	// Of a lost sender, heavy signs count at any time. All others do only if they are near the core.
	matters := [2]Ticks{c.around, c.around | -Ticks(bit(ch.lost))}
	shown, n := bit(steady.traits&wouldShow != 0), 0
	for i := range heads {
		h := &heads[i]
		counted := steady.watched & present[h.row]
		touched := h.touched.from(first) & counted
		near := (touched.widen(slack) & counted & core).Len()
		stray := bit((counted^steady.watched)&decisive|Ticks(h.graded) == 0) & bit(near < steady.need)
		c.moves[views[h.row].relay][strayMove] += int32(stray & shown & bit(near > 0))
		c.grave[uint8(n)] = uint8(i)
		n += int(bit(touched&matters[bit(h.graded != 0)%2]|Ticks(h.graded&hasTracks) != 0) &^ stray)
	}
	return c.grave[:n]
}

// countTrails corrects the votes of the sessions that have some of a column's trails, by their indexes from start.
func (c *counter) countTrails(ch *selector, column *column, start int, indexes []uint8) {
	heads, first := column.heads[start:], c.first
	var spare grades
	for _, i := range indexes {
		h := &heads[i]
		moves, counted := &c.moves[c.table.views[h.row].relay], ch.steady.watched&c.present[h.row]
		if h.graded&hasTracks != 0 {
			c.countByTrack(h.row, ch.sender, column, start+int(i), moves)
			continue
		}
		saw := ch.steady
		if (counted^saw.watched)&c.decisive != 0 {
			saw = c.sightOf(counted, ch.unsent)
		}
		g := column.gradesOf(h, &spare)
		heavy, sharp := g.heavy.from(first)&counted, g.sharp.from(first)&counted
		class, v := c.classify(saw, h.touched.from(first)&counted, heavy, sharp, g.starved.from(first)&counted)
		if class == unseen {
			continue
		}
		moves[(int(class)+starvedMove*int(v>>starvedCounter&1))%len(moves)]++
		moves[Clean] -= int32(bit(saw.traits&wouldShow != 0))
		if ch.lost {
			c.noteLoss(h.row, class, heavy, sharp)
		}
	}
}

// countByTrack corrects a session's vote on a sender on whose tracks it has trails of their own. Its joined trail is at an index.
func (c *counter) countByTrack(row, sender uint32, column *column, joined int, moves *moves) {
	if c.present[row]&c.Core == 0 {
		return
	}
	selectors := c.selectorsFor(c.table.views[row].subscription)
	i, takenIn := slices.BinarySearchFunc(selectors, sender, func(ch selector, sender uint32) int { return int(ch.sender) - int(sender) })
	if !takenIn || len(selectors[i].tracks) == 0 {
		return
	}
	ch := &selectors[i]
	trails := column.appendTrail(c.story.trails[:0], joined, ch.tracks[0].track, false)
	for i := range ch.tracks {
		trails = c.table.appendOwnTrails(trails, row, ch.tracks[i].track)
	}
	c.story.trails = trails
	var t traces
	ch.join(trails, c.first, c.present[row], &t)
	moves[Clean] -= int32(bit(c.sightFor(ch, ch.steady.watched&c.present[row]).traits&wouldShow != 0))
	class, v := c.voteOn(ch, &t)
	if v != 0 {
		moves.add(v, 1)
	}
	if ch.lost && class != unseen {
		c.noteLoss(row, class, t.heavy, t.sharp)
	}
}

func (c *counter) noteLoss(row uint32, class Class, heavy, sharp Ticks) {
	struck, l := bit(class >= Later), &c.losses[row]
	l.hit, l.onset = l.hit|heavy, l.onset|sharp&-Ticks(struck)
	c.losing[row/64] |= uint64(bit(heavy != 0)) << (row % 64)
	c.sum.affected[row/64] |= uint64(struck) << (row % 64)
}

// takeMoves adds a relay's moves to the sum, each as a fate of one vote.
func (c *counter) takeMoves(relay, sender uint32) {
	m := &c.moves[relay]
	m[Partly], m[Clean], m[strayMove] = m[Partly]+m[strayMove], m[Clean]-m[strayMove], 0
	for move, n := range m {
		if n != 0 {
			v := vote(1)<<(move%starvedMove) | vote(move/starvedMove)<<starvedCounter
			*c.share(relay, c.sum.fateOf(standing{status: leftOut}, []cast{castOf(sender, v)}, &c.fates)) += n
		}
	}
	*m = moves{}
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
