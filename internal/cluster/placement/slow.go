package placement

import (
	"cmp"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/cpuspeed"
)

// A slow node gets much less CPU from its machine than the others do. It keeps its copies and its votes, since a majority needs only
// their logs. All that any copy could do goes to the others: leading, coding blocks, answering tickets, and being a hub.

// WellFor is how long a slow node must have been well to get its work back. Relieved of that, it may only seem to be.
const WellFor = 5 * time.Minute

// Speeds has what the nodes have measured. That of a node which has not answered is zero.
type Speeds map[NodeID]cpuspeed.Speed

// SpeedWatch decides which nodes are slow. Its zero value has seen no node to be well.
type SpeedWatch struct {
	// doubted is when each slow node was last not seen to be well.
	doubted map[NodeID]time.Time
}

// Judge returns the nodes that the map should call slow.
func (w *SpeedWatch) Judge(m *Map, speeds Speeds, now time.Time) []NodeID {
	var means []float64
	for _, n := range m.Nodes {
		means = append(means, speeds[n.ID].Mean)
	}
	usual, doubted := cpuspeed.Usual(means), map[NodeID]time.Time{}
	var slow []NodeID
	for _, n := range m.Nodes {
		speed := speeds[n.ID]
		since, watched := w.doubted[n.ID]
		if !watched || !speed.Well(usual) {
			since = now
		}
		if held := n.Slow && now.Sub(since) < WellFor; held || speed.Slow(usual) {
			slow, doubted[n.ID] = append(slow, n.ID), since
		}
	}
	w.doubted = doubted
	// At most a third are slow, so those that have recovered make room for others.
	slices.SortStableFunc(slow, func(a, b NodeID) int { return cmp.Compare(speeds[a].Mean, speeds[b].Mean) })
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
		if slow := slices.Contains(p.facts.Slow, n.ID); slow != n.Slow {
			p.Nodes[i].Slow, p.changed = slow, true
		}
	}
}
