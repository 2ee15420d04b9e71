package multiraft

import (
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/cluster/placement"
)

// recovery is how a replica starts, every time, because it cannot tell whether its disk is an old copy.
//
// In quarantine it takes no part in Raft, and asks its peers how far they have
// got. Any majority that counted on it includes one of them, so their highest
// term and their best log cover all that it can have forgotten. It then takes
// that term, as if it had voted in it. Until its own log reaches that floor it
// votes as if its log ended there, and does not stand. Its acks are true from the start.
// One peer is enough if it holds the replica's anchor: see anchor.go.
type recovery struct {
	// nonce keeps out testimony that was given before this start.
	nonce     uint64
	testimony map[placement.ReplicaID]testimony
	floor     position
	vouched   bool
	// waiting is why the quarantine goes on.
	waiting string
	// since is the tick at which it began.
	since int
}

type testimony struct {
	term  uint64
	last  position
	lossy bool
	led   bool // it has a leader
	// anchor is the asker's, if the peer holds it.
	anchor anchor
}

func (g *Group) quarantine() {
	g.changeRole(false)
	g.haste = prompt
	g.raft, g.follow = nil, following{heardAt: g.ticks - leaderlessTicks}
	g.apply.restart()
	g.knowledge = knowledge{}
	clear(g.anchoring.holds) // they rest on a log that has forgotten nothing
	g.recovery = &recovery{nonce: g.random.Uint64(), testimony: map[placement.ReplicaID]testimony{}, waiting: "is starting", since: g.ticks}
}

// salvage gives up the part of the log that cannot be read, which is like coming back with an old disk.
func (g *Group) salvage() {
	g.logger.Error("the log is damaged: what it lacks will be fetched from peers")
	g.log.Salvage()
	g.state = g.log.State()
	g.quarantine()
}

func (g *Group) tickRecovery() {
	// A floor can go out of reach, if it was a leader's unsynced tail. So it is renewed while there is no leader.
	if g.raft != nil && g.hearsLeader() || g.eras.failed != nil {
		return
	}
	g.inquire()
	g.weigh()
}

func (g *Group) inquire() {
	peers := slices.Concat(g.members.all(), g.want.Replicas())
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != g.id {
			g.send(message{kind: msgInquiry, to: peer, hint: g.recovery.nonce})
		}
	}
}

func (g *Group) testify(m *message) {
	last, led := g.last(), uint64(0)
	if g.raft != nil && g.hearsLeader() {
		led = 1
	}
	g.send(message{
		kind: msgTestimony, to: m.from, hint: m.hint, term: g.state.Term, logTerm: last.term, index: last.index,
		commit: led, reject: g.state.Lossy, context: g.members.encode(), entries: g.holdFor(m.from),
	})
}

func (g *Group) hear(m *message) {
	if g.recovery == nil || m.hint != g.recovery.nonce || g.eras.failed != nil {
		return
	}
	g.recovery.testimony[m.from] = testimony{term: m.term, last: position{m.logTerm, m.index}, lossy: m.reject, led: m.commit != 0, anchor: decodeAnchor(m)}
	if theirs := decodeMembers(m.context); theirs.seq > g.members.seq && g.raft == nil && era(m.logTerm) >= era(g.last().term) {
		g.setMembers(theirs)
		g.save()
	}
	if inherited, a := decodeAnchor(m), &g.anchoring; inherited.isHeld() && g.raft == nil {
		a.peer, a.anchor, a.phase = m.from, inherited, held
	}
	g.weigh()
}

// floorPeers returns the peers whose logs set the floor.
func (g *Group) floorPeers() []placement.ReplicaID {
	peers := slices.Clone(g.members.voters)
	if len(peers) < placement.Copies && !g.recovery.vouched {
		// A learner may have been promoted, and have made a majority with this replica alone.
		peers = g.members.all()
	}
	if slices.ContainsFunc(peers, g.want.Retired) {
		// The members that the peers know are out of date.
		peers = append(slices.DeleteFunc(peers, g.want.Retired), g.want.Members...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id placement.ReplicaID) bool { return id == g.id })
}

// anchored reports whether the replica's anchor shows that one peer's log, or its own, covers all that it has promised.
func (g *Group) anchored() bool {
	a := &g.anchoring
	t := g.recovery.testimony[a.peer]
	return t.anchor.isHeld() && t.anchor.members == g.members.seq && (!t.last.before(t.anchor.last) || !g.last().before(t.anchor.last))
}

