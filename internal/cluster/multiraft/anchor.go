package multiraft

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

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
// anchor, every process of that copy ignores all other voters. Neither side writes an anchor to disk, where it could be copied.
// Only a vouch ends an anchor without the peer, and anchor_holder.go keeps the invariant through that.
//
// The peer drops its holds when it learns that the voters have changed. Replacing the peer takes two such changes, and
// neither can commit without it. So by the time that the map retires it, it holds nothing, and the copy needs no release.

// Times, in ticks.
const (
	// Followers do not hear each other, so one asks after the other every probeTicks of silence.
	probeTicks = 200
	// anchorTicks outlasts most partitions. Should the peer fail for good while the copy is anchored, an operator is needed.
	anchorTicks = 1200
	// anchorWaitTicks is how long a stopping node waits for its anchors to be held.
	anchorWaitTicks = 20
	// answerTicks is how long the third voter has to answer a copy that has inherited an anchor, before it counts as down.
	answerTicks = leaderlessTicks
	// Up to mostMissedTicks in a row count toward a peer's silence. A longer gap is a pause, in which the copy could hear nobody.
	mostMissedTicks = 20
	// A process that has stood still for overruledTicks may have been given up for gone, in a vouch for a copy whose log no longer names it as the holder.
	overruledTicks = 100
)

type anchorPhase int

const (
	offered   anchorPhase = iota // sent, and perhaps held
	held                         // confirmed by the peer
	releasing                    // another voter has been heard
)

// learnerMessages are those that ask no promise of their receiver, and count toward nothing unless a voter sends them.
var learnerMessages = []pb.MessageType{pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgReadIndex, msgInquiry, msgTestimony, msgCompare}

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
	// answerBy is the tick at which the wait of answerTicks ends.
	answerBy int
	// leaving means that the process is about to end.
	leaving bool
	// heardAt goes by anchorClock, which is ahead of the copy's ticks by those that it has missed.
	heardAt map[placement.ReplicaID]int
	missed  int
	// holds has an entry with only an id for each offer that has not been taken up.
	holds     map[placement.ReplicaID]anchor
	returning returning
	// takenAt is when each hold was offered or last renewed. See anchor_lapse.go.
	takenAt map[placement.ReplicaID]time.Time
	// stopped are the nodes that an operator has named as stopped since the copy last sent or inherited an anchor.
	stopped []placement.NodeID
}

func newAnchoring() anchoring {
	return anchoring{
		heardAt: map[placement.ReplicaID]int{}, holds: map[placement.ReplicaID]anchor{},
		takenAt: map[placement.ReplicaID]time.Time{},
	}
}

// anchorClock also counts the ticks that a busy node has missed. Its other timers may run slow, but operators are promised this minute.
func (g *Group) anchorClock() int { return g.ticks + g.anchoring.missed }

// noteGap takes how many ticks' time has passed since the last tick.
func (a *anchoring) noteGap(ticks int) { a.missed += min(ticks-1, mostMissedTicks) }

