package placement

import (
	"cmp"
	"slices"
)

const (
	// leaderWeight is what leading a shard costs a node, as a multiple of following it.
	leaderWeight = 2
	// A cluster is uneven when its busiest node has unevenAbove times the mean load, and is then brought under evenBelow.
	unevenAbove, evenBelow = 1.15, 1.08
	// leastGain is the share of the mean by which a step must relieve the busier of its two nodes.
	leastGain = 0.02
	// idleBytes a second on the mean node, some 400 reports, are too few to tell shards apart.
	idleBytes = 32 << 10
)

// Load is the bytes a second that enter each shard's log.
type Load []float64

func (l Load) of(shard int) float64 {
	if shard < len(l) {
		return l[shard]
	}
	return 0
}

// share is what the copy at some place among a shard's members costs its node.
func (l Load) share(shard, place int) float64 {
	if place == 0 {
		return leaderWeight * l.of(shard)
	}
	return l.of(shard)
}

// NodeLoads returns what each node has once its copies are where the map wants them, and the mean over the active nodes.
func (m *Map) NodeLoads(load Load) (nodes map[NodeID]float64, mean float64) {
	nodes = map[NodeID]float64{}
	for shard, g := range m.Shards {
		for place, r := range g.Members {
			nodes[r.Node()] += load.share(shard, place)
			mean += load.share(shard, place) / float64(max(1, m.active()))
		}
	}
	return nodes, mean
}

// Uneven reports whether moves by load are called for. Once they have begun, less is enough to go on.
func (m *Map) Uneven(load Load, begun bool) bool {
	nodes, mean := m.NodeLoads(load)
	limit := unevenAbove
	if begun {
		limit = evenBelow
	}
	return mean >= idleBytes && slices.ContainsFunc(m.Nodes, func(n Node) bool { return nodes[n.ID] > limit*mean })
}

// seat is a place among a shard's members.
type seat struct{ shard, place int }

// relieve takes load off the busiest nodes, one step at a time. It moves leaderships first, as that copies nothing.
// Copies are swapped rather than moved, so their numbers stay even, and nothing moves back when the cluster falls idle.
func (p *planner) relieve() {
	for step := true; step && p.Uneven(p.facts.Load, true); {
		loads, mean := p.NodeLoads(p.facts.Load)
		seats := map[NodeID][]seat{}
		for shard := range p.Shards {
			if g := &p.Shards[shard]; !g.Moving() && p.whole(g) {
				for place, r := range g.Members {
					seats[r.Node()] = append(seats[r.Node()], seat{shard, place})
				}
			}
		}
		busy := slices.DeleteFunc(slices.Clone(p.Nodes), func(n Node) bool { return loads[n.ID] <= mean })
		slices.SortStableFunc(busy, func(a, b Node) int { return cmp.Compare(loads[b.ID], loads[a.ID]) })
		r := relief{p, loads, seats, leastGain * mean}
		tooBusy := slices.DeleteFunc(slices.Clone(busy), func(n Node) bool { return loads[n.ID] <= evenBelow*mean })
		step = slices.ContainsFunc(busy, r.passLeadership) || slices.ContainsFunc(tooBusy, r.swapCopies)
		p.changed = p.changed || step
	}
}

// relief looks for one step.
type relief struct {
	*planner
	loads map[NodeID]float64
	// seats are each node's in the shards that may change now.
	seats map[NodeID][]seat
	least float64
}

// gain is how much less the busier of two nodes has after some load has passed between them.
func (r relief) gain(from, to NodeID, load float64) float64 {
	return r.loads[from] - max(r.loads[from]-load, r.loads[to]+load)
}

func (r relief) passLeadership(from Node) bool {
	best, most := seat{}, r.least
	for _, own := range r.seats[from.ID] {
		for place, to := range r.Shards[own.shard].Members {
			passed := r.facts.Load.share(own.shard, own.place) - r.facts.Load.share(own.shard, place)
			if gain := r.gain(from.ID, to.Node(), passed); own.place == 0 && gain > most {
				best, most = seat{own.shard, place}, gain
			}
		}
	}
	if members := r.Shards[best.shard].Members; best.place != 0 {
		members[0], members[best.place] = members[best.place], members[0]
	}
	return best.place != 0
}

func (r relief) swapCopies(from Node) bool {
	var heavy, light seat
	var partner *Node
	most := r.least
	for i := range r.Nodes {
		to := &r.Nodes[i]
		if max(r.arrivals[from.ID], r.arrivals[to.ID]) >= maxArrivals {
			continue
		}
		for _, own := range r.seats[from.ID] {
			for _, theirs := range r.seats[to.ID] {
				passed := r.facts.Load.share(own.shard, own.place) - r.facts.Load.share(theirs.shard, theirs.place)
				if gain := r.gain(from.ID, to.ID, passed); gain > most && r.fits(own, to) && r.fits(theirs, &from) {
					heavy, light, partner, most = own, theirs, to, gain
				}
			}
		}
	}
	if partner != nil {
		r.moveSeat(heavy, partner)
		r.moveSeat(light, &from)
	}
	return partner != nil
}

func (r relief) fits(s seat, to *Node) bool {
	g := &r.Shards[s.shard]
	return g.On(to.ID) == 0 && r.crowding(g, g.Members[s.place], to) <= 0
}

func (r relief) moveSeat(s seat, to *Node) {
	g := &r.Shards[s.shard]
	r.move(uint32(s.shard), g, g.Members[s.place], to)
}
