package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxArrivals is how many copies may be on their way to one node.
	maxArrivals = 3
)

// Facts is what the planner knows besides the map.
type Facts struct {
	// Live nodes are answering. Dead ones have been silent for so long that their copies are given up. A node may be neither.
	Live, Dead map[NodeID]bool
	// Settled is, for each group, the last epoch that Raft's members have reached.
	Settled map[uint32]uint64
	// Led is, for each group that has a leader, the epoch that it has reached.
	Led map[uint32]uint64
	// MayGrow allows shards to be added, and KnownShards is how many every shard's log has been told of.
	MayGrow     bool
	KnownShards int
	// Load may be nil. Uneven says that it has been uneven for long enough to act.
	Load   Load
	Uneven bool
	// Slow is what a SpeedWatch has found.
	Slow []SlowNode
}

// Moving reports whether any group is.
func (m *Map) Moving() bool {
	for _, g := range m.Groups {
		if g.Moving() {
			return true
		}
	}
	return false
}

// MustMove reports whether a group is moving, or has yet to begin to leave a node that is being drained or removed.
func (m *Map) MustMove(number uint32) bool {
	g := m.Group(number)
	return g != nil && (g.Moving() || slices.ContainsFunc(g.Members, func(r ReplicaID) bool { return m.Node(r.Node()).State != Active }))
}

// Plan returns the next map, or nil if nothing should change now. A group moves one
// copy at a time. Missing copies come first, then the spread over zones, then slow nodes, then even numbers, then even load.
func (m *Map) Plan(facts Facts) *Map {
	p := &planner{Map: m.Next(), facts: facts, copies: map[NodeID]int{}, arrivals: map[NodeID]int{}}
	p.markSlow()
	for number, g := range p.Groups {
		p.finish(number, g)
		for _, r := range g.Members {
			if number != Directory {
				p.copies[r.Node()]++
			}
		}
		p.arrivals[g.Joining.Node()]++
	}
	for _, step := range []func(number uint32, g *Group){p.repair, p.spread, p.shed} {
		for number, g := range p.Groups {
			if !g.Moving() && p.hasMajority(g) {
				step(number, g)
			}
		}
	}
	p.grow()
	p.balance()
	p.release()
	if _, mean := p.NodeLoads(facts.Load); mean < idleBytes {
		for p.balanceLeaders() {
			p.changed = true
		}
	} else if facts.Uneven && !p.HasSlow() { // a slow node does not lead what the map gives it, so the loads are not known
		p.relieve()
	}
	if !p.changed {
		return nil
	}
	return p.Map
}

type planner struct {
	*Map
	facts            Facts
	copies, arrivals map[NodeID]int
	changed          bool
}

// keeps reports whether a node should go on holding copies.
func (p *planner) keeps(id NodeID) bool { return p.Node(id).State == Active && !p.facts.Dead[id] }

// usable reports whether a node may be given a copy.
func (p *planner) usable(id NodeID) bool { return p.keeps(id) && p.facts.Live[id] }

func (p *planner) hasMajority(g *Group) bool {
	live := 0
	for _, r := range g.Members {
		if p.facts.Live[r.Node()] {
			live++
		}
	}
	return live > len(g.Members)/2
}

// finish ends a move that Raft has made, and redirects one that it cannot or should not make.
func (p *planner) finish(number uint32, g *Group) {
	switch {
	case g.Forming || !g.Moving():
	case p.facts.Settled[number] >= g.Epoch:
		g.Joining, g.Leaving, p.changed = 0, nil, true
	case g.Joining == 0:
		p.turnForward(g)
	case !p.keeps(g.Joining.Node()) && (p.lost(g.Joining) || !slices.ContainsFunc(g.Leaving, p.lost)):
		p.turnBack(g)
	}
}

// lost reports whether a copy is silent, and is not waited for.
func (p *planner) lost(r ReplicaID) bool { return !p.keeps(r.Node()) && !p.facts.Live[r.Node()] }

// turnBack gives the place of the copy that is joining back to the one that it took it from, if any.
func (p *planner) turnBack(g *Group) {
	i, last := slices.Index(g.Members, g.Joining), max(0, len(g.Leaving)-1)
	g.Members = slices.Replace(g.Members, i, i+1, g.Leaving[last:]...)
	g.Joining, g.Leaving, g.Epoch, p.changed = 0, append(g.Leaving[:last], g.Joining), p.Version, true
}

// turnForward replaces a lost member of a group whose move was turned back. Raft may have
// dropped that copy just before, and would then wait for ever to take it in again.
func (p *planner) turnForward(g *Group) {
	i := slices.IndexFunc(g.Members, p.lost)
	if i < 0 {
		return
	}
	lost := g.Members[i]
	if j := slices.IndexFunc(g.Leaving, func(r ReplicaID) bool { return p.facts.Live[r.Node()] }); j >= 0 {
		g.Joining = g.Leaving[j]
		g.Leaving = slices.Delete(g.Leaving, j, j+1)
	} else if to := p.target(g, lost); to != nil {
		g.Joining = newReplicaID(p.Version, to.ID)
	} else {
		return
	}
	g.Members[i], g.Leaving, g.Epoch, p.changed = g.Joining, append(g.Leaving, lost), p.Version, true
}

