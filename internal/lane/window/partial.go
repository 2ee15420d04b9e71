package window

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/roster"
)

// partial is how some sessions fared, in a legend's terms. Everything in it is a sum, so a session can be counted out again.
type partial struct {
	count
	// changes is, for each tick, how many more sessions were hit than in the one before.
	changes, onsets Histogram
	sum             verdict.WitnessSum
	sources         []sending
	// hits is when some sessions were hit, and on which relay: those that answer is not told of in another way.
	hits []relayHit
	// statuses and hitOf are by story, for those that a raster had when it was counted.
	statuses []status
	hitOf    []Ticks
}

// sending is a session that was sending through a relay.
type sending struct{ slot, relay uint32 }

type relayHit struct {
	hit      Ticks
	relay    uint32
	sessions int32
}

// clone returns a copy that can be counted on without a change to p.
func (p *partial) clone() *partial {
	c := *p
	c.fates, c.casts, c.entries = slices.Clip(p.fates), slices.Clip(p.casts), slices.Clip(p.entries)
	c.sources, c.hits = slices.Clone(p.sources), slices.Clip(p.hits)
	return &c
}

// add counts a session in, or out if n is -1. It must be the one that was judged last, and its finding must have a relay.
func (p *partial) add(j *judge, f *finding, slot uint32, hash [2]uint64, n int32) {
	if f.status == absent {
		return
	}
	p.addShare(f.relay, p.fateOf(f.standing, j.casts, &j.fates), n)
	p.addTimes(f, n)
	if f.status >= spared {
		addWitness(&p.sum, hash, f.status == affected, n)
	}
	if f.sends && n > 0 {
		p.sources = append(p.sources, sending{slot, f.relay})
	} else if f.sends {
		p.sources = slices.DeleteFunc(p.sources, func(s sending) bool { return s.slot == slot })
	}
}

func (p *partial) addShare(relay, fate uint32, n int32) {
	if !p.fates[fate].empty() {
		p.entries = append(p.entries, share{relay, fate, n})
	}
}

// addTimes counts when n sessions were hit.
func (p *partial) addTimes(f *finding, n int32) {
	p.changes.addEdges(f.hit, n)
	if f.status == affected && int(f.onset) < len(p.onsets) {
		p.onsets[f.onset] += n
	}
}

func (p *partial) addHit(f *finding, n int32) {
	if f.hit != 0 {
		p.hits = append(p.hits, relayHit{f.hit, f.relay, n})
	}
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

// sumUp turns the changes from tick to tick into the numbers at each.
func (h *Histogram) sumUp() {
	var n int32
	for tick := range h {
		n += h[tick]
		h[tick] = n
	}
}

// answer fills in all but the witnesses. The answer's Near must have the changes on the probe's relay that are not among the hits.
func (p *partial) answer(a *ProbeAnswer, l *legend, near uint32, r *roster.Roster) {
	c := p.count
	c.relays, c.senders = l.relays, l.senders.list
	a.counts, a.Onsets, a.All, a.Sum = []*count{&c}, p.onsets, p.changes, p.sum
	for _, one := range p.hits {
		if one.relay == near {
			a.Near.addEdges(one.hit, one.sessions)
		}
	}
	a.All.sumUp()
	a.Near.sumUp()
	if len(p.sources) == 0 {
		return
	}
	relays := l.relays.list()
	for _, s := range p.sources {
		a.Sources = append(a.Sources, Source{r.Participant(s.slot), relays[s.relay]})
	}
	sortBy(a.Sources, compareSources)
	a.Sources = slices.Compact(a.Sources)
}

// near returns the number of the probe's relay, or noRelay if nobody was on it.
func (j *judge) near() uint32 {
	if number, known := j.legend.relays.find(j.Near); known {
		return number
	}
	return noRelay
}

func (p *partial) bytes() int {
	const fixed, source, hit = 768, 8, 16
	return fixed + p.count.bytes() + source*cap(p.sources) + hit*cap(p.hits) + 9*cap(p.statuses)
}
