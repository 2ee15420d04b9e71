package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/upgrade"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

// startAgainAfter spaces the attempts to start on a bad disk. Each reads the whole log.
const startAgainAfter = time.Second

// Host is a node's share of the cluster.
type Host struct {
	config Config
	addr   string
	lock   io.Closer
	node   *multiraft.Node
	route  *dispatch.Client
	// identity is what is on disk. Its map is the one that the replicas follow.
	identity    atomic.Pointer[identity]
	remembering sync.Mutex
	// tookAStop says that the node started on the map of a release from which no upgrade rolls.
	tookAStop bool
	// informed is set once that map has been the latest that a peer knew.
	informed atomic.Bool
	warnings atomic.Pointer[[]string]

	stop    context.CancelFunc
	running sync.WaitGroup
	// changing lets one change of the map be under way at a time.
	changing sync.Mutex
}

// Start returns once the node is a member of a cluster, which may take until other nodes are up, or a Founder is called.
// Its copies catch up afterwards: see Ready. ctx bounds only the start.
// It outlasts a full or failing disk, as a running node does: that is just when nodes get restarted.
func Start(ctx context.Context, config Config) (*Host, error) {
	for first := true; ; first = false {
		h, err := start(ctx, config)
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) && !errors.Is(err, syscall.EIO) {
			return h, err
		}
		if first {
			slog.Error("cannot use the disk: this node starts when it can", "dir", config.Dir, "err", err)
		}
		if !sleep.For(ctx, startAgainAfter) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

func start(ctx context.Context, config Config) (_ *Host, err error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.DeadAfter = cmp.Or(config.DeadAfter, DefaultDeadAfter)
	if config.Now == nil {
		config.Now = time.Now
	}
	h := &Host{config: config, addr: config.Server.Addr(), stop: func() {}}
	if err := errors.Join(durable.MakeDir(config.FS, config.Dir), durable.SyncPath(config.FS, config.Dir)); err != nil {
		return nil, err
	}
	h.lock, err = config.FS.Lock(config.FS.PathJoin(config.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("another process is using %s: %w", config.Dir, err)
	}
	// This comes first, so that a directory which is another node's stays as it is.
	if err := h.recall(); err != nil {
		return nil, errors.Join(err, h.lock.Close())
	}
	h.node, err = multiraft.Open(multiraft.Config{
		FS: config.FS, Dir: config.Dir, Server: config.Server, Peers: config.Peers, Machines: h.machines, RetainBytes: config.RetainBytes,
		CopyRate: config.CopyRate, RetainErased: config.DeadAfter, FirstCommand: config.FirstCommand,
	})
	if err != nil {
		return nil, errors.Join(err, h.lock.Close())
	}
	if err := h.enter(ctx); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.node.Await(h.unheard(nil))
	h.node.Run(h.ClockTrusted)
	config.Server.Handle(dispatch.MethodPoll, rpc.Answer(h.health))
	config.Server.ServeAnyRelease(dispatch.MethodPoll, h.route.PolledByAnotherCluster)
	config.Server.Handle(dispatch.MethodChange, rpc.Answer(h.change))
	config.Server.Handle(dispatch.MethodDescribe, rpc.Answer(h.describe))
	config.Server.Handle(methodCommitVersion, rpc.Answer(h.commitVersion))
	config.Server.Handle(dispatch.MethodVouch, rpc.Answer(h.vouch))
	config.Server.HandleInline(dispatch.MethodPropose, h.serveProposals(multiraft.Shared))
	config.Server.HandleInline(dispatch.MethodProposeNow, h.serveProposals(multiraft.Own))
	config.Server.HandleInline(dispatch.MethodCommit, h.serveProposals(multiraft.OwnUnapplied))
	ctx, h.stop = context.WithCancel(context.WithoutCancel(ctx))
	h.running.Go(func() { h.followMap(ctx) })
	h.running.Go(func() { h.hearOthers(ctx) })
	h.running.Go(func() { h.direct(ctx) })
	h.running.Go(func() { h.keepZone(ctx) })
	h.running.Go(func() { upgrade.ChooseOrigins(ctx, h.node, config.Server, config.Peers) })
	return h, nil
}

func (h *Host) machines(group uint32) Machines {
	if group == placement.Directory {
		return directories{h}
	}
	return h.config.Machines
}

// adopt saves a map and then acts on it.
func (h *Host) adopt(m *placement.Map) error {
	h.shutOutOld(m)
	h.logSpeed(m)
	if err := h.remember(func(id *identity) { id.Promise, id.Map, id.Format = nil, m, max(id.Format, m.ClusterVersion()) }); err != nil {
		return err
	}
	return h.node.Follow(m)
}

// logSpeed tells the operator if a new map changes its mind on this node's speed.
func (h *Host) logSpeed(m *placement.Map) {
	switch was, is := h.node.Layout().SlowAt(h.addr), m.SlowAt(h.addr); {
	case is && !was:
		slog.Warn("this node gets far less CPU than the others, so they take over its work", "node", h.addr)
	case was && !is:
		slog.Info("this node is no longer slow, and takes back its work", "node", h.addr)
	}
}

func (h *Host) followMap(ctx context.Context) {
	for followed := h.identity.Load().Map; ctx.Err() == nil; {
		m, changed := h.route.Map()
		var retry <-chan time.Time
		if m != followed {
			if err := h.adopt(m); err != nil {
				slog.Error("cannot follow the cluster's map", "node", h.addr, "err", err)
				retry = time.After(time.Second)
			} else {
				followed = m
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// keepZone tells the cluster if the node has been started with another zone.
func (h *Host) keepZone(ctx context.Context) {
	if self := h.identity.Load().Map.NodeAt(h.addr); self != nil && self.Zone != h.config.Zone {
		if err := h.route.Change(ctx, placement.Change{Action: placement.Rezone, Addr: h.addr, Zone: h.config.Zone}); err != nil && ctx.Err() == nil {
			slog.Warn("cannot change this node's zone", "node", h.addr, "err", err)
		}
	}
}

// Route returns the node's client for reaching any shard.
func (h *Host) Route() *dispatch.Client { return h.route }

func (h *Host) group(number uint32) (*multiraft.Group, error) {
	if g := h.node.Groups()[number]; g != nil {
		return g, nil
	}
	return nil, apierr.New(apierr.Unavailable, "node %s has no copy of %s", h.addr, placement.GroupName(number))
}

// Barrier returns the local machine once it reflects all that was acknowledged before the call, and that index.
// Any replica may be asked. The error is apierr.Unavailable.
func (h *Host) Barrier(ctx context.Context, shard uint32) (Machine, uint64, error) {
	g, err := h.group(shard)
	if err != nil {
		return nil, 0, err
	}
	return g.Barrier(ctx)
}

// Known says at once how far the local copy of a shard is committed, if that may count toward consensus.ReadIndex.
func (h *Host) Known(shard uint32) (multiraft.Known, bool) {
	if g := h.node.Groups()[shard]; g != nil {
		return g.Known()
	}
	return multiraft.Known{}, false
}

// Reach returns the local machine once it has applied the entry at a mark, which Known gives.
func (h *Host) Reach(ctx context.Context, shard uint32, mark uint64) (Machine, error) {
	g, err := h.group(shard)
	if err != nil {
		return nil, err
	}
	return g.Reach(ctx, mark)
}

// Machine returns the local machine of a shard as it is now, or nil. current means that it follows the log closely.
func (h *Host) Machine(shard uint32) (machine Machine, current bool) {
	if g := h.node.Groups()[shard]; g != nil {
		return g.Machine()
	}
	return nil, false
}

// Propose applies a command to a shard that this node leads. For any shard, use Route.
func (h *Host) Propose(ctx context.Context, shard uint32, command []byte) ([]byte, error) {
	g, err := h.group(shard)
	if err != nil {
		return nil, err
	}
	return g.Propose(ctx, command)
}

// Submit is Propose for a caller who does not wait. answer is called once, and must not block.
func (h *Host) Submit(shard uint32, command []byte, fsync multiraft.Fsync, answer func(result []byte, err error)) {
	if g, err := h.group(shard); err != nil {
		answer(nil, err)
	} else {
		g.Submit(command, fsync, answer)
	}
}

func (h *Host) serveProposals(fsync multiraft.Fsync) rpc.InlineHandler {
	return func(body []byte, answer func([]byte, error)) {
		shard, command, err := h.route.SplitProposal(body)
		if err == nil && h.config.BeforeProposal != nil {
			err = h.config.BeforeProposal(shard, command)
		}
		if err != nil {
			answer(nil, err)
			return
		}
		h.Submit(shard, command, fsync, answer)
	}
}

// Leading returns the shards that this node leads, in order.
func (h *Host) Leading() (shards []uint32) {
	for number, g := range h.node.Groups() {
		if number != placement.Directory && g.State().Leads {
			shards = append(shards, number)
		}
	}
	slices.Sort(shards)
	return shards
}

// Leader returns the address of the other node whose copy of a shard the local one follows, or "".
func (h *Host) Leader(shard uint32) string {
	if g, err := h.group(shard); err == nil {
		return g.Leader()
	}
	return ""
}

// Damaged has a shard's machine replaced by a peer's.
func (h *Host) Damaged(shard uint32, cause error) {
	if g, err := h.group(shard); err == nil {
		g.Damaged(cause)
	}
}

// Ready returns nil if the node votes in every group that it should, so that it is safe to restart another.
func (h *Host) Ready() error {
	m := h.identity.Load().Map
	self := m.NodeAt(h.addr)
	if self == nil {
		return apierr.New(apierr.Unavailable, "node %s has been removed from the cluster: empty its directory to have it join again", h.addr)
	}
	if err := h.route.Superseded(); err != nil {
		return err
	}
	if !h.informed.Load() {
		// The map on disk may be an old one, which lacks copies that the node should have.
		reached := len(m.Nodes) == 1 || h.route.Reached()
		if latest, _ := h.route.Map(); !reached || latest != m {
			return apierr.New(apierr.Unavailable, "node %s has not heard from its cluster yet", h.addr)
		}
		h.informed.Store(true)
	}
	if _, err := h.node.Disk(); err != nil {
		return apierr.New(apierr.Unavailable, "node %s cannot write its log: %v", h.addr, err)
	}
	for number, want := range m.Groups {
		if id := want.On(self.ID); id == 0 || want.Forming {
			continue
		} else if g, err := h.group(number); err == nil {
			if err := g.Ready(); err != nil {
				return err
			}
		} else if id != want.Joining {
			return err
		}
	}
	if m.Unsettled() {
		return apierr.New(apierr.Unavailable, "node %s waits for the new cluster to take its settings", h.addr)
	}
	return nil
}

// ClockTrusted reports whether the node's clock agrees with most others' and has not just jumped.
func (h *Host) ClockTrusted() bool { return h.route.ClockTrusted() }

// Close hands the node's leaderships to others, and stops.
func (h *Host) Close() error {
	h.node.HandOver()
	h.stop()
	h.running.Wait()
	err := h.node.Close()
	if h.route != nil {
		err = errors.Join(err, h.route.Close())
	}
	return errors.Join(err, h.lock.Close())
}

func (h *Host) health(_ context.Context, poll *dispatch.Poll) (*dispatch.Health, error) {
	m, _ := h.route.Map()
	health := &dispatch.Health{Cluster: m.Cluster, Version: m.Version, WallMicros: h.config.Now().UnixMicro(), ClockTrusted: h.ClockTrusted(), SuccessorAt: h.route.SuccessorAt()}
	switch {
	case poll.Cluster != m.Cluster || poll.Version < m.Version:
		health.Map = m
	case poll.Version > m.Version && poll.From != "":
		h.route.Refresh(poll.From)
	}
	problem := h.Ready()
	if problem == nil && h.config.NotReady != nil {
		problem = h.config.NotReady()
	}
	if problem != nil {
		health.Problem = problem.Error()
	}
	health.LogBytes, _ = h.node.Disk()
	for number, g := range h.node.Groups() {
		s := g.State()
		health.Copies = append(health.Copies, dispatch.Copy{Group: number, Term: s.Term, Leads: s.Leads, Current: s.Current, Applied: s.Applied, Settled: s.Settled})
	}
	return health, nil
}
