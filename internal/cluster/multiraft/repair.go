package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	methodSnapshot = "raft.snapshot"
	// The pause between repairs doubles between these, so that a fault that comes back does not keep peers sending.
	firstRepairPause = 100 * time.Millisecond
	lastRepairPause  = 5 * time.Second
	// countEvery bytes of a snapshot are added to its pin at a time.
	countEvery = 16 << 20
)

var errBehind = errors.New("the machine is behind the start of the log")

type snapshotRequest struct {
	Cluster uint64
	Group   uint32
	// Reaching is the least index that is of use.
	Reaching uint64
	// Part is a request for Answerer, in place of the whole.
	Part []byte `cbor:",omitempty"`
}

type repairPace struct {
	pause time.Duration
	last  time.Time
}

func (p *repairPace) wait(ctx context.Context) bool {
	if time.Since(p.last) > 4*lastRepairPause {
		p.pause = 0
	}
	sleep.For(ctx, p.pause)
	p.pause, p.last = min(max(2*p.pause, firstRepairPause), lastRepairPause), time.Now()
	return ctx.Err() == nil
}

// Damaged has the machine replaced by a peer's. Its log is whole, so the replica goes on voting.
func (g *Group) Damaged(cause error) {
	g.do(func() {
		if len(g.members.voters) == 1 {
			g.logger.Error("the only copy is damaged: restore a backup", "err", cause)
		} else if g.apply.machine != nil {
			g.apply.damage = cause
			g.wakeMachine()
		}
	})
}