// notePause takes for how many ticks the process has stood still. Dropping a hold is always safe, and a peer that runs anchors itself again.
func (g *Group) notePause(ticks int) {
	if ticks >= overruledTicks {
		clear(g.anchoring.holds)
		g.noteAbsence()
	}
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

// mayAnchor reports whether the copy is one of three voters, and has all that it ever promised.
func (g *Group) mayAnchor() bool {
	return g.recovery == nil && len(g.members.voters) == placement.Copies && g.members.votes(g.id)
}

// ignores notes that a peer was heard, and reports whether its part in Raft must be ignored.
func (g *Group) ignores(m *message) bool {
	a, from := &g.anchoring, m.from
	if from == 0 || from == g.id {
		return false
	}
	a.heardAt[from] = g.anchorClock()
	// A learner may be fed. If it acts as a voter, it has been promoted.
	if a.peer == 0 || from == a.peer || !g.members.votes(from) && slices.Contains(learnerMessages, m.kind) {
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
	if a.peer != 0 && g.want.Retired(a.peer) {
		a.peer = 0
	}
	g.recordAnchor()
	g.askIfIgnored()
	if g.ticks%retryTicks != 0 && !a.leaving {
		return
	}
	if a.peer != 0 {
		g.sendAnchor() // also when it was held, as the peer may have restarted
	}
	if !g.mayAnchor() {
		return
	}
	silence := func(id placement.ReplicaID) int { return g.anchorClock() - a.heardAt[id] }
	others := g.others(g.members.voters)
	if min(silence(others[0]), silence(others[1])) >= g.node.config.anchorTicks/2 {
		g.noteAbsence()
	}
	wanted := a.peer == 0 && (a.leaving || max(silence(others[0]), silence(others[1])) >= g.node.config.anchorTicks)
	if !wanted {
		a.asked = 0
	} else if a.asked == 0 {
		a.asked = g.random.Uint64() | 1
	}
	for _, id := range others {
		// A vouch may have overruled the anchor while this copy was away. The other then releases it.
		if hold := a.holds[id]; hold.isHeld() {
			g.send(message{kind: msgAnchorState, to: id, index: hold.id})
		}
		// Only a message from the third voter starts a release, and a follower sends none unless it is asked.
		ignored := a.peer != 0 && id != a.peer && a.phase != releasing && !a.leaving
		if wanted || ignored || silence(id) >= min(probeTicks, g.node.config.anchorTicks/2) {
			g.send(message{kind: msgAnchorRequest, to: id, hint: a.asked})
		}
	}
}

func (g *Group) sendAnchor() {
	a := &g.anchoring
	m := message{kind: msgAnchor, to: a.peer, entries: a.encode()}
	if a.phase == releasing {
		m = message{kind: msgAnchorRelease, to: a.peer, index: a.id}
	}
	g.recordAnchor()
	send := func() {
		if m.kind == msgAnchor {
			a.stopped = nil
		}
		g.send(m)
	}
	// A power cut must not take the end of the log, which the next process has to reach, nor the members that let it do without an anchor.
	if !g.log.AfterSync(func() { g.do(send) }) {
		send()
	}
}

// receiveAnchor handles both sides of the exchange. The peer's answer to an anchor or a release says whether it now holds it.
func (g *Group) receiveAnchor(m *message) {
	a := &g.anchoring
	g.dropIfLapsed(m.from)
	switch hold := a.holds[m.from]; m.kind {
	case msgAnchorRequest:
		able := g.mayAnchor() && g.members.votes(m.from) && !g.node.stopping.Load()
		if able && hold.id == 0 && m.hint != 0 {
			hold.id = g.random.Uint64() | 1
			a.holds[m.from], a.takenAt[m.from] = hold, g.node.config.now()
		}
		g.send(message{kind: msgAnchorOffer, to: m.from, hint: m.hint, index: hold.id, reject: !able, commit: a.stanceToward(m.from)})
	case msgAnchorOffer:
		a.returning.hear(m)
		if !m.reject && m.hint != 0 && m.hint == a.asked && a.peer == 0 && g.mayAnchor() && g.members.votes(m.from) {
			a.peer, a.phase, a.asked = m.from, offered, 0
			a.anchor = anchor{id: m.index, members: g.members.seq, term: g.state.Term, last: g.last()}
			g.sendAnchor()
		}
	case msgAnchor:
		theirs := decodeAnchor(m)
		if theirs.id == hold.id && hold.id != 0 {
			a.holds[m.from], a.takenAt[m.from] = theirs, g.node.config.now()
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
			if !m.reject && g.raft != nil {
				g.send(message{kind: msgAnchorRelease, to: m.from, index: m.index})
			}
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
	g.notePause(int(g.node.sinceTick() / tick)) // a process that wakes can be asked before its first tick
	g.dropIfLapsed(id)
	// Once its successor votes, a copy that is leaving can be done without: see outvotes.
	outvoted := g.state.Commit < g.knowledge.changeAt && !slices.Contains(g.want.Members, g.id)
	if hold := g.anchoring.holds[id]; hold.isHeld() && g.mayAnchor() && !outvoted {
		return hold.encode()
	}
	delete(g.anchoring.holds, id)
	return nil
}

// inherit takes over the anchor of an earlier process. That one had found the third voter silent, and so it counts until it is heard.
// The third is asked for a sign of life at once, as it may have testified already, and would then say no more.
func (g *Group) inherit(peer placement.ReplicaID, inherited anchor) {
	a := &g.anchoring
	a.peer, a.anchor, a.phase, a.answerBy = peer, inherited, held, g.ticks+answerTicks+g.node.trips(4)
	a.stopped = nil
	g.recordAnchor()
	for _, id := range g.others(g.members.voters) {
		if _, heard := a.heardAt[id]; !heard {
			a.heardAt[id] = g.anchorClock() - anchorTicks
		}
		if id != peer {
			g.send(message{kind: msgAnchorRequest, to: id})
		}
	}
}

// giveUpAbsent acts on an operator's word that the peers which are not present will stay away.
func (g *Group) giveUpAbsent(present map[placement.ReplicaID]testimony) {
	a := &g.anchoring
	for _, id := range g.others(g.members.voters) {
		if _, ok := present[id]; !ok {
			a.heardAt[id] = g.anchorClock() - anchorTicks
		}
	}
	if _, ok := present[a.peer]; !ok {
		a.peer = 0
	}
}

// awaitsRelease reports whether the copy is anchored although the third voter is up, or may be.
// It is not ready then, as the death of its peer alone would stop the group.
func (g *Group) awaitsRelease() bool {
	a := &g.anchoring
	return a.peer != 0 && (a.phase == releasing || g.ticks < a.answerBy)
}

// stranded reports whether the replica must ignore the only voter that it hears, as the peer that could release it is away.
func (g *Group) stranded() bool {
	a := &g.anchoring
	return g.raft != nil && a.peer != 0 && a.phase == releasing && g.anchorClock()-a.heardAt[a.peer] >= g.node.leaderless()
}

// leave has the copy anchor itself for good and then release its peers, and reports whether that is still under way.
func (g *Group) leave() (waiting bool) {
	g.do(func() {
		a := &g.anchoring
		if !a.leaving && a.phase == held {
			a.phase = offered // to be confirmed once more
		}
		a.leaving = true
		// Four voters are soon three again.
		waiting = g.mayAnchor() && (a.peer == 0 || a.phase != held) || len(g.members.voters) > placement.Copies && slices.Contains(g.want.Members, g.id)
		if !waiting && len(a.holds) > 0 {
			g.giveUpHolds()
			waiting = true // until the messages have left
		}
	})
	return waiting
}

// giveUpHolds releases the peers that are anchored here. The holds would end with this process
// anyway, but a peer cannot tell that from a cut, and would go on ignoring the third voter.
func (g *Group) giveUpHolds() {
	holds := g.anchoring.holds
	for _, id := range slices.Sorted(maps.Keys(holds)) {
		g.send(message{kind: msgAnchorState, to: id, index: holds[id].id, reject: true})
	}
	clear(holds)
}
