package window

import (
	"math/bits"
	"slices"
)

// bankJudge is the judge for a bank of a bitmap. Where the judge has a bit for each tick, it has a seatSet. A seeded test holds the two to the same answers.
type bankJudge struct {
	*judge
	bitmap *bitmap
	// first is the bitmap's tick at which the ruler begins, and length is how many the ruler has. All other ticks here are the ruler's.
	first, length int
	// core lists the core's ticks.
	core []uint8

	// bank is the number of the present one.
	bank     int
	reported []seatSet
	// watched and quiet are by tick, and with the signs are the traces on the present sender. Quiet is only set if silenced is.
	watched, quiet [rulerTicks]seatSet
	silenced       bool
	// A sign counts only for the seats that counted has. If several columns have some, signs points to their union.
	signs   []signSet
	counted *[rulerTicks]seatSet
	union   [rulerTicks]signSet
	// saw follows from watched. While sawFor is not nil, both hold for any sender who is watched like that one.
	saw    sights
	sawFor *reading
	// lost is what the bank has lost of the probe's streams so far.
	lost struct {
		compared, affected seatSet
		hit, onset         [rulerTicks]seatSet
	}
	votes [voteKinds]seatSet
	// wide is memory for what is widened, and words for what is tallied.
	wide  [2][rulerTicks]signSet
	words [3][rulerTicks]seatSet
}

// reading is how the seats with one subscription are judged on one sender.
type reading struct {
	*selector
	// joined is nil if the sender's tracks are apart.
	joined  *column
	byTrack [][2]column
	// read has the ticks whose signs matter.
	read Ticks
	// A seat would have shown the episode if it watched on leastVouching of the vouching ticks.
	vouching      Ticks
	leastVouching int
	// fates has, by the place of a vote, one more than the number of its fate once that has been needed.
	fates [voteKinds]uint32
}

// The place of a vote is its class, plus starvedVotes if it is starved. That of unseen is the silent vote's.
const starvedVotes, voteKinds = int(unseen) + 1, 2 * (int(unseen) + 1)

func voteAt(place int) vote {
	if Class(place) == unseen {
		return 1 << silentCounter
	}
	return vote(1)<<(place%starvedVotes) | vote(place/starvedVotes)<<starvedCounter
}

// sights is a sight for each seat.
type sights struct {
	// seen counts the core's ticks that were watched.
	seen                     tallies
	wouldShow, missedOpening seatSet
}

func (b *bankJudge) open(j *judge, s *bitmap, first int) {
	b.judge, b.bitmap, b.first, b.length, b.core = j, s, first, bits.Len64(uint64(j.whole)), b.core[:0]
	for rest := j.Core & j.whole; rest != 0; rest &= rest - 1 {
		b.core = append(b.core, uint8(rest.First()))
	}
	clear(b.watched[b.length:]) // the opening may lie past the ruler's end
}

func (b *bankJudge) turnTo(bank int) {
	b.bank, b.reported, b.sawFor = bank, b.bitmap.reportedBy(bank)[b.first:][:b.length], nil
}

func (b *bankJudge) appendReadings(all []reading, t *table, subscription uint32) []reading {
	selectors := b.selectorsFor(subscription)
	for i := range selectors {
		h := reading{selector: &selectors[i], byTrack: t.byTrack, read: b.whole}
		if b.Roll != 0 && !h.probed || b.Roll == 0 && len(h.tracks) == 0 {
			continue
		}
		if !h.lost {
			h.read &= b.around | b.Core | b.Lead
		}
		if b.Roll == 0 && h.read != 0 && t.joinsSender(h.sender) {
			h.joined = b.columnFor(t, h.sender)
		}
		h.vouching = b.vouching(h.unsent)
		for h.leastVouching <= rulerTicks && !b.vouches(h.leastVouching, h.vouching) {
			h.leastVouching++
		}
		all = append(all, h)
	}
	return all
}

