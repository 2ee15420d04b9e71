package multiraft

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/storage/wal"
)

// position is the end of a log.
type position struct{ term, index uint64 }

// before is Raft's order of how up to date two logs are.
func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// Group is this node's replica of one Raft group.
//
// Raft has no goroutine here. Whoever brings an event, be it a message, a tick, a
// proposal or an fsync, steps it under mu and deals with the output. Only the machine has one.
type Group struct {
	node   *Node
	number uint32
	id     placement.ReplicaID
	log    *wal.Log
	logger *slog.Logger
	wake   chan struct{} // of the machine's goroutine
	ctx    context.Context
	stop   context.CancelFunc
	done   chan struct{}
	// begun is the highest index that any of its machines has held or begun to apply. Only the machine's goroutine changes it.
	begun atomic.Uint64
	// resting says that the machine is not ready for the next entry.
	resting atomic.Bool

	mu      sync.Mutex
	raft    *raft.RawNode // nil in quarantine
	run     uint64        // tells raft from this copy's earlier ones, which may have had more of the log. It is never 0
	state   wal.State     // as in log
	members members
	want    *placement.Group
	ticks   int
	random  *rand.Rand
	pumping bool
	haste   haste // of the messages that Raft is giving out

	recovery  *recovery // nil once the log is known to hold all that this replica ever promised
	rate      rate
	anchoring anchoring
	eras      eraCheck
	follow    following
	lead      *leading // nil unless it leads
	reads     reads
	knowledge knowledge
	wariness  wariness
	apply     applying
	admission admission
}

// do runs one event.
func (g *Group) do(event func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer func() {
		// Raft panics when it cannot read an entry.
		if damaged, unreadable := g.log.Faults(); damaged {
			_ = recover()
			g.salvage()
		} else if unreadable && g.raft != nil {
			_ = recover()
			g.logger.Error("the log cannot be read: this copy waits for its disk")
			g.quarantine()
		}
	}()
	if g.ctx.Err() == nil {
		event()
		g.pump()
	}
}

func (g *Group) last() position {
	index, term := g.log.Last()
	return position{term, index}
}

func (g *Group) save() { g.log.Save(g.state, nil) }

func (g *Group) setMembers(m members) {
	if !slices.Equal(m.voters, g.members.voters) {
		clear(g.anchoring.holds)
	}
	g.members, g.state.Members = m, string(m.encode())
}

func (g *Group) startRaft() {
	// Raft is told that all that is committed has been applied, which must be true of the changes of members.
	for _, index := range g.log.Changes() {
		g.knowledge.changeAt = index
		if index > g.state.Commit {
			continue
		}
		entries, err := g.log.Entries(index, index+1, 0)
		if err != nil {
			return // do sees the damage
		}
		if _, next := decodeChange(entries[0]); next.seq > g.members.seq {
			g.setMembers(next)
		}
	}
	g.save()
	g.run = 1 + uint64(rand.Uint32())
	g.knowledge.refresher = g.reads.join()    // the commit index is not synced
	g.raft, _ = raft.NewRawNode(&raft.Config{ // it panics rather than fail
		ID:                        uint64(g.id),
		Storage:                   storage{g},
		Applied:                   g.state.Commit,
		AsyncStorageWrites:        true,
		HeartbeatTick:             1, // Raft is ticked only for heartbeats
		ElectionTick:              quorumTicks / heartbeatTicks,
		MaxSizePerMsg:             appendBytes,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          inflightBytes,
		MaxCommittedSizePerReady:  math.MaxInt32,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
}

// step ignores Raft's errors, which only say that it ignored the message.
func (g *Group) step(m *pb.Message) { _ = g.raft.Step(m) }

func (g *Group) send(m message) {
	m.group = g.number
	if m.from == 0 {
		m.from = g.id
	}
	if m.kind == pb.MsgAppResp {
		m.commit = g.run
	}
	g.node.post(m, g.haste)
}

func (g *Group) tick(paused, beat bool) {
	g.ticks++
	g.tickAdmission()
	g.rate.tick(g.ticks, g.current())
	if g.recovery != nil {
		g.tickRecovery()
	}
	if g.raft == nil {
		return
	}
	g.tickAnchor()
	if g.lead != nil {
		g.tickLeader(beat)
	} else {
		g.tickFollower()
	}
	g.tickLag(paused)
	g.askRead()
}

func (g *Group) receive(m *message) {
	switch ignored := g.ignores(m); {
	case m.kind == msgInquiry:
		g.testify(m)
	case m.kind == msgTestimony:
		g.hear(m)
	case m.kind >= msgAnchorRequest && m.kind <= msgAnchorState:
		g.receiveAnchor(m)
	case g.raft == nil, ignored:
	case m.kind == msgCompare, m.kind == msgCompared:
		g.receiveComparison(m)
	case g.node.stuck.Load() && (m.kind == pb.MsgApp || m.kind == pb.MsgSnap || m.kind == pb.MsgVote || m.kind == pb.MsgPreVote):
	case m.kind == pb.MsgApp, m.kind == pb.MsgHeartbeat, m.kind == pb.MsgSnap:
		if g.sharesHistory(m) {
			g.fromLeader(m)
		}
	case m.kind == pb.MsgVote, m.kind == pb.MsgPreVote:
		g.fromCandidate(m)
	case m.kind == pb.MsgTimeoutNow && !g.mayLead():
	case g.lead != nil:
		g.toLeader(m)
	default:
		g.step(m.raft())
	}
}

// pump carries out what Raft wants done.
func (g *Group) pump() {
	if g.pumping { // the outer call goes on, and keeps Raft's order
		return
	}
	g.pumping = true
	defer func() { g.pumping = false }()
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.changeRole(ready.RaftState == raft.StateLeader)
		}
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case kind == pb.MsgStorageAppend:
				g.store(m)
			case kind == pb.MsgStorageApply:
				g.commit(m)
			case kind != pb.MsgApp || !g.trails(placement.ReplicaID(m.GetTo())):
				g.emit(fromRaft(m))
			case g.lead != nil && !g.node.stuck.Load(): // or they would pile up
				g.lead.trailing = append(g.lead.trailing, fromRaft(m))
			}
		}
		g.sendTrailing()
		for _, read := range ready.ReadStates {
			g.answerRead(read)
		}
	}
	if g.raft != nil {
		g.share(g.id, g.state.Commit) // enough for a lone voter
		g.announce()
	}
}

