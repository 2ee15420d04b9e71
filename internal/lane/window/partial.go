package window

import (
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/sorted"
)

// partial is how some sessions fared, whoever asks. Where it adjusts another, its counts may be below zero.
// It does not change once it is made.
type partial struct {
	outcomes []Outcome
	turnouts []Turnout
	// changes is that of each turnout's relay, and allChanges their sum.
	changes    []*Histogram
	allChanges Histogram
	onsets     Histogram
	sum        verdict.WitnessSum
	sources    []sending
	// unjoined lists the sessions with an interval that stands alone. The scan has left those intervals out.
	unjoined []uint32

	statuses []status // by slot
	// judged is how many sessions had to be judged one by one.
	judged int
}

// sending is a session that was sending through a relay.
type sending struct {
	slot  uint32
	relay string
}

// drain returns what has been counted, and starts again from nothing.
func (c *scanner) drain() *partial {
	p := &partial{onsets: c.onsets, sum: c.sum, sources: c.sources, unjoined: c.unjoined}
	c.onsets, c.sum, c.sources, c.unjoined = Histogram{}, verdict.WitnessSum{}, nil, nil
	relays := slices.AppendSeq(make([]*relay, 0, len(c.relays)), maps.Values(c.relays))
	relays = slices.DeleteFunc(relays, func(r *relay) bool { return !c.settle(r) })
	slices.SortFunc(relays, func(a, b *relay) int { return strings.Compare(a.Relay, b.Relay) })
	p.outcomes, p.turnouts, p.changes = c.drainOutcomes(relays), make([]Turnout, len(relays)), make([]*Histogram, len(relays))
	for i, r := range relays {
		p.turnouts[i], p.changes[i] = r.Turnout, r.changes
		p.allChanges.add(r.changes)
		r.Turnout, r.changes = Turnout{Relay: r.Relay}, nil
	}
	return p
}

// settle counts the untroubled sessions, and reports whether the relay has any count.
func (c *scanner) settle(r *relay) (counted bool) {
	for number := r.newest; number != 0; number = c.views[number].earlier {
		v := &c.views[number]
		for i := range v.selectors {
			if v.selectors[i].spared == Clean {
				v.counters[i][Clean] += v.untroubled
			}
			counted = counted || v.counters[i] != counters{}
		}
		if v.compared {
			r.Compared += int(v.untroubled)
		}
		v.untroubled = 0
	}
	return counted || r.changes != nil || r.Turnout != Turnout{Relay: r.Relay}
}

// drainOutcomes takes the counters of the relays' views. The relays and the senders are in order, so little is left to sort.
func (c *scanner) drainOutcomes(relays []*relay) []Outcome {
	views := make([]*view, 0, len(relays))
	for _, r := range relays {
		first := len(views)
		for number := r.newest; number != 0; number = c.views[number].earlier {
			views = append(views, &c.views[number])
		}
		slices.SortFunc(views[first:], func(a, b *view) int { return strings.Compare(a.by, b.by) })
	}
	each := func(visit func(v *view, sender uint32, cast *counters)) {
		for _, v := range views {
			for i := range v.counters {
				if v.counters[i] != (counters{}) {
					visit(v, v.selectors[i].sender, &v.counters[i])
				}
			}
		}
	}
	starts := make([]int, len(c.senders)+1)
	each(func(_ *view, sender uint32, _ *counters) { starts[sender+1]++ })
	for sender := range c.senders {
		starts[sender+1] += starts[sender]
	}
	all, ends := make([]Outcome, starts[len(c.senders)]), slices.Clone(starts)
	each(func(v *view, sender uint32, cast *counters) {
		if last := ends[sender] - 1; last < starts[sender] || all[last].Relay != v.relay.Relay || all[last].By != v.by {
			o := &all[last+1]
			o.From, o.Relay, o.By = c.senders[sender], v.relay.Relay, v.by
			ends[sender]++
		}
		o := &all[ends[sender]-1]
		for class := range o.Classes {
			o.Classes[class] += int(cast[class])
		}
		o.Starved, o.Silent, *cast = o.Starved+int(cast[starvedCounter]), o.Silent+int(cast[silentCounter]), counters{}
	})
	packed := 0
	for sender := range c.senders {
		if packed < starts[sender] {
			copy(all[packed:], all[starts[sender]:ends[sender]])
		}
		packed += ends[sender] - starts[sender]
	}
	return all[:packed]
}

func (h *Histogram) add(other *Histogram) {
	if other == nil {
		return
	}
	for tick, n := range other {
		h[tick] += n
	}
}

// addChanges adds the histogram that has these changes from tick to tick.
func (h *Histogram) addChanges(changes *Histogram) {
	if changes == nil {
		return
	}
	var n int32
	for tick, change := range changes {
		n += change
		h[tick] += n
	}
}

// count adds a scan's counts, for a probe near a relay.
func (a *ProbeAnswer) count(p *partial, near string) {
	a.Outcomes = sorted.Merge(a.Outcomes, p.outcomes, compareOutcomes, (*Outcome).add)
	a.Turnouts = sorted.Merge(a.Turnouts, p.turnouts, compareTurnouts, (*Turnout).add)
	a.Onsets.add(&p.onsets)
	a.All.addChanges(&p.allChanges)
	if i, found := slices.BinarySearchFunc(p.turnouts, near, func(t Turnout, name string) int { return strings.Compare(t.Relay, name) }); found {
		a.Near.addChanges(p.changes[i])
	}
	a.Sum.Merge(p.sum)
}

func (a *ProbeAnswer) dropEmpty() {
	a.Outcomes = slices.DeleteFunc(a.Outcomes, func(o Outcome) bool { return o.Classes == [Classes]int{} && o.Silent == 0 })
	a.Turnouts = slices.DeleteFunc(a.Turnouts, func(t Turnout) bool { return t.Compared == 0 })
}

// sourcesBeside returns the sources that are not among the sorted slots.
func (p *partial) sourcesBeside(slots []uint32) []sending {
	return slices.DeleteFunc(slices.Clone(p.sources), func(s sending) bool {
		_, among := slices.BinarySearch(slots, s.slot)
		return among
	})
}

func (p *partial) bytes() int {
	const fixed, outcome, relay, source = 1024, 112, 448, 24
	return fixed + outcome*cap(p.outcomes) + relay*len(p.turnouts) + source*cap(p.sources) + 4*cap(p.unjoined) + len(p.statuses)
}
