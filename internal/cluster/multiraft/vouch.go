package multiraft

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/cluster/placement"
)

// A vouch declares that a disk is the one that its node stopped with, so that the copy may go on without an absent peer.
// It is acted on only while a majority answers: fewer could do nothing, and would not know what the others have done.
// A copy that knows that it has lost data needs more than that declaration, as the absent peer may be alone in holding it.

// audience is who answers a copy that is recovering.
type audience struct {
	present map[placement.ReplicaID]testimony
	// majority and whole say whether most of the voters, and all whom the copy must hear, are present.
	majority, whole bool
	led             bool
}

func (g *Group) audience() audience {
	a := audience{present: g.present(), whole: len(g.unheardNodes()) == 0}
	voters, count := g.presumedVoters(), 0
	for _, id := range voters {
		if t, ok := a.present[id]; ok || id == g.id {
			count, a.led = count+1, a.led || t.led
		}
	}
	for _, id := range g.floorPeers() {
		_, ok := a.present[id]
		a.whole = a.whole && ok
	}
	a.majority = count > len(voters)/2
	return a
}

// present returns the testimony of the peers that still answer. Only a copy that is recovering has any.
func (g *Group) present() map[placement.ReplicaID]testimony {
	if g.recovery == nil {
		return nil
	}
	present := maps.Clone(g.recovery.testimony)
	maps.DeleteFunc(present, func(_ placement.ReplicaID, t testimony) bool { return g.ticks-t.at >= g.node.leaderless() })
	return present
}

// changesInEpoch is more changes of members than one epoch of the map ever takes.
const changesInEpoch = 16

// missedMove reports whether the copy counts on a voter that a move has deleted, and only the map is left to tell of that move.
// The voters that it knows could then never be a majority, whatever the operator vouched for.
func (g *Group) missedMove() bool {
	if !slices.ContainsFunc(g.members.voters, g.want.Retired) {
		return false
	}
	voting := 0
	if g.members.votes(g.id) {
		voting++
	}
	for id, t := range g.present() {
		if t.led || t.members.seq > g.members.seq {
			return false
		}
		if g.members.votes(id) {
			voting++
		}
	}
	return voting < g.members.majority()
}

// presumedVoters are the map's, if the copy has learned of none, or only of earlier ones.
func (g *Group) presumedVoters() []placement.ReplicaID {
	if g.members.seq == 0 || g.missedMove() {
		return g.want.Members
	}
	return g.members.voters
}

// waitsForPeers reports whether the copy is a voter that cannot vote until some peer is back: it is
// in quarantine, or has been without a leader for long, and no voter that it hears reaches its floor.
func (g *Group) waitsForPeers() bool {
	switch {
	case g.recovery == nil, g.eras.failed != nil, !slices.Contains(g.presumedVoters(), g.id), g.members.seq == 0 && g.want.Joining == g.id:
		return false
	case g.raft == nil:
		return true
	case g.ticks-max(g.follow.heardAt, g.recovery.since) < g.node.leaderless():
		return false
	}
	for id, t := range g.audience().present {
		if g.members.votes(id) && !t.last.before(g.recovery.floor) {
			return false
		}
	}
	return true
}

// mayOverrule reports whether a vouch can be acted on now.
func (g *Group) mayOverrule(acceptLoss bool) bool {
	a := g.audience()
	losesData := (g.state.Lossy || g.showsPeersLoss(a)) && !a.whole
	if !a.majority || !g.apply.tried || losesData && !acceptLoss || g.absentHolder(a.present) != 0 {
		return false
	}
	// Of the copies whose machines have outlived every log, the one that has most goes first.
	reach := max(g.apply.index, g.bestIndex(a))
	for _, t := range a.present {
		if t.lossy && t.applied > reach && !a.led {
			return false
		}
	}
	return true
}

// mayActOnKeptVouch is mayOverrule for a vouch that was given earlier. That is no word on a peer that has since come back empty,
// as when its volume is not mounted.
func (g *Group) mayActOnKeptVouch() bool {
	return g.recovery.declared && g.mayOverrule(false) && !g.showsPeersLoss(g.audience())
}

// showsPeersLoss reports whether the copy's machine shows that a peer has lost data, which no vouch has given up yet.
// To go on from that machine would give up what else the peer had.
func (g *Group) showsPeersLoss(a audience) bool {
	return !g.state.Lossy && g.outlivesLogs(a) && !g.hearsLaterEra(a)
}

// outlivesLogs reports whether the machine holds entries that no log here has. That needs no damage to its own log,
// as a follower applies what the others have committed before its own fsync.
func (g *Group) outlivesLogs(a audience) bool { return g.apply.index > g.bestIndex(a) && !a.led }

// hearsLaterEra reports whether a peer has acted on a vouch since the copy's history ends.
func (g *Group) hearsLaterEra(a audience) bool {
	for _, t := range a.present {
		if era(t.term) > g.era() {
			return true
		}
	}
	return false
}

func (g *Group) bestIndex(a audience) uint64 {
	best := g.last().index
	for _, t := range a.present {
		best = max(best, t.last.index)
	}
	return best
}

