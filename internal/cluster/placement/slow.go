package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/cpuspeed"
)

// A slow node gets much less CPU from its machine than the others do. All that any copy could do goes to the others at once: leading,
// coding blocks, answering tickets, and being a hub. It keeps its votes, since a majority needs only its log. Copies are dear to move, so they wait.

const (
	// WellFor is how long a slow node must have been well to get its work back. Relieved of that, it may only seem to be.
	WellFor = 5 * time.Minute
	// shedAfter is how long it must not have been well before it gives up copies.
	shedAfter = 10 * time.Minute
)

// Speeds has what the nodes have measured. That of a node which has not answered is zero.
type Speeds map[NodeID]cpuspeed.Speed

// SlowNode is a node that the map should call slow.
type SlowNode struct {
	ID NodeID
	// Bears is the share of the mean node's copies that it may keep, or 0 while it keeps all.
	Bears float64
}

// SpeedWatch decides which nodes are slow. Its zero value has seen none yet.
type SpeedWatch struct{ slow map[NodeID]watched }

// watched has when a slow node was last seen to be well, and last not. Both begin as the time of the first look.
type watched struct{ well, unwell time.Time }

// Judge returns the slow nodes, the slowest first.
func (w *SpeedWatch) Judge(m *Map, speeds Speeds, now time.Time) (slow []SlowNode) {
	var medians []float64
	for _, n := range m.Nodes {
		medians = append(medians, speeds[n.ID].Median)
	}
	usual, before := cpuspeed.Usual(medians), w.slow
	w.slow = map[NodeID]watched{}
	for _, n := range m.Nodes {
		speed, last := speeds[n.ID], cmp.Or(before[n.ID], watched{now, now})
		if speed.Well(usual) {
			last.well = now
		} else {
			last.unwell = now
		}
		if held := n.Slow && now.Sub(last.unwell) < WellFor; !held && !speed.Slow(usual) {
			continue
		}
		found := SlowNode{ID: n.ID}
		if speed.Slow(usual) && now.Sub(last.well) >= shedAfter {
			found.Bears = speed.Best / usual
		}
		slow, w.slow[n.ID] = append(slow, found), last
	}
	// At most a third are slow, so those that have recovered make room for others.
	slices.SortStableFunc(slow, func(a, b SlowNode) int { return cmp.Compare(speeds[a.ID].Median, speeds[b.ID].Median) })
	return slow[:min(len(slow), len(m.Nodes)/3)]
}

// HasSlow reports whether any node is slow.
func (m *Map) HasSlow() bool {
	return slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Slow })
}

// SlowAt reports whether an address is a slow node's. The map may be nil.
func (m *Map) SlowAt(addr string) bool {
	return m != nil && slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Slow && n.Addr == addr })
}

func (p *planner) markSlow() {
	if p.ClusterVersion() < SlowNodesFrom {
		return
	}
	for i, n := range p.Nodes {
		slow := slices.ContainsFunc(p.facts.Slow, func(s SlowNode) bool { return s.ID == n.ID })
		if slow != n.Slow {
			p.Nodes[i].Slow, p.changed = slow, true
		}
	}
}

// shed moves a copy off a node that has long been slow and has more than it can bear. The spread over zones comes first.
func (p *planner) shed(number uint32, g *Group) {
	if number == Directory || !p.HasSlow() || !p.whole(g) {
		return
	}
	mean := float64(Copies*len(p.Shards)) / float64(p.active())
	for _, slow := range p.facts.Slow {
		from, tooMany := g.On(slow.ID), slow.Bears > 0 && float64(p.copies[slow.ID]) > slow.Bears*mean
		if from == 0 || !tooMany {
			continue
		}
		if to := p.target(g, from); to != nil && !to.Slow && p.crowding(g, from, to) <= 0 {
			p.move(number, g, from, to)
			return
		}
	}
}