func (g *Group) emit(m message) {
	switch {
	case m.kind == pb.MsgHeartbeatResp:
		g.describeSelf(&m)
	case g.lead != nil && !g.dispatch(&m):
		return
	}
	g.send(m)
}

// store saves what Raft asks. The log reads it back at once, so Raft may let go of it.
// But the promises that depend on it, the leader's ack to itself among them, wait for the fsync.
func (g *Group) store(m *pb.Message) {
	if snapshot := m.GetSnapshot(); snapshot != nil {
		g.state.Base, g.state.BaseTerm = snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
		g.setMembers(decodeMembers(snapshot.GetData()))
		g.knowledge.refresher = g.reads.join() // those members may be ahead of the log
	}
	for _, e := range m.GetEntries() {
		g.rate.bytes += len(e.GetData())
		g.node.strain.traffic.bytes.Add(int64(len(e.GetData())))
		if e.GetType() == pb.EntryConfChange {
			g.knowledge.changeAt = max(g.knowledge.changeAt, e.GetIndex())
		}
	}
	if m.Term != nil {
		if m.GetTerm() != g.state.Term || m.GetVote() != g.state.Vote {
			g.sawElection()
		}
		g.state.Term, g.state.Vote, g.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	g.log.Save(g.state, m.GetEntries())
	g.checkRecovered()
	if g.state.Base > g.apply.index {
		g.wakeMachine()
	}
	promises := m.GetResponses()
	if n := len(promises); n > 0 && promises[n-1].GetType() == pb.MsgStorageAppendResp {
		g.step(promises[n-1])
		promises = promises[:n-1]
	}
	for _, promise := range promises {
		g.follow.note(promise)
	}
	g.keepAfterSync(promises)
}

func (g *Group) keepAfterSync(promises []*pb.Message) {
	if len(promises) == 0 {
		return
	}
	by := g.raft
	if !g.log.AfterSync(func() { g.do(func() { g.keep(by, promises) }) }) {
		g.keep(by, promises)
	}
}

// keep delivers promises that are now durable.
func (g *Group) keep(by *raft.RawNode, promises []*pb.Message) {
	for _, promise := range promises {
		switch m := fromRaft(promise); {
		case by != g.raft: // the log has been salvaged since
		case m.to != g.id:
			g.send(m)
		default:
			g.receive(&m)
		}
	}
}

// commit applies the changes of members. The machine reads its commands from the log, at its own pace.
func (g *Group) commit(m *pb.Message) {
	for _, e := range m.GetEntries() {
		if e.GetType() != pb.EntryConfChange {
			g.answerUnapplied(position{e.GetTerm(), e.GetIndex()})
			continue
		}
		if change, next := decodeChange(e); next.seq == g.members.seq+1 {
			g.raft.ApplyConfChange(change)
			g.setMembers(next)
			g.save()
			g.logger.Debug("members changed", "voters", next.voters, "learners", next.learners)
		}
	}
	for _, response := range m.GetResponses() {
		g.step(response)
	}
}

func decodeChange(e *pb.Entry) (*pb.ConfChange, members) {
	change := new(pb.ConfChange)
	if proto.Unmarshal(e.GetData(), change) != nil {
		return nil, members{}
	}
	return change, decodeMembers(change.GetContext())
}
