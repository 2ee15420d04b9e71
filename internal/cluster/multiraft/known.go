package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/freezeframe/internal/cluster/placement"
)

// Reads that need no leader rest on one invariant: no copy applies an entry until two voters know that
// it is committed. Of three voters, any majority thus has one that knows of all that was acknowledged or read.

// knowledge is a copy's part in that.
type knowledge struct {
	// shared is the most that both this copy and another voter know to be committed. The machine stops there.
	shared uint64
	// refresher is a round of heartbeats that began after this copy last may have forgotten a commit.
	refresher *read
	// changeAt is the index of the last change of members that has been in the log.
	changeAt uint64
}

// Known is what one copy knows of its group.
type Known struct {
	_ struct{} `cbor:",toarray"`
	// Index is how far it knows the log to be committed, and Applied how far its machine has got. They and Shown are marks: see mark.go.
	Index, Applied uint64
	Self           placement.ReplicaID
	// Members tells one set of members, or one era, from another, and Voters is its size.
	Members uint64
	Voters  int
	// Shown is no less than any index that this copy has ever acknowledged or let a reader see, or 0 if it does not say.
	Shown uint64
	// Lag is about how long its machine needs to reach Index.
	Lag time.Duration
}

func (g *Group) begin(index uint64) { g.begun.Store(max(g.begun.Load(), index)) }

// refreshed reports whether the log and the commit index have made up for the last restart or snapshot.
func (g *Group) refreshed() bool {
	k := &g.knowledge
	return g.recovery == nil && k.refresher.index != 0 && g.state.Commit >= k.refresher.index
}

// Known answers at once, whether or not there is a leader. It is false while the copy has not made up
// for a restart, and while voters change: two copies that know need not then meet every majority.
func (g *Group) Known() (Known, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	k, m, commit := &g.knowledge, &g.members, g.state.Commit
	refreshed := g.refreshed()
	// A learner may have applied what only the leader knows to be committed, but Reach lets nobody see that.
	steady := len(m.voters) == placement.Copies || len(m.voters) < placement.Copies && len(m.learners) == 0
	// A change is in a majority's logs before it takes effect, so no majority can vouch for members that are out of date.
	settled := commit >= k.changeAt && steady && m.votes(g.id)
	known := Known{Index: commit, Self: g.id, Members: era(g.last().term)<<eraBits | m.seq, Voters: len(m.voters)}
	if g.unusable() == nil {
		known.Applied = g.apply.index
		known.Lag = g.admission.timeToApply(g.log.BytesAfter(g.apply.index) - g.log.BytesAfter(commit))
		if g.resting.Load() {
			known.Lag += restingLag
		}
	}
	if g.recovery == nil {
		// The refresher covers what it showed before a restart, and the last change what the copies that have left did.
		known.Shown = max(g.begun.Load(), k.refresher.index, k.changeAt)
	}
	g.stamp(&known)
	return known, refreshed && settled && g.ctx.Err() == nil
}

// ReadIndex returns the least index that is sure to cover all that was acknowledged, or read from
// any copy, before the copies were asked. It is false unless a majority with the same members has answered.
//
// Where all have answered, it leaves out what is committed but nowhere applied. In an overload a reader would wait long for that.
func ReadIndex(answers []Known) (uint64, bool) {
	var least uint64
	for _, highest := range answers {
		if countCopies(answers, highest.Members, func(k Known) bool { return k.Index <= highest.Index }) > highest.Voters/2 {
			least = min(cmp.Or(least, highest.Index), highest.Index)
		}
		if countCopies(answers, highest.Members, func(k Known) bool { return k.Shown != 0 && k.Shown <= highest.Shown }) == highest.Voters {
			least = min(cmp.Or(least, highest.Shown), highest.Shown)
		}
	}
	return least, least != 0
}

// countCopies counts the different copies with these members whose answers fit.
func countCopies(answers []Known, members uint64, fits func(Known) bool) int {
	copies := make([]placement.ReplicaID, 0, placement.Copies+1)
	for _, k := range answers {
		if k.Members == members && fits(k) && !slices.Contains(copies, k.Self) {
			copies = append(copies, k.Self)
		}
	}
	return len(copies)
}

// share notes that a copy knows of commit. It judges by the members as of this copy's own commit index.
func (g *Group) share(with placement.ReplicaID, commit uint64) {
	m, commit := &g.members, min(commit, g.state.Commit)
	enough := m.votes(with) && (with != g.id || len(m.voters) == 1)
	if commit > g.knowledge.shared && enough && (m.votes(g.id) || slices.Contains(m.learners, g.id)) {
		g.knowledge.shared = commit
		g.wakeMachine()
	}
}

// announce tells the followers of a commit at once, in a heartbeat. Acks wait for their answer.
func (g *Group) announce() {
	if g.lead == nil || g.state.Commit <= g.lead.announced {
		return
	}
	g.lead.announced = g.state.Commit
	g.heartbeat()
}

func (g *Group) heartbeat() {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != uint64(g.id) && p.State == tracker.StateReplicate {
			g.emit(message{kind: pb.MsgHeartbeat, to: placement.ReplicaID(id), term: g.state.Term})
		}
	})
}
