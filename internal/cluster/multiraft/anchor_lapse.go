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

// A vouch lets an anchored copy work with the third voter, without the word of the peer that holds its anchor. If that
// peer is only cut off, it would later hand the anchor to a process on an old disk, and those two would lack what was
// acknowledged meanwhile. Nothing can tell it of the vouch: all that it sees is that the copy is away, as in a restart.
//
// So a hold lapses unless the copy renews it, and a vouch waits until every hold that an absent peer may have has lapsed.
// Most vouches need not wait. The copy's log says where it was anchored, and the operator has just vouched for that
// log. A peer that is seen not to run holds nothing either. Likewise no hold need lapse while its copy is seen not to
// run, since a vouch's wait begins only with the next start.

const (
	// holdLife outlasts a machine's reboot. A copy whose machine is silent for longer must hear both peers again.
	holdLife = 5 * time.Minute
	// lapseSlack covers a renewal that is slow to arrive, and clocks that run at different rates.
	lapseSlack = 15 * time.Second
)

// renewals is what a copy knows of when holds lapse.
type renewals struct {
	// sentAt is when it last sent its anchor, or else when it started, as an earlier process may have sent one until then.
	sentAt time.Time
	// stopped are the nodes that have been seen not to run since.
	stopped []placement.NodeID
	// takenAt is when each of its own holds was offered or last renewed.
	takenAt map[placement.ReplicaID]time.Time
}

// dropIfLapsed comes before every use of a hold. The wall clock counts too, as only it runs while a machine is suspended.
func (g *Group) dropIfLapsed(of placement.ReplicaID) {
	now, taken := g.node.config.now(), g.anchoring.renewals.takenAt[of]
	if max(now.Sub(taken), now.Round(0).Sub(taken)) >= g.node.config.holdLife {
		delete(g.anchoring.holds, of)
	}
}

// extendHolds keeps the holds of the copies whose machines refuse connections, until ctx ends.
func (n *Node) extendHolds(ctx context.Context) {
	for sleep.For(ctx, holdLife/10) {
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
			for id, taken := range g.anchoring.renewals.takenAt {
				if id.Node() == stopped && taken.Before(at) {
					g.dropIfLapsed(id)
					g.anchoring.renewals.takenAt[id] = at
				}
			}
		})
	}
}

// recordAnchor notes in the log where the copy is anchored.
func (g *Group) recordAnchor() {
	if at := uint64(g.anchoring.peer.Node()); at != g.state.AnchoredAt {
		g.state.AnchoredAt = at
		g.save()
	}
}

// heldFor returns for how much longer a peer that is not present may hold the copy's anchor.
func (g *Group) heldFor(present map[placement.ReplicaID]testimony) time.Duration {
	a, holder := &g.anchoring, placement.NodeID(g.state.AnchoredAt)
	if holder == 0 || slices.Contains(a.renewals.stopped, holder) {
		return 0
	}
	for id := range present {
		if id.Node() == holder {
			return 0
		}
	}
	return max(0, g.node.config.holdLife+lapseSlack-g.node.config.now().Sub(a.renewals.sentAt))
}

// NoteStopped tells the copy of nodes that have just been seen not to run, so that a vouch does not wait for their holds.
func (g *Group) NoteStopped(nodes []placement.NodeID) {
	g.do(func() { g.anchoring.renewals.stopped = nodes })
}
