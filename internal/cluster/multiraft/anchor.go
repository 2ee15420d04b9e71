package multiraft

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/varint"
)

// A restarted copy must hear both other voters, as it may have made a majority with either and forgotten it.
// An anchor rules one of them out beforehand. The copy tells one peer where its log ends, and then ignores the third voter
// until that peer has released it. While the peer holds the anchor, every majority that counts the copy includes the peer.
// So the peer's word is enough after a restart, whatever has happened to the disk, and the new process inherits the anchor.
//
// A copy anchors itself as it stops, and when the third voter has long been silent. Invariant: while a peer holds an
// anchor, every process of that copy ignores the third voter. Neither side writes an anchor to disk, where it could be copied.

// Times, in ticks.
const (
	// Followers do not hear each other, so one asks after the other every probeTicks of silence.
	probeTicks = 200
	// anchorTicks outlasts most partitions. Should the peer fail for good while the copy is anchored, an operator is needed.
	anchorTicks = 1200
	// anchorWaitTicks is how long a stopping node waits for its anchors to be held.
	anchorWaitTicks = 20
)

type anchorPhase int

const (
	offered   anchorPhase = iota // sent, and perhaps held
	held                         // confirmed by the peer
	releasing                    // the third voter is back, or the members have changed
)

// anchor is what a copy has told its peer.
type anchor struct {
	// id is the peer's choice. It is void once the peer has heard of a restart, so a late message revives nothing.
	id uint64
	// members, term and last are the copy's when it began to ignore the third voter.
	members, term uint64
	last          position
}

// anchoring is a copy's own anchor, and those of its peers.
type anchoring struct {
	peer placement.ReplicaID // 0 if the copy is not anchored
	anchor
	phase anchorPhase
	// asked is the hint of the requests whose offer would be taken, or 0.
	asked uint64
	// leaving means that the process is about to end.
	leaving bool
	heardAt map[placement.ReplicaID]int
	// holds has an entry with only an id for each offer that has not been taken up.
	holds map[placement.ReplicaID]anchor
}

func newAnchoring() anchoring {
	return anchoring{heardAt: map[placement.ReplicaID]int{}, holds: map[placement.ReplicaID]anchor{}}
}

func (a *anchor) isHeld() bool { return a.members != 0 }

func (a *anchor) encode() []*pb.Entry {
	var data []byte
	for _, n := range [...]uint64{a.id, a.members, a.term, a.last.term, a.last.index} {
		data = binary.AppendUvarint(data, n)
	}
	return []*pb.Entry{{Data: data}}
}

// decodeAnchor returns the zero anchor if the message has none.
func decodeAnchor(m *message) anchor {
	if len(m.entries) != 1 {
		return anchor{}
	}
	in := varint.NewReader(m.entries[0].GetData())
	a := anchor{id: in.Uint(), members: in.Uint(), term: in.Uint(), last: position{in.Uint(), in.Uint()}}
	if in.Err() != nil {
		return anchor{}
	}
	return a
}

// mayAnchor reports whether the copy is one of three voters, has all that it ever promised, and knows of no change under way.
// Anchors are void under any other members: a change cannot commit without passing through the copy's log or the peer's.
func (g *Group) mayAnchor() bool {
	return g.recovery == nil && len(g.members.voters) == placement.Copies && g.members.votes(g.id) &&
		g.state.Commit >= g.knowledge.changeAt && g.node.upgraded()
}

// ignores notes that a peer was heard, and reports whether its part in Raft must be ignored.
func (g *Group) ignores(from placement.ReplicaID) bool {
	a := &g.anchoring
	if from == 0 || from == g.id {
		return false
	}
	a.heardAt[from] = g.ticks
	if a.peer == 0 || from == a.peer || slices.Contains(g.members.learners, from) && g.members.seq == a.members {
		return false
	}
	g.release()
	return true
}

func (g *Group) release() {
	if a := &g.anchoring; a.phase != releasing && !a.leaving {
		a.phase = releasing
		g.sendAnchor()
	}
}

