package placement

import (
	"cmp"
	"slices"
)

// A cluster grows by appending empty shards, in three steps. A shard forms on three nodes. Every shard's log
// is told that it runs. Only then does it take rooms, so whatever asks all shards knows of it before it matters.

// shardsPerNode keeps a node's cores in use and lets load be evened out. Each edge sends every shard an entry a second, so more would only cost.
const shardsPerNode = 2

// Growth is how far a cluster has got in adding shards.
type Growth struct {
	FoundingShards, RoomShards int
}

// FoundingShards is the number of shards that the cluster was founded with. Keys that must never move are hashed over them.
func (m *Map) FoundingShards() int {
	if m.Growth == nil {
		return len(m.Shards)
	}
	return m.Growth.FoundingShards
}

// RunningShards is the number of shards that have formed.
func (m *Map) RunningShards() int {
	if i := slices.IndexFunc(m.Shards, func(g Group) bool { return g.Forming }); i >= 0 {
		return i
	}
	return len(m.Shards)
}

// RoomShards is the number of shards that take rooms.
func (m *Map) RoomShards() int {
	if m.Growth == nil {
		return len(m.Shards)
	}
	return m.Growth.RoomShards
}

// Growing reports whether some shard takes no rooms yet.
func (m *Map) Growing() bool { return m.RoomShards() < len(m.Shards) }

// wantedShards keeps to the founders' own number for each node, if they chose fewer.
func (p *planner) wantedShards(nodes int) int {
	founders := max(p.Founders, Copies)
	return min(shardsPerNode*nodes, (p.FoundingShards()*nodes+founders-1)/founders, MaxShards)
}

func (p *planner) grow() {
	var usable []*Node
	for i, n := range p.Nodes {
		if p.usable(n.ID) {
			usable = append(usable, &p.Nodes[i])
		}
	}
	if !p.facts.MayGrow || len(usable) < Copies {
		return
	}
	for number := range p.Shards {
		switch g := &p.Shards[number]; {
		case !g.Forming:
		case p.facts.Led[uint32(number)] >= g.Epoch:
			g.Forming, p.changed = false, true
		case slices.ContainsFunc(g.Members, func(r ReplicaID) bool { return !p.usable(r.Node()) }):
			p.form(g, usable)
		}
	}
	if running := p.RunningShards(); p.RoomShards() < min(running, p.facts.KnownShards) {
		p.Growth, p.changed = &Growth{p.FoundingShards(), min(running, p.facts.KnownShards)}, true
	}
	for wanted := p.wantedShards(len(usable)); len(p.Shards) < wanted; {
		p.Growth = &Growth{p.FoundingShards(), p.RoomShards()}
		p.Shards = append(p.Shards, Group{})
		p.form(&p.Shards[len(p.Shards)-1], usable)
	}
}

// form places a shard that holds nothing, under new ids, on the emptiest nodes of different zones.
func (p *planner) form(g *Group, usable []*Node) {
	for _, r := range g.Members {
		p.copies[r.Node()]--
	}
	*g, p.changed = Group{Epoch: p.Version, Forming: true}, true
	for left := slices.Clone(usable); len(g.Members) < Copies; {
		pick := slices.MinFunc(left, func(a, b *Node) int {
			return cmp.Or(cmp.Compare(p.inZone(g, a.Zone, 0), p.inZone(g, b.Zone, 0)), cmp.Compare(p.copies[a.ID], p.copies[b.ID]))
		})
		left = slices.DeleteFunc(left, func(n *Node) bool { return n == pick })
		g.Members = append(g.Members, newReplicaID(p.Version, pick.ID))
		p.copies[pick.ID]++
	}
}
