package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/freezeframe/internal/cluster/placement"
)

// leading is a leader's state for one term.
type leading struct {
	since int
	// start is the index of the term's first entry.
	start     uint64
	followers map[placement.ReplicaID]*follower
	deaf      bool
	// announced is the last commit index that was sent at once.
	announced uint64
	// due and overdue are the commit index at the last two multiples of syncedTicks.
	due, overdue uint64
	// appended and awaited are the last index at the last two multiples of promptTicks.
	appended, awaited uint64
	// applied and pace are how far its own machine was at the last two multiples of lagTicks.
	applied, pace uint64
	// best follower is the most that any live follower has applied, or 0.
	bestFollower uint64
	// quiet is set while appends with no entries are of no use.
	quiet bool
	// Nothing that may take a while is tried again before these ticks.
	changeAt, handoverAt int
	// tickAt is the first tick at which Raft is ticked again.
	tickAt int
	// trailing are appends that wait to be committed. See trails.
	trailing []message
	// admitted has, by line, the entries that may not be applied yet.
	admitted [lineCount][]admitted
}

// standing is how well a follower could lead.
type standing uint64

const (
	absent  standing = iota // silent, stopping, or unable to write
	behind                  // catching up
	current                 // up to date, on a node with a doubtful clock or disk
	fit
)

type follower struct {
	// heardAt is the tick of its last answer, and ackedAt that of the last in which it took entries.
	heardAt, ackedAt int
	// unfitAt is the last tick at which it was not fit to lead.
	unfitAt  int
	standing standing
	// applied is 0 until it has caught up.
	applied uint64
	// run is its Group.run when it last acknowledged all that it is believed to have. Release 4.0.0 gives 0.
	run uint64
}

// hasForgotten reports whether a rejection shows the loss of entries up to match, which it has acknowledged.
//
// No copy loses any within one run. A rejection from the run that acknowledged them is therefore
// the older of the two messages, and was overtaken, as when a link is given up for another.
func (f *follower) hasForgotten(rejection *message, match uint64) bool {
	overtaken := f.run != 0 && rejection.commit == f.run
	return rejection.index <= match && !overtaken
}

func (g *Group) changeRole(leads bool) {
	if leads == (g.lead != nil) {
		return
	}
	if !leads {
		g.lead, g.follow.leader, g.follow.elections = nil, g.id, 0
		g.follow.heardAt = g.ticks - doubtTicks - maxSlackTicks
		g.follow.campaignAt = g.ticks + g.patience()
		return
	}
	g.lead = &leading{since: g.ticks, followers: map[placement.ReplicaID]*follower{}}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(g.id) {
			g.lead.start = p.Match + 1
		}
	})
	g.askReadAgain()
	elections.Inc()
	g.logger.Debug("leading", "term", g.raft.BasicStatus().GetTerm())
}

func (g *Group) follower(id placement.ReplicaID) *follower {
	if g.lead.followers[id] == nil {
		g.lead.followers[id] = &follower{heardAt: g.lead.since, unfitAt: g.ticks, standing: behind}
	}
	return g.lead.followers[id]
}

func (g *Group) progress(of placement.ReplicaID) (found tracker.Progress) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(of) {
			found = p
		}
	})
	return found
}

// dispatch adds to a leader's message, and reports whether it is worth sending.
func (g *Group) dispatch(m *message) bool {
	if m.kind != pb.MsgApp && m.kind != pb.MsgHeartbeat {
		return true
	}
	// Raft announces each commit in an empty append, which would queue behind entries and be acked only after an fsync.
	if l := g.lead; l.deaf || l.quiet && m.kind == pb.MsgApp && len(m.entries) == 0 {
		return false
	}
	if m.kind == pb.MsgHeartbeat {
		m.index, m.hint, m.logTerm = g.follow.commit, g.follow.keep, g.state.Commit
	}
	return true
}