func (g *Group) tickAnchor() {
	a := &g.anchoring
	if a.peer != 0 && (g.members.seq != a.members || g.state.Commit < g.knowledge.changeAt && g.recovery == nil) {
		g.release()
	}
	if g.ticks%retryTicks != 0 && !a.leaving {
		return
	}
	if a.peer != 0 {
		g.sendAnchor() // also when it was held, as the peer may have restarted
	}
	if !g.mayAnchor() {
		return
	}
	silence := func(id placement.ReplicaID) int { return g.ticks - a.heardAt[id] }
	others := slices.DeleteFunc(slices.Clone(g.members.voters), func(id placement.ReplicaID) bool { return id == g.id })
	wanted := a.peer == 0 && (a.leaving || max(silence(others[0]), silence(others[1])) >= g.node.config.anchorTicks)
	if !wanted {
		a.asked = 0
	} else if a.asked == 0 {
		a.asked = g.random.Uint64() | 1
	}
	for _, id := range others {
		if wanted || silence(id) >= min(probeTicks, g.node.config.anchorTicks/2) {
			g.send(message{kind: msgAnchorRequest, to: id, hint: a.asked})
		}
	}
}

func (g *Group) sendAnchor() {
	a := &g.anchoring
	if a.phase == releasing {
		g.send(message{kind: msgAnchorRelease, to: a.peer, index: a.id})
		return
	}
	// Were the end of the log lost in a power cut, the next process could never reach it.
	m := message{kind: msgAnchor, to: a.peer, entries: a.encode()}
	if !g.log.AfterSync(func() { g.do(func() { g.send(m) }) }) {
		g.send(m)
	}
}

// receiveAnchor handles both sides of the exchange. The peer's answer to an anchor or a release says whether it now holds it.
func (g *Group) receiveAnchor(m *message) {
	a := &g.anchoring
	switch hold := a.holds[m.from]; m.kind {
	case msgAnchorRequest:
		able := g.mayAnchor() && g.members.votes(m.from) && !g.node.stopping.Load()
		if able && hold.id == 0 && m.hint != 0 {
			hold.id = g.random.Uint64() | 1
			a.holds[m.from] = hold
		}
		g.send(message{kind: msgAnchorOffer, to: m.from, hint: m.hint, index: hold.id, reject: !able})
	case msgAnchorOffer:
		if !m.reject && m.hint != 0 && m.hint == a.asked && a.peer == 0 && g.mayAnchor() && g.members.votes(m.from) {
			a.peer, a.phase, a.asked = m.from, offered, 0
			a.anchor = anchor{id: m.index, members: g.members.seq, term: g.state.Term, last: g.last()}
			g.sendAnchor()
		}
	case msgAnchor:
		theirs := decodeAnchor(m)
		if theirs.id == hold.id && hold.id != 0 {
			a.holds[m.from] = theirs
		}
		g.send(message{kind: msgAnchorState, to: m.from, index: theirs.id, reject: theirs.id != hold.id})
	case msgAnchorRelease:
		if m.index == hold.id {
			delete(a.holds, m.from)
		}
		g.send(message{kind: msgAnchorState, to: m.from, index: m.index, reject: true})
	case msgAnchorState:
		switch {
		case m.from != a.peer || m.index != a.id:
		case m.reject:
			a.peer = 0
		case a.phase == offered:
			a.phase = held
		}
	default:
	}
}

// holdFor returns the anchor to pass on to a copy that has restarted, if any. Anything else that it had here is void from now on.
func (g *Group) holdFor(id placement.ReplicaID) []*pb.Entry {
	if hold := g.anchoring.holds[id]; hold.isHeld() && hold.members == g.members.seq && g.mayAnchor() {
		return hold.encode()
	}
	delete(g.anchoring.holds, id)
	return nil
}

// leave has the copy anchor itself for good, and reports whether that is still under way.
func (g *Group) leave() (waiting bool) {
	g.do(func() {
		a := &g.anchoring
		if !a.leaving && a.phase == held {
			a.phase = offered // to be confirmed once more
		}
		a.leaving = true
		waiting = g.mayAnchor() && (a.peer == 0 || a.phase != held)
	})
	return waiting
}
