package multiraft

import (
	"cmp"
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
// One peer is enough if it holds the replica's anchor (anchor.go), or if an operator says so (vouch.go).
type recovery struct {
	// nonce keeps out testimony that was given before this start.
	nonce     uint64
	testimony map[placement.ReplicaID]testimony
	floor     position
	// declared means that an operator has vouched for the disk, and vouched that this has ended the wait.
	declared, vouched bool
	// waiting is why the quarantine goes on.
	waiting string
	// since is the tick at which it began.
	since int
}

func (g *Group) quarantine() {
	g.changeRole(false)
	g.haste = prompt
	g.raft, g.follow = nil, following{heardAt: g.ticks - longAgoTicks}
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
	// A vouch may start the log after the machine, which must then hold nothing that a crash would take.
	if a := &g.apply; a.machine != nil {
		a.damage, a.tried = cmp.Or(a.damage, errSalvaged), false
		g.wakeMachine()
	}
}

func (g *Group) damaged() bool {
	damaged, _ := g.log.Faults()
	return damaged
}

func (g *Group) unreadable() bool {
	_, unreadable := g.log.Faults()
	return unreadable
}

func (g *Group) tickRecovery() {
	// A floor can go out of reach, if it was a leader's unsynced tail. So it is renewed while there is no leader.
	if g.raft != nil && g.hearsLeader() || g.eras.failed != nil {
		return
	}
	// A fault that strikes every disk must cost nothing, so the entries go only once the others have a leader, which has all that counted.
	if g.raft == nil && !g.log.Reread() && g.ticks-g.recovery.since >= 2*g.node.leaderless() && g.audience().led {
		g.salvage()
	}
	for _, peer := range g.others(g.members.all(), g.want.Replicas()) {
		g.send(message{kind: msgInquiry, to: peer, hint: g.recovery.nonce})
	}
	g.weigh()
}

// others returns the replicas in the lists but this one, each once and in order.
func (g *Group) others(lists ...[]placement.ReplicaID) []placement.ReplicaID {
	peers := slices.Concat(lists...)
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id placement.ReplicaID) bool { return id == g.id })
}

func (g *Group) hear(m *message) {
	if g.recovery == nil || m.hint != g.recovery.nonce || g.eras.failed != nil {
		return
	}
	t := readTestimony(m, g.ticks)
	g.recovery.testimony[m.from] = t
	if t.members.seq > g.members.seq && g.raft == nil && era(m.logTerm) >= era(g.last().term) {
		g.setMembers(t.members)
		g.save()
	}
	if t.anchor.isHeld() && g.raft == nil {
		g.inherit(m.from, t.anchor)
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
	// The members that the peers know may be out of date, and a lone voter has no peer to tell it so.
	if slices.ContainsFunc(peers, g.want.Retired) || len(g.members.voters) <= 1 && !g.recovery.vouched {
		return g.others(slices.DeleteFunc(peers, g.want.Retired), g.want.Replicas())
	}
	return g.others(peers)
}

// anchored reports whether the replica's anchor shows that one peer's log, or its own, covers all that it has promised.
func (g *Group) anchored() bool {
	peer := g.anchoring.peer
	t := g.recovery.testimony[peer]
	return t.anchor.isHeld() && slices.Contains(g.floorPeers(), peer) && (!t.last.before(t.anchor.last) || !g.last().before(t.anchor.last))
}

// outvotes reports whether the peers that have testified meet every majority without one that is being replaced. They do
// while its successor votes beside it, as three of the four are then needed. What was committed before that is in
// any log that reaches the change, and a later change would be in one of their logs.
func (g *Group) outvotes(silent placement.ReplicaID) bool {
	m := &g.members
	if len(m.voters) <= placement.Copies || slices.Contains(g.want.Members, silent) {
		return false
	}
	reached := g.progressOfMove().reached
	for _, peer := range g.others(m.voters) {
		t := g.recovery.testimony[peer]
		if peer != silent && (t.move == nil || t.lossy || t.move.latest.seq > m.seq && t.move.latest.votes(silent)) {
			return false
		} else if peer != silent {
			reached = max(reached, t.move.reached)
		}
	}
	return m.votes(silent) && reached >= m.seq
}

// doubt returns why the testimony so far is not enough, or "".
func (g *Group) doubt() string {
	var silent []placement.ReplicaID
	answers, lossy := 0, 0
	for _, peer := range g.floorPeers() {
		t, ok := g.recovery.testimony[peer]
		if !ok {
			silent = append(silent, peer)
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
	switch unheard := g.unheardNodes(); {
	case g.members.seq == 0:
		return "has lost its log, or is new, and no peer has told it the members yet" + g.remedy()
	// A majority that knows nothing of its promotion shows that it has never counted.
	case g.recovery.vouched, !g.members.votes(g.id) && answers >= g.members.majority(), g.anchored():
		return ""
	case len(silent)+len(unheard) > 0 && (len(silent) != 1 || !g.outvotes(silent[0])):
		if g.state.Lossy {
			return "has lost data, and waits for " + g.names(silent, unheard) + ", which may hold it" + g.remedy()
		}
		return "waits for " + g.names(silent, unheard) + " to confirm that this disk is not an old copy" + g.remedy()
	case lossy >= g.members.majority():
		return "has lost data on a majority of its copies" + g.remedy()
	}
	return ""
}

// unheardNodes returns the nodes that may know of a later map, if nothing else could show that this replica is out of date.
func (g *Group) unheardNodes() []string {
	if unheard := g.node.unheard.Load(); unheard != nil && len(g.members.voters) <= 1 {
		return *unheard
	}
	return nil
}

func (g *Group) names(peers []placement.ReplicaID, nodes []string) string {
	names := slices.Clone(nodes)
	for _, peer := range peers {
		names = append(names, g.node.addrOf(peer))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " and ")
}

// weigh sets the floor, and ends the quarantine, once there is enough testimony.
func (g *Group) weigh() {
	r := g.recovery
	if g.unreadable() {
		r.waiting = "cannot read its log, and goes on once the disk works"
		return
	}
	r.waiting = g.doubt()
	if r.waiting != "" && g.raft == nil && g.mayActOnKeptVouch() {
		g.overrule()
	}
	if r.waiting != "" {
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
			led = led || t.led
			if max(t.term, t.anchor.term) > g.state.Term {
				g.state.Term, g.state.Vote = max(t.term, t.anchor.term), 0
			}
		}
		if g.state.Vote == 0 {
			g.state.Vote = uint64(g.id)
		}
		g.startRaft()
		g.noteAbsence()
		g.follow.campaignAt = g.ticks + g.patience()
		if !led {
			g.follow.campaignAt -= campaignTicks
		}
	}
	g.checkRecovered()
}

// overrule ends the wait on an operator's word.
func (g *Group) overrule() {
	g.logger.Warn("an operator has vouched for this copy", "it", g.recovery.waiting)
	g.recovery.vouched = true
	g.beginEra()
	g.recovery.waiting = ""
}

func (g *Group) checkRecovered() {
	if g.recovery != nil && g.raft != nil && !g.last().before(g.recovery.floor) {
		g.recovery, g.state.Lossy = nil, false
		g.save()
	}
}
