// Package node puts together the cluster side of a process: a node, which holds replicas, or an edge's link to the nodes.
package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/hub"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/upgrade"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/cpuspeed"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/storage/history"
)

// Defaults.
const (
	DefaultLateness  = placement.DefaultLateness
	DefaultRetention = placement.DefaultRetention
	DefaultLaneSize  = placement.DefaultLaneSize
	DefaultSealEvery = 30 * time.Second
	DefaultDeadAfter = membership.DefaultDeadAfter

	// streamsWithin leaves a stop well inside the 30 s that service managers allow.
	streamsWithin = 10 * time.Second
)

// Config describes a node. An edge uses only Peers, Secrets, ServeTrial, LaneSize, Now and Dial. Zero values take the defaults.
type Config struct {
	Dir string
	// Address is the peer address by which others reach the node, and Listen the one that it binds, if that differs.
	Address, Listen string
	// Peers are the peer addresses of some nodes of the cluster, or of those that Founder is to found one with.
	Peers []string
	// Secrets are the cluster secrets. The first is presented, and all are accepted.
	Secrets []string
	Zone    string
	// ServeTrial lets an edge serve a trial restore.
	ServeTrial bool
	// Founder, if set, can found a cluster while Start waits for one. Shards is read only then.
	Founder *Founder
	Shards  int

	// Lateness, Retention and LaneSize count only toward the cluster's first settings.
	Lateness, Retention time.Duration
	LaneSize            int

	SealEvery, DeadAfter time.Duration

	// Archive is the URL of the object store, if there is one. KeepLocal has no default here, and Getenv gives S3's settings.
	Archive   string
	KeepLocal time.Duration
	Getenv    func(string) string
	// CopyMiB bounds the MiB a second that the node sends to copies that are catching up.
	CopyMiB int
	// Webhook is the URL that is told of incidents: every relay's, and those of rooms with WebhookLeastRoom viewers.
	Webhook          string
	WebhookLeastRoom int

	// Audit is where the node logs every erasure. Without one it logs them nowhere, which is only for tests.
	Audit *audit.Log

	// Speed, if set, measures the process's.
	Speed func() cpuspeed.Speed

	Now func() time.Time
	// Listener and Dial replace TCP.
	Listener net.Listener
	Dial     func(ctx context.Context, addr string) (net.Conn, error)
}

func (c *Config) setDefaults() {
	c.SealEvery = cmp.Or(c.SealEvery, DefaultSealEvery)
	c.Audit = cmp.Or(c.Audit, audit.New(io.Discard))
	if c.Now == nil {
		c.Now = time.Now
	}
}

// Node is a process's way into the cluster.
type Node struct {
	Router *fanout.Router
	Route  *dispatch.Client
	Peers  *rpc.Client
	Eraser *erasure.Eraser
	// Watch is nil in an edge.
	Watch *wayin.Watch

	host    atomic.Pointer[membership.Host] // nil in an edge
	server  *rpc.Server                     // nil in an edge
	board   *waking.Board
	archive *history.Archive // nil if there is none
	closers []io.Closer      // closed last to first
	stop    context.CancelFunc
	running sync.WaitGroup

	warnings warnings
	signOuts owedSignOuts
	vouches  *erasure.Vouches // nil in an edge
}