func (g *Group) toLeader(m *message) {
	l := g.lead
	// Raft lets a lone voter answer before it has committed in its term, when its commit index may be stale.
	if m.kind == pb.MsgReadIndex && g.state.Commit < l.start && len(g.members.voters) == 1 {
		return
	}
	if m.kind == pb.MsgAppResp && !m.reject && g.leavesTwo(m.from) {
		return
	}
	quiet := false
	if m.term == g.state.Term && m.from != g.id && (m.kind == pb.MsgHeartbeatResp || m.kind == pb.MsgAppResp) {
		f := g.follower(m.from)
		f.heardAt = g.ticks
		switch {
		case m.kind == pb.MsgHeartbeatResp:
			f.standing, f.applied = standing(m.index), m.commit
			g.share(m.from, m.logTerm)
			if m.hint != 0 {
				g.raft.ReportUnreachable(uint64(m.from)) // makes Raft probe its log
			}
			// Raft follows this with an empty append, in case entries were lost. They are not, while acks keep coming.
			quiet = g.ticks-f.ackedAt < retryTicks+g.node.trips(1) && g.progress(m.from).State == tracker.StateReplicate
		case m.reject && f.hasForgotten(m, g.progress(m.from).Match):
			g.renewTerm(m.from)
			return
		case !m.reject:
			f.ackedAt = g.ticks
			if m.commit != f.run && m.index >= g.progress(m.from).Match {
				f.run = m.commit
			}
		}
	}
	g.step(m.raft())
	if quiet || m.kind == pb.MsgAppResp && !m.reject {
		l.quiet = true
		g.pump()
		l.quiet = false
	}
}

// leavesTwo reports whether a voter is being dropped from three. Its acks then do not count, so that the change commits only once
// both of the others hold the whole log. Otherwise it would delete its copy while one of them was alone in having some entries.
func (g *Group) leavesTwo(id placement.ReplicaID) bool {
	if len(g.members.voters) != placement.Copies || g.state.Commit >= g.knowledge.changeAt {
		return false
	}
	next := g.progressOfMove().latest
	return next.seq > g.members.seq && g.members.votes(id) && !next.votes(id)
}

// renewTerm has the leader elected again, because a follower has lost entries that it
// acknowledged. Raft never lowers what it believes a follower has, except in a new term.
func (g *Group) renewTerm(forgetful placement.ReplicaID) {
	g.logger.Warn("a follower has lost entries that it acknowledged", "node", g.node.addrOf(forgetful))
	g.step((&message{kind: pb.MsgAppResp, from: forgetful, term: g.state.Term + 1}).raft())
	g.pump()
	g.step((&message{kind: pb.MsgTimeoutNow, from: g.id}).raft())
}

func (g *Group) tickLeader(beat bool) {
	l := g.lead
	g.apply.ledAt, g.follow.heardAt = g.ticks, g.ticks
	g.follow.commit, g.follow.keep = max(g.state.Commit, l.start), g.state.Commit
	if g.ticks%(syncedTicks+g.node.trips(1)) == 0 {
		l.overdue, l.due = l.due, g.state.Commit
	}
	if g.ticks%(promptTicks+g.node.trips(1)) == 0 {
		l.awaited, l.appended = l.appended, g.last().index
	}
	if g.ticks%(lagTicks+g.node.trips(2)) == 0 {
		l.pace, l.applied = l.applied, g.apply.index
	}
	hears, slack := 0, g.node.strain.slackTicks()
	l.bestFollower = 0
	var stuck []uint64
	g.raft.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		f := g.follower(placement.ReplicaID(id))
		if id == uint64(g.id) {
			f.heardAt = g.ticks
		}
		heard := g.ticks-f.heardAt < deafTicks+slack
		if heard && kind == raft.ProgressTypePeer {
			hears++
			l.bestFollower = max(l.bestFollower, f.applied)
		}
		if !heard {
			f.standing = absent
		} else if p.State != tracker.StateReplicate {
			f.standing = min(f.standing, behind)
		}
		// A handover stops writes until the successor has synced them all, so one whose disk lags is not fit either.
		if id != uint64(g.id) && p.Match < l.overdue && f.standing == fit {
			f.standing = current
		}
		if f.standing != fit {
			f.unfitAt = g.ticks
		}
		if p.State == tracker.StateSnapshot && g.ticks%retryTicks == 0 {
			stuck = append(stuck, id)
		}
		g.follow.keep = min(g.follow.keep, p.Match)
	})
	l.deaf = hears < g.members.majority()
	for _, id := range stuck {
		g.raft.ReportSnapshot(id, raft.SnapshotFailure) // makes Raft send the notice again
	}
	g.sendAhead()
	if g.state.Commit >= l.start {
		g.steerMembers()
	}
	g.steerLeadership()
	// Raft's own check for a majority counts its ticks, as does its wait for a handover. So a leader that is strained or far away sends some heartbeats without one.
	switch {
	case !beat:
	case g.ticks >= l.tickAt:
		l.tickAt = g.ticks + 1 + heartbeatTicks*(slack+g.node.trips(handoverTrips))/quorumTicks
		g.raft.Tick()
	default:
		g.heartbeat()
	}
}

