package multiraft

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/sleep"
)

// A node of release 4.0.0 does not ask the operator about its anchor's holder. It takes a vouch once holdLife has
// passed, and counts on the hold having lapsed by then. So holds still lapse while the cluster may have such a node.
// None need lapse while its copy is seen not to run, since that node's wait begins only with its next start.

const (
	// lastingHoldsFrom is the cluster version from which no hold lapses.
	lastingHoldsFrom = placement.VersionOfRelease5
	// holdLife is for how long a hold outlasts its last renewal until then.
	holdLife = 5 * time.Minute
)

func (n *Node) holdsLapse() bool { return n.view.Load().layout.ClusterVersion() < lastingHoldsFrom }

// dropIfLapsed comes before every use of a hold. The wall clock counts too, as only it runs while a machine is suspended.
func (g *Group) dropIfLapsed(of placement.ReplicaID) {
	now, taken := g.node.config.now(), g.anchoring.takenAt[of]
	age := max(now.Sub(taken), now.Round(0).Sub(taken))
	if g.node.holdsLapse() && age >= g.node.config.holdLife {
		delete(g.anchoring.holds, of)
	}
}

// extendHolds keeps the holds of the copies whose machines refuse connections, until ctx ends or none can lapse.
func (n *Node) extendHolds(ctx context.Context) {
	for sleep.For(ctx, holdLife/10) && n.holdsLapse() {
		var copies []placement.ReplicaID
		for _, g := range n.Groups() {
			g.do(func() { copies = slices.AppendSeq(copies, maps.Keys(g.anchoring.holds)) })
		}
		nodes := map[string]placement.NodeID{}
		for _, id := range copies {
			nodes[n.addrOf(id)] = id.Node()
		}
		addrs, asked := slices.Collect(maps.Keys(nodes)), n.config.now()
		for i, presence := range n.config.Peers.Probe(ctx, addrs) {
			if presence == rpc.Closed {
				n.extendHoldsOf(nodes[addrs[i]], asked)
			}
		}
	}
}

func (n *Node) extendHoldsOf(stopped placement.NodeID, at time.Time) {
	for _, g := range n.Groups() {
		g.do(func() {
			for id, taken := range g.anchoring.takenAt {
				if id.Node() == stopped && taken.Before(at) {
					g.dropIfLapsed(id)
					g.anchoring.takenAt[id] = at
				}
			}
		})
	}
}
