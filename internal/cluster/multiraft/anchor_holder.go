package multiraft

import (
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
)

// A vouch lets an anchored copy work with the third voter, without the word of the peer that holds its anchor. If that
// holder is only cut off, it would later hand the anchor to a process on an old disk, and those two would lack what was
// acknowledged meanwhile. Nothing can tell it of the vouch: all that it sees is that the copy is away, as in a restart.
// Nor can the copy tell a holder that is cut off from one that has stopped, since a firewall can refuse for either.
//
// So the operator must say which it is. A hold ends with its holder's process, and a vouch is refused until it names an
// absent holder as stopped. Most vouches need name nobody. The copy's log says where it was anchored, and the operator
// has just vouched for that log.

// recordAnchor notes in the log where the copy is anchored.
func (g *Group) recordAnchor() {
	if at := uint64(g.anchoring.peer.Node()); at != g.state.AnchoredAt {
		g.state.AnchoredAt = at
		g.save()
	}
}

// absentHolder returns the peer that may hold the copy's anchor, is not present, and has not been named as stopped. It is 0 if there is none.
func (g *Group) absentHolder(present map[placement.ReplicaID]testimony) placement.ReplicaID {
	node := placement.NodeID(g.state.AnchoredAt)
	if slices.Contains(g.anchoring.stopped, node) {
		return 0
	}
	// The copy's own members count too, as its map may be older than they are.
	for _, id := range g.others(g.members.all(), g.want.Replicas()) {
		if _, here := present[id]; id.Node() == node && !here && !g.want.Retired(id) {
			return id
		}
	}
	return 0
}
