package multiraft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The times in limits.go are for peers in one site. A wait that spans an exchange with peers adds its round trips, which
// package rpc measures. A node takes the longest to any node that it shares a group with.

// measureDistance is called every few ticks.
func (n *Node) measureDistance() {
	n.config.Server.SetStarved(n.strain.starved())
	var farthest time.Duration
	view := n.view.Load()
	for number := range view.groups {
		for _, id := range view.layout.Group(number).Replicas() {
			farthest = max(farthest, n.config.Peers.RoundTrip(n.addrOf(id)))
		}
	}
	n.strain.distance.Store(int32(farthest.Round(tick) / tick))
}

// trips returns how many ticks some round trips take.
func (n *Node) trips(count int) int { return count * int(n.strain.distance.Load()) }

// stagger is how much longer each follower waits than the one before. The earlier one has then had its pre-votes by the time
// that the later one's request reaches it, even if it heard the old leader last, and refuses that.
func (n *Node) stagger() int { return staggerTicks + n.trips(1) }

// leaderless is well over an election, whose silence, stagger, pre-vote, vote and first heartbeat each grow by a round trip.
func (n *Node) leaderless() int { return leaderlessTicks + n.trips(5) }

// handoverTrips is for a successor to take the last entries, be told to stand, and win.
const handoverTrips = 3

// sendAhead is called at each of a leader's ticks. Raft sends a follower nothing after the term's first entry until that is
// acknowledged, so the writes that have waited for the election would wait for a long round trip more. An answer to a
// heartbeat makes it send all again, and one without a context confirms no read.
func (g *Group) sendAhead() {
	if g.ticks-g.lead.since >= g.node.trips(1) || g.last().index <= g.lead.start {
		return
	}
	for _, id := range g.members.voters {
		if id != g.id && g.progress(id).State == tracker.StateProbe {
			g.step((&message{kind: pb.MsgHeartbeatResp, from: id, term: g.state.Term}).raft())
		}
	}
}