// beginEra gives up the peers that are absent, with what they said before they went.
func (g *Group) beginEra() {
	a, term := g.audience(), g.state.Term
	for _, t := range g.recovery.testimony {
		term = max(term, t.term)
	}
	g.recovery.testimony = a.present
	if g.members.seq == 0 {
		g.setMembers(members{seq: 1, epoch: g.want.Epoch, voters: g.want.Members})
	} else if g.missedMove() {
		// The count is past the changes that were missed, and is the same for every copy that is vouched for.
		g.setMembers(members{seq: max(changesInEpoch*g.want.Epoch, g.members.seq+1), epoch: g.want.Epoch, voters: g.want.Members})
	}
	g.giveUpAbsent(a.present)
	term = nextEra(term+1, g.node.config.now())
	g.state.Term, g.state.Vote = term, 0
	// If every log has lost entries that the machine holds, their indexes must not be given out again.
	if g.outlivesLogs(a) {
		g.state.Base, g.state.BaseTerm, g.state.Commit = g.apply.index, term, g.apply.index
	}
	g.save()
}

// remedy returns the sentence that follows the reason for a wait, or "" if no vouch is called for.
func (g *Group) remedy() string {
	switch a := g.audience(); {
	case !a.majority || a.led && !a.whole:
		return ""
	case a.whole:
		return ". To go on with what is left, run: " + g.vouchCommand()
	case g.state.Lossy:
		return ". If that node is gone for good, give up what only it has with: " + g.vouchCommand() + " --accept-loss"
	}
	return ". If that node has stopped and cannot be started, and this disk is the one that this node stopped with, run: " + g.vouchCommand()
}

func (g *Group) vouchCommand() string {
	command := "freezeframe member vouch " + g.node.addrOf(g.id)
	if holder := g.absentHolder(g.present()); holder != 0 {
		command += " --stopped " + g.node.addrOf(holder)
	}
	return command
}

// Wait is what an operator should know of a copy that waits for its peers.
type Wait struct {
	// Long means that it has waited for longer than a start takes.
	Long bool
	// Curable means that a majority answers and has no leader, so that a vouch would bring the group back.
	Curable bool
	// Lossy means that it has lost data which an absent peer may hold, so that only AcceptLoss ends the wait.
	Lossy bool
	// Unreadable means that it waits for its disk alone. It has lost nothing.
	Unreadable bool
	// Holder, if not 0, is an absent node that may hold its anchor. A vouch must name that node as stopped.
	Holder placement.NodeID
}

// Wait returns the zero Wait if the copy waits for no one.
func (g *Group) Wait() Wait {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unreadable() {
		return Wait{Unreadable: true}
	} else if g.stranded() {
		return Wait{Long: true, Curable: true, Holder: g.absentHolder(nil).Node()}
	} else if !g.waitsForPeers() {
		return Wait{}
	}
	a := g.audience()
	return Wait{Long: g.ticks-g.recovery.since >= g.node.leaderless(), Curable: a.majority && !a.led, Lossy: g.state.Lossy && !a.whole, Holder: g.absentHolder(a.present).Node()}
}

// MayForget reports whether a vouch could now give up what the group has committed, and whether the copy knows that it has lost data.
func (g *Group) MayForget() (may, lostData bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	may = g.waitsForPeers()
	return may, may && (g.state.Lossy || g.members.seq == 0 || g.unreadable())
}

// NeedsVouch reports whether the replica has waited so long for a peer that an operator should know.
func (g *Group) NeedsVouch() bool { return g.Wait().Long }

// Vouch ends the wait for absent peers, now or once a majority answers, and reports whether there was one.
// A copy that has lost data takes it only if all answer now, and one with a Holder waits until that is among the stopped.
func (g *Group) Vouch(stopped ...placement.NodeID) (waiting bool) { return g.vouch(false, stopped) }

// AcceptLoss is Vouch, and also gives up what the copy has lost and only absent peers hold. That part is not kept for later.
func (g *Group) AcceptLoss(stopped ...placement.NodeID) (waiting bool) { return g.vouch(true, stopped) }

func (g *Group) vouch(acceptLoss bool, stopped []placement.NodeID) (waiting bool) {
	g.do(func() {
		waiting = g.stranded() || g.waitsForPeers()
		if !waiting {
			return
		}
		g.anchoring.stopped = append(g.anchoring.stopped, stopped...)
		if g.stranded() {
			if g.absentHolder(nil) == 0 {
				g.logger.Warn("an operator has released this copy from its anchor", "peer", g.node.addrOf(g.anchoring.peer))
				g.anchoring.peer = 0
			}
			return
		}
		if g.unreadable() {
			if acceptLoss {
				g.salvage()
				g.recovery.declared = true
			}
			return
		}
		before := g.recovery
		// A vouch that is refused for a loss is not kept. The absent peer may come back empty, as when its volume is not mounted.
		if absentMayHoldLoss := g.state.Lossy && !g.audience().whole; !absentMayHoldLoss {
			before.declared = true
		}
		if !g.mayOverrule(acceptLoss) {
			return
		}
		if g.raft != nil {
			g.quarantine()
			g.recovery.testimony, g.recovery.waiting = before.testimony, "cannot catch up with a peer that has gone"
		}
		g.overrule()
		g.weigh()
	})
	return waiting
}
