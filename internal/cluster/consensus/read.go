package consensus

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// reads lets all the reads that arrive during one round of heartbeats share the next.
type reads struct {
	asked, next *read
	askedAt     int
}

// read is a round of heartbeats, by which a leader proves that it still leads. So no clock is trusted.
type read struct {
	id   uint64
	done chan struct{}
	// The leader's term and commit index.
	term, index uint64
}

func (r *reads) join() *read {
	if r.next == nil {
		r.next = &read{id: rand.Uint64(), done: make(chan struct{})}
	}
	return r.next
}

// round returns a round that began after the call.
func (g *Group) round(ctx context.Context) (r *read, err error) {
	err = g.request(func() error {
		if g.raft == nil {
			return g.unavailable(g.recovery.waiting)
		}
		r = g.reads.join()
		g.askRead()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return r, g.wait(ctx, r.done, "cannot reach a leader with a majority")
}

// Barrier returns the machine once it has applied all that was committed before the call, and that index.
func (g *Group) Barrier(ctx context.Context) (Machine, uint64, error) {
	r, err := g.round(ctx)
	if err != nil {
		return nil, 0, err
	}
	machine, err := g.Reach(ctx, r.index)
	return machine, r.index, err
}

// Glance is a Barrier whose proof comes later. A leader returns its machine with no round of heartbeats, and its term.
// If Confirm gives that term too, the machine holds all that was acknowledged, or read from any copy, before the
// earlier of the two calls. Any other copy passes a Barrier and returns term 0, which needs no proof.
func (g *Group) Glance(ctx context.Context) (machine Machine, term uint64, err error) {
	var told, commit uint64
	g.mu.Lock()
	if l := g.lead; l != nil && !l.deaf && g.state.Commit >= l.start {
		term, told, commit = g.state.Term, l.told, g.state.Commit
	}
	g.mu.Unlock()
	if term == 0 {
		machine, _, err = g.Barrier(ctx)
		return machine, 0, err
	}
	// A leader has applied all that it has acknowledged, and a follower can have shown no more than it was told.
	machine, err = g.reach(ctx, func() uint64 { return max(told, g.shownBy(term, commit)) })
	return machine, term, err
}

// Confirm returns a term such that no later one had committed anything before the call.
func (g *Group) Confirm(ctx context.Context) (uint64, error) {
	r, err := g.round(ctx)
	if err != nil {
		return 0, err
	}
	return r.term, nil
}

// Revisit returns a machine that holds no less than one that was read, in term, while it was applying index. If that was
// this very machine, it need not finish the entry first, and the term is returned. Otherwise it is 0, which names no machine.
func (g *Group) Revisit(ctx context.Context, term, index uint64) (machine Machine, same uint64, err error) {
	machine, err = g.reach(ctx, func() uint64 {
		if same = 0; g.leadsIn(term) {
			same = term
		}
		return g.shownBy(term, index)
	})
	return machine, same, err
}

func (g *Group) leadsIn(term uint64) bool { return g.lead != nil && g.state.Term == term }

// shownBy returns the index from which this machine holds all that the leader of term can have shown, which is at most most.
func (g *Group) shownBy(term, most uint64) uint64 {
	if g.leadsIn(term) {
		return min(most, g.lead.floor)
	}
	return most
}

// askRead starts the next round, or repeats one that may have been lost.
func (g *Group) askRead() {
	r := &g.reads
	if r.asked != nil && g.ticks-r.askedAt < heartbeatTicks {
		return
	}
	if r.asked == nil {
		r.asked, r.next = r.next, nil
	}
	if r.asked != nil {
		r.askedAt = g.ticks
		g.receive(&message{kind: pb.MsgReadIndex, entries: []*pb.Entry{{Data: binary.LittleEndian.AppendUint64(nil, r.asked.id)}}})
	}
}

// askReadAgain does not wait for an answer from a leader that has been replaced.
func (g *Group) askReadAgain() {
	g.reads.askedAt = g.ticks - heartbeatTicks
	g.askRead()
}

func (g *Group) answerRead(state raft.ReadState) {
	if r := g.reads.asked; r != nil && len(state.RequestCtx) == 8 && binary.LittleEndian.Uint64(state.RequestCtx) == r.id {
		r.term, r.index, g.reads.asked = g.raft.BasicStatus().GetTerm(), state.Index, nil
		close(r.done)
		g.askRead()
	}
}

// Reach returns the machine once it has applied index, which must be committed.
func (g *Group) Reach(ctx context.Context, index uint64) (Machine, error) {
	return g.reach(ctx, func() uint64 { return index })
}

// reach asks for the index under the lock, since it depends on which machine is open.
func (g *Group) reach(ctx context.Context, least func() uint64) (Machine, error) {
	for {
		var machine Machine
		var reached <-chan struct{}
		err := g.request(func() error {
			switch a, index := &g.apply, least(); {
			case a.machine != nil && a.index >= index:
				machine = a.machine
			case a.machine == nil && a.tried:
				return g.unavailable("is being rebuilt")
			default:
				reached = a.notifyAt(index)
				if index > g.state.Commit && g.reads.asked == nil && g.raft != nil {
					// The leader is in no hurry to announce commits, unless a read asks.
					g.reads.join()
					g.askRead()
				}
			}
			return nil
		})
		if machine != nil || err != nil {
			return machine, err
		}
		if err := g.wait(ctx, reached, "is behind"); err != nil {
			return nil, err
		}
	}
}
