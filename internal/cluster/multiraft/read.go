package multiraft

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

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
	// index is the leader's commit index, and 0 until the round is over.
	index uint64
}

func (r *reads) join() *read {
	if r.next == nil {
		r.next = &read{id: rand.Uint64(), done: make(chan struct{})}
	}
	return r.next
}

// Barrier returns the machine once it has applied all that was committed before the call, and that index.
func (g *Group) Barrier(ctx context.Context) (Machine, uint64, error) {
	var r *read
	err := g.request(func() error {
		if g.raft == nil {
			return g.unavailable(g.recovery.waiting)
		}
		r = g.reads.join()
		g.askRead()
		return nil
	})
	if err == nil {
		err = g.wait(ctx, r.done, "cannot reach a leader with a majority")
	}
	if err != nil {
		return nil, 0, err
	}
	machine, err := g.Reach(ctx, r.index)
	return machine, r.index, err
}

// askRead starts the next round, or repeats one that may have been lost.
func (g *Group) askRead() {
	r := &g.reads
	if r.asked != nil && g.ticks-r.askedAt < heartbeatTicks+g.node.trips(1) {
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
	g.reads.askedAt = g.ticks - heartbeatTicks - g.node.trips(1)
	g.askRead()
}

func (g *Group) answerRead(state raft.ReadState) {
	if r := g.reads.asked; r != nil && len(state.RequestCtx) == 8 && binary.LittleEndian.Uint64(state.RequestCtx) == r.id {
		r.index, g.reads.asked = state.Index, nil
		close(r.done)
		g.askRead()
	}
}

func (g *Group) isLearner() bool { return slices.Contains(g.members.learners, g.id) }

// Reach returns the machine once it has applied the entry at a mark, which must be committed.
func (g *Group) Reach(ctx context.Context, mark uint64) (Machine, error) {
	for tag, index := splitMark(mark); ; {
		var machine Machine
		var reached <-chan struct{}
		err := g.request(func() error {
			switch a := &g.apply; {
			case a.tried && g.outOfService() != nil:
				return g.outOfService()
			case g.isLearner():
				return g.unavailable("is still joining")
			case a.machine == nil || a.index < index:
				reached = a.notifyAt(index)
			case g.unusable() != nil:
				return g.unusable()
			case !g.hasTag(tag):
				return g.unavailable("is on the other side of a vouch")
			default:
				machine = a.machine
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