// votesOn returns the seats that cast each vote on a sender, by its place.
func (b *bankJudge) votesOn(h *reading, present seatSet) *[voteKinds]seatSet {
	b.votes = [voteKinds]seatSet{}
	if b.Roll != 0 {
		heard := anyOn(b.reported, b.Roll&b.whole)
		b.votes[Heard], b.votes[Unheard] = present&heard, present&^heard
		return &b.votes
	}
	b.join(h)
	judged, struck := b.classify(present)
	switch {
	case h.lost:
		b.noteLosses(judged, struck)
	case b.silenced:
		silent := b.tally(&b.quiet, b.Core&b.whole)
		b.votes[unseen] = present &^ judged & silent.atLeast(max(1, b.Need))
	}
	return &b.votes
}

var (
	noSigns   [rulerTicks]signSet
	everybody = [rulerTicks]seatSet(slices.Repeat([]seatSet{^seatSet(0)}, rulerTicks))
)

// tileOf returns the present bank's signs in a column, on the ruler. Either may be nil.
func (b *bankJudge) tileOf(c *column) []signSet {
	if c == nil || c.tile(b.bank) == nil {
		return nil
	}
	return c.tile(b.bank)[b.first:][:b.length]
}

// join is selector.join.
func (b *bankJudge) join(h *reading) {
	b.silenced, b.signs, b.counted = false, noSigns[:b.length], &b.watched
	if joined := b.tileOf(h.joined); joined != nil {
		b.signs = joined
	}
	for i := 0; i < len(h.tracks) && b.bitmap.banks[b.bank].byTrack; i++ {
		t := &h.tracks[i]
		loss, silence := b.tileOf(&h.byTrack[t.index()][0]), b.tileOf(&h.byTrack[t.index()][1])
		if loss == nil && silence == nil {
			continue
		}
		if b.counted != &everybody {
			clear(b.union[:b.length])
			b.addSigns(b.signs, h.read&h.steady.watched)
			b.signs, b.counted = b.union[:b.length], &everybody
		}
		b.addSigns(loss, h.read&^t.idle)
		if t.vouched {
			b.addSigns(silence, h.read&^t.idle)
		} else {
			b.silenced = b.silenced || silence != nil
		}
	}
	if was := b.sawFor; was != nil && !b.silenced && was.steady.watched == h.steady.watched && was.vouching == h.vouching {
		return
	}
	b.sawFor = h
	if b.silenced {
		b.watchThroughSilence(h)
		b.sawFor = nil
	} else {
		for tick, seats := range b.reported {
			b.watched[tick%rulerTicks] = seats & h.steady.watched.all(tick)
		}
	}
	b.see(h)
}

// all is every seat if the set has a tick, and otherwise none.
func (t Ticks) all(tick int) seatSet { return -seatSet(t >> (tick % rulerTicks) & 1) }

func (b *bankJudge) addSigns(tile []signSet, counted Ticks) {
	if tile == nil {
		return
	}
	for ; counted != 0; counted &= counted - 1 {
		tick := counted.First() % rulerTicks
		from, to, seats := &tile[tick], &b.union[tick], b.reported[tick]
		to.touched |= from.touched & seats
		to.heavy |= from.heavy & seats
		to.sharp |= from.sharp & seats
		to.starved |= from.starved & seats
	}
}

// watchThroughSilence is for a sender of whom the probe does not know when they were idle.
func (b *bankJudge) watchThroughSilence(h *reading) {
	clear(b.watched[:b.length])
	clear(b.quiet[:b.length])
	for i := range h.tracks {
		t := &h.tracks[i]
		silences := b.tileOf(&h.byTrack[t.index()][1])
		for tick, seats := range b.reported {
			var silent seatSet
			if silences != nil && !t.vouched {
				silent = silences[tick].touched
			}
			counted := seats &^ t.idle.all(tick)
			b.watched[tick] |= counted &^ silent
			b.quiet[tick] |= counted & silent
		}
	}
}

