package window

import "slices"

// This is the counter's second pass. It takes a batch of trails through several short loops, one after the other.
// The compiler keeps a short loop's values in registers, and none has a branch on how a session fared.

// signs is the second pass's memory.
type signs struct {
	// glimpses is by the number of a pattern of presence.
	glimpses [256]glimpse
	// grave has the indexes of the batch's trails that are more than stray losses, and gathered has those trails.
	grave    [256]uint8
	gathered [256]gathered
}

// glimpse is what those who have one pattern of presence saw of a sender.
type glimpse struct {
	sight
	// near is the page's ticks on which a sign counts as in the core.
	near pageTicks
	// Up to mostStrays ticks of light signs on those, a session is Partly hit at most. It is -1 for oddPattern.
	mostStrays int
	// shown is 1 if they would have shown the episode.
	shown int32
}

// gathered is a trail on the ruler, while it counted.
type gathered struct {
	touched, heavy, sharp, starved Ticks
	row                            uint32
	seat                           seat
	class                          Class
}

// countSigns is the second pass, for the sender of a track. If they are joined, the probe treats all their tracks as it does that one.
func (c *counter) countSigns(of watchedTrack, column *column, relays int) {
	if len(column.heads) == 0 {
		return
	}
	column.keepInOrder()
	of.ticks = c.whole
	ch := c.selectorOf([]watchedTrack{of}, c.whole)
	for i, pattern := range c.patterns {
		c.glimpses[i] = c.glimpseOf(&ch, pattern)
	}
	c.glimpses[oddPattern].mostStrays = -1
	for heads := range slices.Chunk(column.heads, len(c.grave)) {
		batch := c.gather(&ch, column, heads, c.countStrays(heads))
		c.countGathered(batch)
		if ch.lost {
			c.noteLosses(batch)
		}
	}
	// A client may invent any number of senders and of relays, so the cost must not be their product.
	if len(column.heads) >= relays {
		for relay := range uint32(relays) {
			c.takeMoves(relay, ch.sender)
		}
		return
	}
	for i := range column.heads {
		c.takeMoves(c.table.views[column.heads[i].row].relay, ch.sender)
	}
}

func (c *counter) glimpseOf(ch *selector, present Ticks) glimpse {
	saw := c.sightOf(ch.steady.watched&present, ch.unsent)
	slack := min(max(0, c.Slack), rulerTicks)
	return glimpse{
		sight: saw, near: c.ruler.onPage((saw.watched & c.Core).widen(slack) & saw.watched),
		mostStrays: (saw.need - 1) / (2*slack + 1), shown: int32(bit(saw.traits&wouldShow != 0)),
	}
}

// countStrays counts those who have only lost a packet now and then, as nearly all with a sign have. It returns the indexes of the others.
func (c *counter) countStrays(heads []head) (grave []uint8) {
	n := 0
	for i := range heads {
		h := &heads[i]
		at := c.seats[h.row]
		saw := &c.glimpses[at.pattern()]
		near := (h.touched[0]&saw.near[0] | h.touched[1]&saw.near[1]).Len()
		stray := bit(near+int(h.graded)*rulerTicks <= saw.mostStrays)
		c.moves[at.relay()][strayMove] += int32(stray&bit(near > 0)) & saw.shown
		c.grave[uint8(n)] = uint8(i)
		n += int(stray ^ 1)
	}
	return c.grave[:n]
}

// gather puts some trails on the ruler. It counts the few sessions that are out of the ordinary by themselves.
func (c *counter) gather(ch *selector, column *column, heads []head, indexes []uint8) []gathered {
	var spare grades
	n := 0
	for _, i := range indexes {
		h := &heads[i]
		at := c.seats[h.row]
		if h.graded&hasTracks != 0 || at.pattern() == oddPattern {
			c.countByTrack(h.row, ch.sender, column)
			continue
		}
		g, counted, one := column.gradesOf(h, &spare), ch.steady.watched&c.present[h.row], &c.gathered[uint8(n)]
		one.touched, one.heavy = c.ruler.cut(&h.touched)&counted, c.ruler.cut(&g.heavy)&counted
		one.sharp, one.starved = c.ruler.cut(&g.sharp)&counted, c.ruler.cut(&g.starved)&counted
		one.row, one.seat = h.row, at
		// Heavy signs count at any time, and others only near the core.
		n += int(bit(one.heavy|one.touched&c.around != 0))
	}
	return c.gathered[:n]
}

// countGathered corrects some sessions' votes, and notes their classes.
func (c *counter) countGathered(batch []gathered) {
	for i := range batch {
		one := &batch[i]
		saw := &c.glimpses[one.seat.pattern()]
		class, v := c.classify(saw.sight, one.touched, one.heavy, one.sharp, one.starved)
		moves := &c.moves[one.seat.relay()]
		moves[(int(class)+starvedMove*int(v>>starvedCounter&1))%len(moves)] += int32(bit(class != unseen))
		moves[Clean] -= saw.shown
		one.class = class
	}
}

func (c *counter) noteLosses(batch []gathered) {
	for i := range batch {
		if one := &batch[i]; one.class != unseen {
			c.noteLoss(one.row, one.class, one.heavy, one.sharp)
		}
	}
}

// countByTrack corrects a session's vote on a sender by all of its trails on their tracks.
func (c *counter) countByTrack(row, sender uint32, column *column) {
	if c.present[row]&c.Core == 0 {
		return
	}
	selectors := c.selectorsFor(c.table.views[row].subscription)
	i, takenIn := slices.BinarySearchFunc(selectors, sender, func(ch selector, sender uint32) int { return int(ch.sender) - int(sender) })
	if !takenIn || len(selectors[i].tracks) == 0 {
		return
	}
	ch, moves := &selectors[i], &c.moves[c.table.views[row].relay]
	trails := column.appendTrail(c.story.trails[:0], column.find(row), ch.tracks[0].track, false)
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