func (g *Group) openMachine() error {
	machine, err := g.node.openMachine(g.number)
	var index uint64
	if err == nil {
		index = machine.Durable()
		g.begin(index)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	a := &g.apply
	if a.tried = true; err == nil {
		a.machine, a.index, a.durable, a.damage = machine, index, index, nil
	}
	a.notify()
	return err
}

func (g *Group) closeMachine() {
	g.mu.Lock()
	machine := g.apply.machine
	g.apply.machine = nil
	g.apply.restart()
	g.apply.abandon(func() error { return g.unavailable("is being rebuilt") })
	g.apply.notify()
	g.mu.Unlock()
	if machine != nil {
		if err := machine.Close(); err != nil {
			g.logger.Warn("cannot close the machine", "err", err)
		}
	}
}

// repair replaces the machine with a peer's. Nothing is deleted until the
// replacement is on disk, so a fault that hits every copy at once loses none of them.
func (g *Group) repair(cause error) error {
	behind := errors.Is(cause, errBehind)
	if !behind {
		g.logger.Error("the machine has failed, and will be fetched from a peer", "err", cause)
		g.closeMachine()
	}
	if err := g.pullFromAny(!behind); err != nil && g.ctx.Err() == nil {
		g.logger.Warn("no peer has given a snapshot", "err", err)
	}
	g.mu.Lock()
	open := g.apply.machine != nil
	g.apply.needs = 0 // the leader says so again if it is still true
	g.mu.Unlock()
	if open {
		return nil
	}
	// If no peer could help, the fault may have passed, as a full disk does.
	return g.openMachine()
}

func (g *Group) pullFromAny(damaged bool) error {
	select {
	case g.node.pulls <- struct{}{}:
		defer func() { <-g.node.pulls }()
	case <-g.ctx.Done():
		return g.ctx.Err()
	}
	g.mu.Lock()
	request := snapshotRequest{Cluster: g.node.view.Load().layout.Cluster, Group: g.number, Reaching: max(g.state.Base, g.apply.needs)}
	// The leader is first because it then keeps its log for this replica.
	peers := slices.Concat([]placement.ReplicaID{g.follow.leader}, g.want.Replicas())
	g.mu.Unlock()
	failed := errors.New("it has no peers")
	for i, peer := range peers {
		if peer == 0 || peer == g.id || slices.Contains(peers[:i], peer) {
			continue
		}
		addr, start := g.node.addrOf(peer), time.Now()
		if failed = g.pull(addr, request, damaged); failed == nil {
			snapshots.Inc()
			g.logger.Info("fetched a snapshot", "from", addr, "took", time.Since(start).Round(time.Millisecond))
			break
		}
		failed = fmt.Errorf("from %s: %w", addr, failed)
	}
	return failed
}

func (g *Group) pull(addr string, request snapshotRequest, damaged bool) error {
	n := g.node
	ask := func(part []byte) (io.ReadCloser, error) {
		request.Part = part
		return n.config.Peers.Stream(g.ctx, addr, methodSnapshot, cborenc.Marshal(request))
	}
	if machines, can := n.config.Machines(g.number).(Incremental); can && n.view.Load().layout.ClusterVersion() >= 2 {
		g.closeMachine()
		return machines.CatchUp(n.machineDir(g.number), ask, damaged)
	}
	stream, err := ask(nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	return n.restoreMachine(g.number, stream, g.closeMachine)
}

func (n *Node) machineDir(number uint32) string {
	if number == placement.Directory {
		return n.config.FS.PathJoin(n.config.Dir, "directory")
	}
	return n.config.FS.PathJoin(n.config.Dir, "shards", fmt.Sprint(number))
}

func (n *Node) openMachine(number uint32) (Machine, error) {
	fs, dir := n.config.FS, n.machineDir(number)
	if err := errors.Join(fs.RemoveAll(dir+".new"), fs.RemoveAll(dir+".old"), durable.MakeDir(fs, dir)); err != nil {
		return nil, err
	}
	return n.config.Machines(number).Open(number, dir)
}

// restoreMachine puts a snapshot in place of a machine's directory, and calls release before it touches the old one.
func (n *Node) restoreMachine(number uint32, stream io.Reader, release func()) error {
	fs, dir := n.config.FS, n.machineDir(number)
	fresh := dir + ".new"
	if err := errors.Join(fs.RemoveAll(fresh), durable.MakeDir(fs, fresh)); err != nil {
		return err
	}
	if err := n.config.Machines(number).Restore(fresh, stream); err != nil {
		return errors.Join(err, fs.RemoveAll(fresh))
	}
	release()
	if err := durable.RemoveDir(fs, dir); err != nil {
		return err
	}
	return durable.Rename(fs, fresh, dir)
}

func (n *Node) serveSnapshot(ctx context.Context, body []byte, w io.Writer) error {
	var request snapshotRequest
	if err := cborenc.Unmarshal(body, &request); err != nil {
		return err
	}
	view := n.view.Load()
	g := view.groups[request.Group]
	if g == nil || view.layout.Cluster != request.Cluster {
		return apierr.New(apierr.Unavailable, "that node has no copy of %s", placement.GroupName(request.Group))
	}
	g.mu.Lock()
	machine := g.apply.machine
	g.apply.pin.sending++
	g.mu.Unlock()
	defer g.do(func() { g.apply.pin.sending, g.apply.pin.until = g.apply.pin.sending-1, g.ticks+pinTicks })
	if machine == nil {
		return g.unavailable("is being rebuilt")
	}
	copiedBytes.Add(float64(len(request.Part)))
	open := machine.Snapshot
	if answerer, can := machine.(Answerer); can && request.Part != nil {
		open = func() (uint64, io.ReadCloser, error) { return answerer.Answer(request.Part) }
	}
	index, stream, err := open()
	if err != nil {
		return err
	}
	defer stream.Close()
	if index < request.Reaching {
		return g.unavailable("has no checkpoint that is recent enough")
	}
	for {
		sent, err := io.Copy(throttled{ctx, w, n.copyLimit}, io.LimitReader(stream, countEvery))
		if g.do(func() { g.apply.pin.sent += sent }); err != nil || sent < countEvery {
			return err
		}
	}
}
