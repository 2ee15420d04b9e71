package window

import (
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
)

// partial is how some sessions fared, in a legend's terms. Everything in it is a sum, so a session can be counted out again.
type partial struct {
	counters []counters // by cell
	turnouts []turnout  // by relay
	// changes is, for each tick, how many more sessions were hit than in the one before. A few relays have their own too.
	changes      Histogram
	relayChanges []*Histogram // by relay
	followed     []uint32     // those relays, the latest last
	onsets       Histogram
	sum          verdict.WitnessSum
	sources      []sending
}

// counters counts sessions by class, and then those that were starved and silent. The last takes the empty votes.
type counters [Classes + 3]int32

const (
	starvedCounter = Classes + iota
	silentCounter
)

type turnout struct{ compared, affected, moved, stayed int32 }

// sending is a session that was sending through a relay.
type sending struct{ slot, relay uint32 }

// fit makes room for all that a legend has numbered.
func (p *partial) fit(l *legend) {
	if len(p.counters) < len(l.cells.list) || len(p.turnouts) < len(l.relays.list) {
		p.counters = lengthened(p.counters, len(l.cells.list))
		p.turnouts, p.relayChanges = lengthened(p.turnouts, len(l.relays.list)), lengthened(p.relayChanges, len(l.relays.list))
	}
}

func lengthened[T any](list []T, length int) []T {
	return append(list, make([]T, max(0, length-len(list)))...)
}

// follow starts a relay's own changes, and reports whether they are new. It needs a legend that has the relay.
func (p *partial) follow(l *legend, relay uint32) (fresh bool) {
	if p.fit(l); p.relayChanges[relay] != nil {
		return false
	}
	// With more relays than this, each has so few sessions that counting them again is cheap.
	const mostFollowed = 8
	if len(p.followed) == mostFollowed {
		p.relayChanges[p.followed[0]] = nil
	}
	p.relayChanges[relay], p.followed = new(Histogram), appendDroppingFirst(p.followed, relay, mostFollowed)
	return true
}

// clone returns a copy that follows at most one relay.
func (p *partial) clone(relay uint32, known bool) *partial {
	c := *p
	c.counters, c.turnouts, c.sources = slices.Clone(p.counters), slices.Clone(p.turnouts), slices.Clone(p.sources)
	if c.relayChanges, c.followed = make([]*Histogram, len(p.relayChanges)), nil; known {
		c.relayChanges[relay] = new(*p.relayChanges[relay])
	}
	return &c
}

// count counts a session in, or out if n is -1.
func (p *partial) count(j *judge, f *finding, v *view, r *roster.Roster, slot uint32, n int32) {
	if f.status == absent {
		return
	}
	p.countOn(j, f, v, n)
	p.countTimes(f, n)
	if f.status >= spared {
		var one verdict.WitnessSum
		one.Add(r.Hash(slot), f.status == affected)
		p.sum.Merge(verdict.WitnessSum{one[0] * uint64(n), one[1] * uint64(n)})
	}
	if f.sends && n > 0 {
		p.sources = append(p.sources, sending{slot, v.relay})
	} else if f.sends {
		p.sources = slices.DeleteFunc(p.sources, func(s sending) bool { return s.slot == slot })
	}
}

// countOn counts, for n sessions that are not absent, all that goes by their relay.
func (p *partial) countOn(j *judge, f *finding, v *view, n int32) {
	p.fit(j.legend)
	for i, cast := range j.votes[f.votes:][:len(v.cells)] {
		p.counters[v.cells[i]].add(cast, n)
	}
	if f.status < spared {
		return
	}
	t := &p.turnouts[v.relay]
	if t.compared += n; f.status == affected {
		if t.affected += n; f.moved {
			t.moved += n
		} else if f.stayed {
			t.stayed += n
		}
	}
	if own := p.relayChanges[v.relay]; own != nil {
		own.addEdges(f.hit, n)
	}
}

// countTimes counts when n sessions were hit.
func (p *partial) countTimes(f *finding, n int32) {
	if p.changes.addEdges(f.hit, n); f.status == affected && int(f.onset) < len(p.onsets) {
		p.onsets[f.onset] += n
	}
}

func (c *counters) add(cast vote, n int32) {
	c[bits.TrailingZeros8(uint8(cast))] += n
	c[starvedCounter] += n & -int32(cast>>starvedCounter&1)
}

// fill sets an outcome's counts, and reports whether it counts anybody.
func (c *counters) fill(o *Outcome) (counted bool) {
	sessions := c[silentCounter]
	for class := range o.Classes {
		o.Classes[class], sessions = int(c[class]), sessions|c[class]
	}
	o.Starved, o.Silent = int(c[starvedCounter]), int(c[silentCounter])
	return sessions != 0
}

// addEdges notes only where each run of ticks starts and ends.
func (h *Histogram) addEdges(hit Ticks, n int32) {
	for edges := hit ^ hit<<1; edges != 0; n, edges = -n, edges&(edges-1) {
		h[edges.First()%len(h)] += n
	}
}

func (h *Histogram) add(other *Histogram) {
	for tick, n := range other {
		h[tick] += n
	}
}

// summed returns the histogram that has these changes from tick to tick.
func (h *Histogram) summed() (sums Histogram) {
	var n int32
	for tick, change := range h {
		n += change
		sums[tick] = n
	}
	return sums
}

// answer puts the counts in words. It leaves out the witnesses.
func (p *partial) answer(j *judge, r *roster.Roster) ProbeAnswer {
	l := j.legend
	l.sort()
	p.fit(l)
	a := ProbeAnswer{
		Outcomes: spareOutcomes.take(len(l.cellOrder)), Turnouts: spareTurnouts.take(len(l.relayOrder)),
		Onsets: p.onsets, All: p.changes.summed(), Sum: p.sum, Limit: max(0, j.Witnesses),
	}
	for _, number := range l.cellOrder {
		c, n := l.cells.list[number], len(a.Outcomes)
		if o := &a.Outcomes[:n+1][n]; p.counters[number].fill(o) {
			o.From, o.Relay, o.By, a.Outcomes = l.senders.list[c.sender], l.relays.list[c.relay], "", a.Outcomes[:n+1]
		}
	}
	for _, relay := range l.relayOrder {
		if t := &p.turnouts[relay]; t.compared != 0 {
			a.Turnouts = append(a.Turnouts, Turnout{l.relays.list[relay], int(t.compared), int(t.affected), int(t.moved), int(t.stayed)})
		}
	}
	if near, known := l.relays.numbers[j.Near]; known {
		a.Near = p.relayChanges[near].summed()
	}
	for _, s := range p.sources {
		a.Sources = append(a.Sources, Source{r.Participant(s.slot), l.relays.list[s.relay]})
	}
	sortBy(a.Sources, compareSources)
	a.Sources = slices.Compact(a.Sources)
	return a
}

func (p *partial) bytes() int {
	const fixed, cell, relay, followed, source = 768, 36, 24, 256, 8
	return fixed + cell*cap(p.counters) + relay*cap(p.turnouts) + followed*len(p.followed) + source*cap(p.sources)
}