// see is sightOf.
func (b *bankJudge) see(h *reading) {
	saw := &b.saw
	saw.seen = b.tally(&b.watched, b.Core&b.whole)
	vouched := saw.seen
	if h.vouching != b.Core&b.whole {
		vouched = b.tally(&b.watched, h.vouching)
	}
	saw.wouldShow, saw.missedOpening = saw.seen.atLeast(1)&vouched.atLeast(h.leastVouching), -seatSet(bit(b.Opening == 0))
	for rest := b.Opening; rest != 0; rest &= rest - 1 {
		saw.missedOpening |= ^b.watched[rest.First()%rulerTicks]
	}
}

// classify fills in the votes of the classes. It returns the seats that have one, and those of them that are Later or worse.
func (b *bankJudge) classify(present seatSet) (judged, struck seatSet) {
	heavy, touched := b.words[0][:len(b.core)], b.words[1][:len(b.core)]
	signs := b.signs
	if b.Slack > 0 {
		signs = b.widened()
	}
	var everHeavy, everTouched, opened seatSet
	for i, tick := range b.core {
		c, seen := &signs[tick], b.watched[tick%rulerTicks]&present
		heavy[i], touched[i] = c.heavy&seen, c.touched&seen
		everHeavy, everTouched = everHeavy|heavy[i], everTouched|touched[i]
	}
	for opening := b.Opening & b.Core & b.whole; opening != 0; opening &= opening - 1 {
		opened |= signs[opening.First()].touched & b.watched[opening.First()%rulerTicks]
	}
	fromOpening, shown := opened|b.saw.missedOpening, b.saw.wouldShow&present
	struck = b.mostly(heavy, everHeavy)
	grazed := b.mostly(touched, everTouched&^struck&shown&fromOpening)
	rest := shown &^ struck &^ grazed
	b.votes[Clean], b.votes[Partly] = rest&^everTouched, rest&everTouched
	if struck|grazed == 0 {
		return shown, 0
	}
	var before seatSet
	for lead := b.Lead & b.whole; lead != 0; lead &= lead - 1 {
		before |= b.signs[lead.First()].sharp & b.counted[lead.First()%rulerTicks]
	}
	hungry := b.hungry(struck | grazed)
	for class, seats := range [...]seatSet{grazed, struck &^ fromOpening, struck & fromOpening & before, struck & fromOpening &^ before} {
		b.votes[int(Grazed)+class], b.votes[starvedVotes+int(Grazed)+class] = seats&^hungry, seats&hungry
	}
	return shown | struck, struck
}

// widened has, by tick, what is touched and heavy within the slack of it. Each pass reaches three times as far as the one before.
func (b *bankJudge) widened() []signSet {
	wide, spare := b.wide[0][:len(b.signs)], b.wide[1][:len(b.signs)]
	for tick, counted := range b.counted[:len(wide)] {
		wide[tick].touched, wide[tick].heavy = b.signs[tick].touched&counted, b.signs[tick].heavy&counted
	}
	for reach, slack := 0, min(b.Slack, rulerTicks); reach < slack; wide, spare = spare, wide {
		step := min(2*reach+1, slack-reach)
		for tick := range wide {
			before, after := &wide[max(0, tick-step)], &wide[min(len(wide)-1, tick+step)]
			spare[tick].touched, spare[tick].heavy = before.touched|wide[tick].touched|after.touched, before.heavy|wide[tick].heavy|after.heavy
		}
		reach += step
	}
	return wide
}

// mostly returns those of some seats that have as many of the core's ticks as they need. They all have one.
func (b *bankJudge) mostly(byTick []seatSet, among seatSet) seatSet {
	if among == 0 {
		return 0
	}
	n := tallyOf(byTick)
	return among & (n.atLeast(b.Need) | n.doubledReaches(1, &b.saw.seen))
}