// Connect returns an edge's link, once it has reached a node or ctx ends.
func Connect(ctx context.Context, config Config) (*Node, error) {
	config.setDefaults()
	peers, err := rpc.NewClient(rpc.ClientConfig{Secrets: config.Secrets, Dial: config.Dial})
	if err != nil {
		return nil, err
	}
	n := &Node{Peers: peers, Route: dispatch.New(dispatch.Config{Peers: peers, Seeds: config.Peers, ServeTrial: config.ServeTrial, Now: config.Now}), stop: func() {}}
	n.Router, n.closers = fanout.New(n.Route, peers, config.LaneSize, config.Now), []io.Closer{peers, n.Route}
	n.Eraser = n.newEraser(&config)
	if err := n.Route.Wait(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if err := n.awaitRestore(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	background, stop := context.WithCancel(context.Background())
	n.stop = stop
	n.running.Go(func() { warnOfIgnoredFlags(background, n.Route, config.settings()) })
	return n, nil
}

// Start returns a node, once it is a member of a cluster that may serve, or ctx ends.
func Start(ctx context.Context, config Config) (*Node, error) {
	config.setDefaults()
	background, stop := context.WithCancel(context.Background())
	n := &Node{stop: stop}
	if err := n.join(ctx, background, config); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	host := n.host.Load()
	n.Route = host.Route()
	n.server.HandleInline(hub.Method, hub.NewBundler(n.Route).Handle)
	wakingHub := waking.ServeHub(n.server)
	n.running.Go(func() { wakingHub.Run(background, n.Boards()) })
	n.running.Go(func() { n.board.Run(background, n.Boards()) })
	n.Router = fanout.New(n.Route, n.Peers, config.LaneSize, config.Now)
	n.Router.NeedsEdges, n.Eraser = n.Watch.NeedsEdges, n.newEraser(&config)
	keeper := n.Router.ServeOwners(n.server, n.admit, n.replica)
	n.running.Go(func() { n.tendOwners(background, host, keeper) })
	var restored atomic.Bool // Until then no client can get in.
	n.running.Go(func() {
		tick(background, host, func() bool { return restored.Load() && n.Watch.Open() }, n.Watch.Doubts, config)
	})
	if err := host.FinishRestore(ctx, n.Eraser.Repeat); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	restored.Store(true)
	n.logErasures(background, &config)
	n.running.Go(func() { n.mendEras(background, host) })
	n.running.Go(func() { n.tendArchive(background, host) })
	n.running.Go(func() { n.expireSessions(background, host) })
	n.running.Go(func() { n.settleSignOuts(background) })
	n.running.Go(func() { n.recountVotes(background, host) })
	n.running.Go(func() { watchDisk(background, config.Dir) })
	monitoring, err := n.monitoring(config)
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.running.Go(func() { monitor.Run(background, monitoring) })
	n.running.Go(func() { warnOfIgnoredFlags(background, n.Route, config.settings()) })
	return n, nil
}

func (n *Node) join(ctx, running context.Context, config Config) (err error) {
	n.archive, err = config.OpenArchive()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return err
	}
	server, err := rpc.Listen(rpc.ServerConfig{Listen: cmp.Or(config.Listen, config.Address), Listener: config.Listener, Advertise: config.Address, Secrets: config.Secrets, EdgeMay: edgeMay})
	if err != nil {
		return err
	}
	n.server, n.closers = server, append(n.closers, server)
	n.Peers, err = rpc.NewClient(rpc.ClientConfig{Secrets: config.Secrets, Local: server, Dial: config.Dial})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Peers)
	if err := upgrade.AwaitStop(ctx, upgrade.Node{Dir: config.Dir, Seeds: config.Peers, Server: server, Peers: n.Peers}); err != nil {
		return err
	}
	n.Watch = wayin.NewWatch(filepath.Join(config.Dir, "edges"))
	server.Handle(wayin.Method, n.Watch.Handle)
	if err := n.signOuts.open(filepath.Join(config.Dir, "sign-outs")); err != nil {
		return err
	}
	n.vouches = erasure.OpenVouches(filepath.Join(config.Dir, "vouched"))
	server.Handle(methodHearVouch, rpc.Answer(n.vouches.Hear))
	server.Handle(methodWithholds, rpc.Answer(n.vouches.Withholds))
	server.Handle(methodOweSignOut, rpc.Answer(n.signOuts.keep))
	n.board = waking.NewBoard(ownLanes{n})
	n.board.Serve(server)
	blocks := shipper{n}
	server.Handle(methodBlocks, blocks.ship)
	fanout.Serve(server, n.admit, n.replica, n.known, n.vouches.Withheld)

	hosting := membership.Config{
		Dir: config.Dir, Server: server, Peers: n.Peers, Seeds: config.Peers, Shards: config.Shards, BeforeRestore: n.beforeRestore, BeforeJoin: config.beforeJoin,
		Zone: config.Zone, DeadAfter: config.DeadAfter, Now: config.Now, Speed: config.Speed, CopyRate: config.CopyMiB << 20, OldEdges: n.Watch.OldEdges,
		FirstCommand: firstCommand, Flags: config.settings(), Describe: describeShard, BeforeVouch: n.beforeVouch(&config), BeforeProposal: n.holdRegistrations, NotReady: n.vouches.Ready,
		Chores: map[string]func() error{"write its audit log": config.Audit.Failure, "finish a vouch": n.vouches.Failure},
		Machines: machines{
			History: history.Options{Archive: n.archive, Stopping: running}, SealEvery: config.SealEvery, Shipper: blocks, Sealing: background.NewTurns(cpubudget.Seals),
			Windows: shard.NewWindowCache(shard.WindowCacheBytes(debug.SetMemoryLimit(-1))), Budget: shard.NewBudget(debug.SetMemoryLimit(-1)), Now: config.Now, Damaged: n.damaged,
			Asked: n.board.Asked, Awaited: n.board.Awaited, TicketsAreBehind: fanout.TicketsAreBehind,
		},
	}
	if config.Founder != nil {
		hosting.Founder = &config.Founder.cluster
	}
	host, err := membership.Start(ctx, hosting)
	if err != nil {
		return err
	}
	n.warnings.serve(server, host)
	n.host.Store(host)
	n.closers = append(n.closers, host)
	return nil
}

// admit lets a router's request through to replica or known.
func (n *Node) admit(cluster uint64) error {
	host := n.host.Load()
	if host == nil {
		return apierr.New(apierr.Unavailable, "the node is starting")
	}
	return host.Route().Admit(cluster)
}

func (n *Node) replica(ctx context.Context, id uint32, after uint64) (*shard.Shard, error) {
	host := n.host.Load()
	var machine membership.Machine
	var err error
	if after == 0 {
		machine, _, err = host.Barrier(ctx, id)
	} else {
		machine, err = host.Reach(ctx, id, after)
	}
	if err != nil {
		return nil, err
	}
	return machine.(*shard.Shard), nil
}

func (n *Node) known(id uint32) (multiraft.Known, bool) { return n.host.Load().Known(id) }

func (n *Node) damaged(id uint32, err error) {
	if host := n.host.Load(); host != nil {
		host.Damaged(id, err)
	}
}

// Ready says why the process cannot serve yet, if it cannot. A node must vote in all its groups, so that rolling restarts are safe.
func (n *Node) Ready() error {
	if host := n.host.Load(); host != nil {
		return cmp.Or(host.Ready(), n.vouches.Ready())
	}
	return nil
}

// ClockTrusted reports whether the process's clock agrees with the cluster's.
func (n *Node) ClockTrusted() bool { return n.Route.ClockTrusted() }

// Close finishes the exports that other processes are reading from a node, hands its leaderships over, and stops.
func (n *Node) Close() (err error) {
	if n.server != nil {
		n.server.FinishStreams(streamsWithin)
	}
	n.stop()
	n.running.Wait()
	for i := len(n.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, n.closers[i].Close())
	}
	return err
}

// machines opens shards for the Raft host.
type machines shard.Options

func (m machines) Open(id uint32, dir string) (membership.Machine, error) {
	opened, err := shard.Open(id, dir, shard.Options(m))
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (machines) Restore(dir string, stream io.Reader) error { return history.Restore(dir, stream) }