// doubt returns why the testimony so far is not enough, or "".
func (g *Group) doubt() string {
	if g.members.seq == 0 {
		return "is empty, and no peer has told it the members yet"
	}
	var silent []string
	answers, lossy := 0, 0
	for _, peer := range g.floorPeers() {
		t, ok := g.recovery.testimony[peer]
		if !ok {
			silent = append(silent, g.node.addrOf(peer))
		} else if g.members.votes(peer) {
			answers++
			if t.lossy {
				lossy++
			}
		}
	}
	if g.state.Lossy {
		lossy++
	}
	switch {
	// A majority that knows nothing of its promotion shows that it has never counted.
	case g.recovery.vouched, !g.members.votes(g.id) && answers >= g.members.majority(), g.anchored():
		return ""
	case len(silent) > 0:
		return fmt.Sprintf("waits for %s to confirm that this disk is not an old copy. If that node cannot be started, and this disk is the one that this node stopped with, run: %s",
			strings.Join(silent, " and "), g.vouchCommand())
	case lossy >= g.members.majority():
		return "has lost data on a majority of its copies. To go on with what is left, run: " + g.vouchCommand()
	}
	return ""
}

func (g *Group) vouchCommand() string { return "freezeframe member vouch " + g.node.addrOf(g.id) }

// weigh sets the floor, and ends the quarantine, once there is enough testimony.
func (g *Group) weigh() {
	r := g.recovery
	if r.waiting = g.doubt(); r.waiting != "" {
		return
	}
	r.floor = position{}
	for _, peer := range g.floorPeers() {
		if last := r.testimony[peer].last; r.floor.before(last) {
			r.floor = last
		}
	}
	if g.raft == nil {
		led := false
		for _, t := range r.testimony {
			if led = led || t.led; max(t.term, t.anchor.term) > g.state.Term {
				g.state.Term, g.state.Vote = max(t.term, t.anchor.term), 0
			}
		}
		if g.state.Vote == 0 {
			g.state.Vote = uint64(g.id)
		}
		g.startRaft()
		if g.follow.campaignAt = g.ticks + g.patience(); !led {
			g.follow.campaignAt -= campaignTicks
		}
	}
	g.checkRecovered()
}

func (g *Group) checkRecovered() {
	if g.recovery != nil && g.raft != nil && !g.last().before(g.recovery.floor) {
		g.recovery, g.state.Lossy = nil, false
		g.save()
	}
}

// stranded reports whether the replica must ignore the only voter that it hears, as the peer that could release it is away.
func (g *Group) stranded() bool {
	a := &g.anchoring
	return g.raft != nil && a.peer != 0 && a.phase == releasing && g.ticks-a.heardAt[a.peer] >= leaderlessTicks
}

// NeedsVouch reports whether the replica has waited so long for a peer that an operator should know.
func (g *Group) NeedsVouch() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stranded() || g.raft == nil && g.members.votes(g.id) && g.ticks-g.recovery.since >= leaderlessTicks
}

// Vouch ends the wait for absent peers, on the testimony at hand, and reports whether there was one to end.
func (g *Group) Vouch() (waiting bool) {
	g.do(func() {
		if waiting = g.stranded(); waiting {
			g.logger.Warn("an operator has released this copy from its anchor", "peer", g.node.addrOf(g.anchoring.peer))
			g.anchoring.peer = 0
			return
		}
		if waiting = g.raft == nil && g.members.seq != 0 && g.eras.failed == nil; !waiting {
			return
		}
		g.logger.Warn("an operator has vouched for this copy", "it", g.recovery.waiting)
		g.recovery.vouched = true
		// If every log has lost entries that the machine holds, their indexes must not be given out again.
		best, term := g.last(), g.state.Term
		for _, t := range g.recovery.testimony {
			best.index, term = max(best.index, t.last.index), max(term, t.term)
		}
		if term++; g.node.upgraded() {
			term = nextEra(term)
			g.state.Term, g.state.Vote = term, 0
		}
		if g.state.Lossy && g.apply.index > best.index {
			g.state.Term, g.state.Vote = term, 0
			g.state.Base, g.state.BaseTerm, g.state.Commit = g.apply.index, term, g.apply.index
		}
		g.save()
		g.weigh()
	})
	return waiting
}