// hungry returns those of some seats that were missing packets for a quarter of the time in which they were hit.
func (b *bankJudge) hungry(among seatSet) seatSet {
	hit, starved := b.words[0][:len(b.core)], b.words[1][:len(b.core)]
	var ever, fed seatSet
	for i, tick := range b.core {
		c := &b.signs[tick]
		touched := c.touched & b.counted[tick%rulerTicks] & among
		hit[i], starved[i] = touched, touched&c.starved
		ever, fed = ever|touched&c.starved, fed|touched&^c.starved
	}
	if ever&fed == 0 {
		return ever
	}
	all, part := tallyOf(hit), tallyOf(starved)
	return ever & part.doubledReaches(2, &all)
}

func (b *bankJudge) noteLosses(judged, struck seatSet) {
	lost := &b.lost
	lost.compared, lost.affected = lost.compared|judged, lost.affected|struck
	signs := b.signs
	counted, hit, onset := b.counted[:len(signs)], lost.hit[:len(signs)], lost.onset[:len(signs)]
	for tick := range signs {
		hit[tick] |= signs[tick].heavy & counted[tick] & judged
	}
	for tick := 0; tick < len(signs) && struck != 0; tick++ {
		onset[tick] |= signs[tick].sharp & counted[tick] & struck
		struck &^= onset[tick] // only the first matters
	}
}

// anyOn returns the seats that have any of some ticks.
func anyOn(byTick []seatSet, ticks Ticks) (seats seatSet) {
	for ; ticks != 0; ticks &= ticks - 1 {
		seats |= byTick[ticks.First()]
	}
	return seats
}

// tally counts how many of some ticks each seat has.
func (b *bankJudge) tally(byTick *[rulerTicks]seatSet, ticks Ticks) tallies {
	words := b.words[2][:0]
	for ; ticks != 0; ticks &= ticks - 1 {
		words = append(words, byTick[ticks.First()%rulerTicks])
	}
	return tallyOf(words)
}

// tallies has a number of up to rulerTicks for each seat, as its binary digits from the lowest up.
type tallies [7]seatSet

// tallyOf counts in how many of some sets each seat is.
func tallyOf(sets []seatSet) tallies {
	var n0, n1, n2, n3, n4, n5, n6 seatSet // an array would not stay in registers
	var last [4]seatSet
	for len(sets) > 0 {
		if len(sets) < len(last) {
			copy(last[:], sets)
			sets = last[:]
		}
		var a, b, carry seatSet
		n0, a = addThree(n0, sets[0], sets[1])
		n0, b = addThree(n0, sets[2], sets[3])
		n1, carry = addThree(n1, a, b)
		n2, carry = n2^carry, n2&carry
		n3, carry = n3^carry, n3&carry
		n4, carry = n4^carry, n4&carry
		n5, n6, sets = n5^carry, n6|n5&carry, sets[4:]
	}
	return tallies{n0, n1, n2, n3, n4, n5, n6}
}

func addThree(a, b, c seatSet) (sum, carry seatSet) { return a ^ b ^ c, a&b | (a^b)&c }

func (n *tallies) atLeast(least int) seatSet {
	least = min(max(0, least), rulerTicks+1)
	reach := ^seatSet(0)
	for digit, seats := range n {
		_, reach = addThree(seats, seatSet(least>>digit&1)-1, reach)
	}
	return reach
}

// doubledReaches returns the seats whose number is at least the other, once it has been doubled so many times.
func (n *tallies) doubledReaches(times int, other *tallies) seatSet {
	reach := ^seatSet(0)
	for _, seats := range other[:times] {
		reach &^= seats
	}
	for digit, seats := range other[times:] {
		_, reach = addThree(n[digit], ^seats, reach)
	}
	for _, seats := range n[len(n)-times:] {
		reach |= seats
	}
	return reach
}