// target returns the best node to take the place of a copy, or to add one if from is 0.
func (p *planner) target(g *Group, from ReplicaID) *Node {
	var heir NodeID
	if from != 0 {
		heir = p.Node(from.Node()).Heir
	}
	var best *Node
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if !p.usable(n.ID) || g.On(n.ID) != 0 {
			continue
		}
		if n.ID == heir {
			return n
		}
		if best == nil || cmp.Or(cmp.Compare(p.inZone(g, n.Zone, from), p.inZone(g, best.Zone, from)), cmp.Compare(p.fullness(n), p.fullness(best))) < 0 {
			best = n
		}
	}
	return best
}

// fullness is a node's copies. A slow one counts as full, so it gets more only where no other node will do.
func (p *planner) fullness(n *Node) int {
	if n.Slow {
		return MaxShards
	}
	return p.copies[n.ID]
}

// move does nothing if there is no target, or it is busy: the best place is worth the wait.
func (p *planner) move(number uint32, g *Group, from ReplicaID, to *Node) {
	if to == nil || p.arrivals[to.ID] >= maxArrivals {
		return
	}
	g.Joining, g.Epoch, p.changed = newReplicaID(p.Version, to.ID), p.Version, true
	if from == 0 {
		g.Members = append(g.Members, g.Joining)
	} else {
		g.Members[slices.Index(g.Members, from)], g.Leaving = g.Joining, []ReplicaID{from}
	}
	p.arrivals[to.ID]++
	if number != Directory {
		p.copies[to.ID]++
		p.copies[from.Node()]--
	}
}

func (p *planner) repair(number uint32, g *Group) {
	// A dead copy goes before one that is only being drained.
	i := slices.IndexFunc(g.Members, p.lost)
	if i < 0 {
		i = slices.IndexFunc(g.Members, func(r ReplicaID) bool { return !p.keeps(r.Node()) })
	}
	if i >= 0 {
		p.move(number, g, g.Members[i], p.target(g, g.Members[i]))
	} else if len(g.Members) < Copies {
		p.move(number, g, 0, p.target(g, 0))
	}
}

// whole reports whether all of a group's copies are where they may stay, and up.
func (p *planner) whole(g *Group) bool {
	return len(g.Members) == Copies && !slices.ContainsFunc(g.Members, func(r ReplicaID) bool { return !p.usable(r.Node()) })
}

// crowding is how many more of the group's copies would share a zone after a move.
func (p *planner) crowding(g *Group, from ReplicaID, to *Node) int {
	return p.inZone(g, to.Zone, from) - p.inZone(g, p.Node(from.Node()).Zone, from)
}

func (p *planner) spread(number uint32, g *Group) {
	if !p.whole(g) || !slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.Zone != p.Nodes[0].Zone }) {
		return
	}
	fullestFirst := func(a, b ReplicaID) int { return cmp.Compare(p.copies[b.Node()], p.copies[a.Node()]) }
	for _, from := range slices.SortedStableFunc(slices.Values(g.Members), fullestFirst) {
		if p.inZone(g, p.Node(from.Node()).Zone, from) == 0 {
			continue
		}
		if to := p.target(g, from); to != nil && p.crowding(g, from, to) < 0 {
			p.move(number, g, from, to)
			return
		}
	}
}

// balance takes from the fullest nodes first: a copy taken from any other would have to be made up by a second move.
func (p *planner) balance() {
	most, least := 0, math.MaxInt32
	for _, n := range p.Nodes {
		// An heir gets its forerunner's copies, and should not be filled with others first.
		if n.Heir != 0 && n.State == Removing {
			return
		}
		if p.keeps(n.ID) {
			most, least = max(most, p.copies[n.ID]), min(least, p.copies[n.ID])
		}
	}
	for level := most; level >= least+2; level-- {
		for number := range p.Shards {
			g := &p.Shards[number]
			for _, from := range g.Members {
				if p.copies[from.Node()] < level || g.Moving() || !p.whole(g) {
					continue
				}
				if to := p.target(g, from); to != nil && p.crowding(g, from, to) <= 0 && p.copies[from.Node()] >= p.fullness(to)+2 {
					p.move(uint32(number), g, from, to)
				}
			}
		}
	}
}

// release takes out of the map the nodes that are being removed and hold nothing.
func (p *planner) release() {
	holds := map[NodeID]bool{}
	for _, g := range p.Groups {
		for _, r := range g.Replicas() {
			holds[r.Node()] = true
		}
	}
	before := len(p.Nodes)
	p.Nodes = slices.DeleteFunc(p.Nodes, func(n Node) bool { return n.State == Removing && !holds[n.ID] })
	p.changed = p.changed || len(p.Nodes) < before
}

// balanceLeaders shifts one preferred leadership, along a chain of shards if need be, to a node that has at least two fewer.
func (p *planner) balanceLeaders() bool {
	leads := map[NodeID][]*Group{}
	for i := range p.Shards {
		first := p.Shards[i].Members[0].Node()
		leads[first] = append(leads[first], &p.Shards[i])
	}
	var shift func(from NodeID, under int, seen map[NodeID]bool) bool
	shift = func(from NodeID, under int, seen map[NodeID]bool) bool {
		seen[from] = true
		for _, g := range leads[from] {
			for i, r := range g.Members {
				if to := r.Node(); !seen[to] && p.keeps(to) && (len(leads[to]) < under || shift(to, under, seen)) {
					g.Members[0], g.Members[i] = r, g.Members[0]
					return true
				}
			}
		}
		return false
	}
	return !p.Moving() && slices.ContainsFunc(p.Nodes, func(n Node) bool { return shift(n.ID, len(leads[n.ID])-1, map[NodeID]bool{}) })
}