// steerMembers takes the next step toward the members that the map wants. A copy
// joins as a learner and votes once it keeps up, and only then does another leave.
func (g *Group) steerMembers() {
	want, have := g.want, &g.members
	if g.ticks < g.lead.changeAt || want.Epoch < have.epoch || want.Epoch == have.epoch && have.match(want) {
		return
	}
	propose := func(kind pb.ConfChangeType, id placement.ReplicaID) {
		g.lead.changeAt = g.ticks + retryTicks + g.node.trips(1)
		_ = g.raft.ProposeConfChange(have.change(kind, id, want.Epoch)) // tried again if it is dropped
	}
	unwanted := func(id placement.ReplicaID) bool { return !slices.Contains(want.Members, id) }
	if i := slices.IndexFunc(have.learners, unwanted); i >= 0 {
		propose(pb.ConfChangeRemoveNode, have.learners[i])
		return
	}
	for _, id := range want.Members {
		switch {
		case have.votes(id):
			continue
		case !slices.Contains(have.learners, id):
			propose(pb.ConfChangeAddLearnerNode, id)
		case g.keepsUp(id):
			propose(pb.ConfChangeAddNode, id)
		}
		return
	}
	switch i := slices.IndexFunc(have.voters, unwanted); {
	case i < 0:
		propose(pb.ConfChangeUpdateNode, 0)
	case have.voters[i] != g.id: // else the next leader removes this one
		propose(pb.ConfChangeRemoveNode, have.voters[i])
	}
}

// keepsUp reports whether a follower is far enough along for a move to go on. On overloaded nodes no copy is current, and the
// move may be what relieves them. So it is enough that the follower has the log, and is hardly behind this leader's own machine.
func (g *Group) keepsUp(id placement.ReplicaID) bool {
	l, a, f := g.lead, &g.apply, g.follower(id)
	if f.standing != behind {
		return f.standing >= current
	}
	setsPace := l.pace > 0 && a.caughtUp && a.machine != nil && a.halt.cause == nil
	return setsPace && f.applied >= l.pace && g.progress(id).Match >= l.overdue
}

// trails reports whether a copy gets only the entries that are committed. Beside few voters, a learner's
// log sets the floor after a restart. It cannot lead, so were it ahead of them all, nobody could.
func (g *Group) trails(id placement.ReplicaID) bool {
	return len(g.members.voters) < placement.Copies && !g.members.votes(id)
}

// sendTrailing sends the appends that were held back and need be no longer.
func (g *Group) sendTrailing() {
	for l := g.lead; l != nil && len(l.trailing) > 0; l.trailing = l.trailing[1:] {
		m := l.trailing[0]
		if g.trails(m.to) && m.index+uint64(len(m.entries)) > g.state.Commit {
			return
		}
		m.commit = g.state.Commit // a learner must not get ahead without learning of its promotion
		g.emit(m)
	}
}
