package window

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
)

// partial is how some sessions fared, in a legend's terms. Everything in it is a sum, so a session can be counted out again.
type partial struct {
	count
	// changes is, for each tick, how many more sessions were hit than in the one before. Edges has the same by relay.
	changes, onsets Histogram
	edges           []edge
	sum             verdict.WitnessSum
	sources         []sending
	// compared and affected have the witnesses' slots, if it is of a whole lane.
	compared, affected rowSet
}

// sending is a session that was sending through a relay.
type sending struct{ slot, relay uint32 }

// edge is how many more sessions on a relay were hit in a tick than in the one before.
type edge struct {
	// place is the relay's number times rulerTicks, plus the tick.
	place    uint32
	sessions int32
}

// add counts a session in, or out if n is -1. It must be the one that was judged last.
func (p *partial) add(j *judge, f *fared, slot uint32, hash [2]uint64, n int32) {
	if f.status == absent {
		return
	}
	if fate := p.fateOf(f.standing, j.casts, &j.fates); !p.fates[fate].empty() {
		p.entries = append(p.entries, share{f.relay, fate, n})
	}
	p.changes.addEdges(f.hit, n)
	for edges, sessions := f.hit^f.hit<<1, n; edges != 0; edges, sessions = edges&(edges-1), -sessions {
		p.edges = append(p.edges, edge{f.relay*rulerTicks + uint32(edges.First()), sessions})
	}
	p.addStanding(f, slot, hash, n)
}

// addStanding counts all of a finding that does not go by relay.
func (p *partial) addStanding(f *fared, slot uint32, hash [2]uint64, n int32) {
	if f.status == affected && int(f.onset) < len(p.onsets) {
		p.onsets[f.onset] += n
	}
	if f.status >= spared {
		addWitness(&p.sum, hash, f.status == affected, n)
	}
	if f.sends && n > 0 {
		p.sources = append(p.sources, sending{slot, f.relay})
	} else if f.sends {
		p.sources = slices.DeleteFunc(p.sources, func(s sending) bool { return s.slot == slot })
	}
}

// addWitness adds a witness to a sum n times, which may be -1.
func addWitness(sum *verdict.WitnessSum, hash [2]uint64, affected bool, n int32) {
	var one verdict.WitnessSum
	one.Add(hash, affected)
	sum[0] += one[0] * uint64(n)
	sum[1] += one[1] * uint64(n)
}

// takeEdges adds a relay's changes, and leaves them zero. It has no branch on them, as about half are.
func (p *partial) takeEdges(relay uint32, changes []int32) {
	n := len(p.edges)
	edges := slices.Grow(p.edges, len(changes))[:n+len(changes)]
	for tick, sessions := range changes {
		p.changes[tick%rulerTicks] += sessions
		edges[n], changes[tick] = edge{relay*rulerTicks + uint32(tick), sessions}, 0
		n += int(bit(sessions != 0))
	}
	p.edges = edges[:n]
}

func (p *partial) setStatus(slot uint32, s status) {
	p.compared, p.affected = p.compared.forRows(int(slot)+1), p.affected.forRows(int(slot)+1)
	p.compared.set(slot, s >= spared)
	p.affected.set(slot, s == affected)
}

// witnessed returns the status of a witness, and absent for anybody else.
func (p *partial) witnessed(slot uint32) status {
	if !p.compared.has(slot) {
		return absent
	}
	return spared + status(bit(p.affected.has(slot)))
}

// trimmed returns a copy that takes no more memory than it must, and shares none.
func (p *partial) trimmed() *partial {
	c := *p
	c.fates, c.casts, c.edges = slices.Clone(p.fates), slices.Clone(p.casts), slices.Clone(p.edges)
	c.entries = slices.Clone(slices.DeleteFunc(p.entries, func(s share) bool { return s.sessions == 0 || p.fates[s.fate].empty() }))
	c.sources, c.compared, c.affected = slices.Clone(p.sources), slices.Clone(p.compared), slices.Clone(p.affected)
	return &c
}

// reset empties it, and keeps its memory.
func (p *partial) reset() {
	*p = partial{
		count: count{fates: p.fates[:0], casts: p.casts[:0], entries: p.entries[:0]},
		edges: p.edges[:0], sources: p.sources[:0], compared: p.compared[:0], affected: p.affected[:0],
	}
}

// amendment returns an empty count, in which some of p's sessions can be counted out and in again without a change to p.
// It takes over the sources, which are a list and no sum.
func (p *partial) amendment() *partial { return &partial{sources: slices.Clone(p.sources)} }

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

// sumUp turns the changes from tick to tick into the numbers at each.
func (h *Histogram) sumUp() {
	var n int32
	for tick := range h {
		n += h[tick]
		h[tick] = n
	}
}

// answer fills in all but the witnesses, from a count and any amendment of it.
func (j *judge) answer(a *ProbeAnswer, r *roster.Roster, parts ...*partial) {
	l := j.legend
	near, anybodyNear := l.relays.find(j.Near)
	for _, p := range parts {
		c := p.count
		c.relays, c.senders = l.relays, l.senders.list
		a.counts = append(a.counts, &c)
		a.Onsets.add(&p.onsets)
		a.All.add(&p.changes)
		a.Sum.Merge(p.sum)
		for _, e := range p.edges {
			if anybodyNear && e.place/rulerTicks == near {
				a.Near[e.place%rulerTicks] += e.sessions
			}
		}
	}
	a.All.sumUp()
	a.Near.sumUp()
	relays := l.relays.list()
	for _, s := range parts[len(parts)-1].sources {
		a.Sources = append(a.Sources, Source{r.Participant(s.slot), relays[s.relay]})
	}
	if len(a.Sources) > 1 {
		sortBy(a.Sources, compareSources)
		a.Sources = slices.Compact(a.Sources)
	}
}

func (p *partial) bytes() int {
	const fixed, source, edge = 768, 8, 8
	return fixed + p.count.bytes() + source*cap(p.sources) + edge*cap(p.edges) + 8*(cap(p.compared)+cap(p.affected))
}
