package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/runtimetune"
	"example.com/freezeframe/internal/storage/durable"
	"example.com/freezeframe/internal/storage/wal"
)

var (
	elections = promauto.NewCounter(prometheus.CounterOpts{Name: "freezeframe_raft_elections_won_total", Help: "Times that this node became a group's leader."})
	snapshots = promauto.NewCounter(prometheus.CounterOpts{Name: "freezeframe_raft_snapshots_fetched_total", Help: "Copies of a shard fetched from a peer."})
	unvouched = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_raft_copies_needing_vouch", Help: "Copies whose groups are down until an absent peer is back, or an operator vouches for the node with this peer address.",
	}, []string{"node"})
	halted = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_raft_copies_halted", Help: "Copies on the node with this peer address that a panic has stopped.",
	}, []string{"node"})
	overloads = promauto.NewCounter(prometheus.CounterOpts{Name: "freezeframe_raft_overloads_total", Help: "Commands refused because a shard's backlog was full."})
)

// Config describes a Node.
type Config struct {
	FS     vfs.FS
	Dir    string
	Server *rpc.Server
	Peers  *rpc.Client
	// Machines returns the kind of machine that a group has.
	Machines func(group uint32) Machines
	// RetainBytes of each group's log are kept for a follower that is away.
	RetainBytes int64
	// CopyRate bounds the bytes a second that the node sends to copies that are catching up.
	CopyRate int
	// RetainErased is how long after an erasure the log before it may be kept for one.
	RetainErased time.Duration
	// FirstCommand, if set, starts the log of each shard that is made. For one cluster version, it must be the same in every release.
	FirstCommand func(clusterVersion int) []byte

	// A simulation sets the rest. It then runs the log's writes and the machines itself, one step at a time.
	simulated   *rand.Rand
	addr        string
	anchorTicks int
	holdLife    time.Duration
	send        func(class rpc.Class, addr, method string, fill func(dst []byte) []byte) error
	stream      func(ctx context.Context, addr, method string, body []byte) (io.ReadCloser, error)
	spawn       func(work func())
	now         func() time.Time
}

// Node is one node's replicas.
type Node struct {
	config Config
	wal    *wal.WAL
	mesh   mesh
	view   atomic.Pointer[view]
	// following lets the replicas be started or stopped by one caller at a time.
	following sync.Mutex
	pulls     chan struct{}
	copyLimit throttle
	// fit means that nothing about the node speaks against its leading.
	fit, stopping atomic.Bool
	// slow means that nothing but a long fsync does.
	slow atomic.Bool
	// stuck means that the log cannot be written. Nothing more is taken for it, so that its queue stays bounded.
	stuck atomic.Bool
	// syncing means that a change has waited for its fsync for all of the last tick.
	syncing atomic.Bool
	// unheard is what Await was last given.
	unheard atomic.Pointer[[]string]

	applying *background.Turns
	strain   strain
	born     time.Time
	tickedAt atomic.Int64 // since born

	stop    context.CancelFunc
	ticking sync.WaitGroup
}

// view is the map that the node follows, and its replicas under that map. It is replaced, never changed.
type view struct {
	layout *placement.Map
	groups map[uint32]*Group
}

func (v *view) with(g *Group) *view {
	groups := maps.Clone(v.groups)
	groups[g.number] = g
	return &view{v.layout, groups}
}

// Open recovers the node's log. No replica runs until Follow.
func Open(config Config) (*Node, error) {
	config.addr, config.anchorTicks, config.send, config.spawn = config.Server.Addr(), anchorTicks, config.Peers.Send, func(work func()) { go work() }
	config.stream, config.now, config.holdLife = config.Peers.Stream, time.Now, holdLife
	n, err := open(config)
	if err != nil {
		return nil, err
	}
	config.Server.HandleMessage(methodMessages, n.receive)
	config.Server.HandleStream(methodSnapshot, n.serveSnapshot)
	return n, nil
}

func open(config Config) (*Node, error) {
	config.RetainBytes = cmp.Or(config.RetainBytes, defaultRetainBytes)
	n := &Node{config: config, mesh: mesh{outboxes: map[outboxKey]*outbox{}}, pulls: make(chan struct{}, maxPulls), born: time.Now(), stop: func() {}}
	n.applying = background.NewTurns(cpubudget.Reports)
	n.copyLimit = newThrottle(cmp.Or(config.CopyRate, DefaultCopyRate))
	n.view.Store(&view{})
	var err error
	hooks := wal.Options{Syncing: func() { n.flush(withSync) }, Synced: func() { n.flush(prompt) }, Stepped: config.simulated != nil}
	n.wal, err = wal.Open(config.FS, config.FS.PathJoin(config.Dir, "log"), hooks)
	return n, err
}

// Used reports whether any replica here has ever taken part in a group.
func (n *Node) Used() bool {
	for _, log := range n.wal.Logs() {
		if log.State().Vote != 0 {
			return true
		}
	}
	return false
}

// Found writes the first state of this node's replicas in a new cluster. seed, if not nil, gives each shard's first snapshot.
func (n *Node) Found(ctx context.Context, genesis *placement.Map, seed func(shard uint32) (io.ReadCloser, error)) error {
	for _, log := range n.wal.Logs() {
		log.Drop()
	}
	self := genesis.NodeAt(n.config.addr).ID
	var restores errgroup.Group
	restores.SetLimit(runtimetune.Cores())
	for number, want := range genesis.Groups {
		switch {
		case want.On(self) == 0:
		case seed == nil || number == placement.Directory:
			n.createLog(genesis, number, self, 0)
		default:
			restores.Go(func() error {
				base, err := n.plant(number, seed)
				if err != nil {
					return fmt.Errorf("restore %s: %w", placement.GroupName(number), err)
				}
				n.createLog(genesis, number, self, base)
				return nil
			})
		}
	}
	if err := restores.Wait(); err != nil {
		return err
	}
	return n.wal.Sync(ctx)
}

// createLog writes the state that all of a new group's replicas start from.
func (n *Node) createLog(layout *placement.Map, number uint32, self placement.NodeID, base uint64) *wal.Log {
	want := layout.Group(number)
	first := members{seq: 1, epoch: want.Epoch, voters: want.Members}
	state := wal.State{Owner: uint64(want.On(self)), Term: 1, Members: string(first.encode()), Base: base, Commit: base, BaseTerm: min(base, 1)}
	log := n.wal.Create(number, state)
	if command := n.config.FirstCommand; command != nil && number != placement.Directory {
		log.Save(state, []*pb.Entry{{Index: new(base + 1), Term: new(state.Term), Data: command(layout.ClusterVersion())}})
	}
	return log
}

// plant restores a shard's machine, and returns the index that its log starts after.
func (n *Node) plant(shard uint32, seed func(uint32) (io.ReadCloser, error)) (uint64, error) {
	stream, err := seed(shard)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(n.restoreBeside(shard, stream), stream.Close()); err != nil {
		return 0, err
	}
	if err := n.installFetched(shard); err != nil {
		return 0, err
	}
	machine, err := n.openMachine(shard)
	if err != nil {
		return 0, err
	}
	return machine.Durable(), machine.Close()
}

// Follow starts the replicas that the map gives this node, and deletes those that it has retired.
// The map must be on disk already.
func (n *Node) Follow(layout *placement.Map) error {
	n.following.Lock()
	defer n.following.Unlock()
	var self placement.NodeID
	if node := layout.NodeAt(n.config.addr); node != nil {
		self = node.ID
	}
	groups := map[uint32]*Group{}
	maps.Copy(groups, n.view.Load().groups)
	logs := n.wal.Logs()
	var failed error
	for number, log := range logs {
		if want := layout.Group(number); want != nil && want.Retired(placement.ReplicaID(log.State().Owner)) {
			if g := groups[number]; g != nil {
				g.close()
				delete(groups, number)
			}
			asides := n.dropAside(number, func(string, uint64) bool { return true })
			if err := errors.Join(asides, n.config.FS.RemoveAll(n.fetchedDir(number)), durable.RemoveDir(n.config.FS, n.machineDir(number))); err != nil {
				failed = errors.Join(failed, err)
				continue
			}
			log.Drop()
			n.wal.Scrub(0) // no erasure will reach its entries any more
			delete(logs, number)
		}
	}
	var started []*Group
	for number, want := range layout.Groups {
		id, log := want.On(self), logs[number]
		if g := groups[number]; g != nil {
			g.do(func() { g.want = want })
		} else if id != 0 && (log == nil || log.State().Owner == uint64(id)) {
			if log == nil && want.Forming {
				// If the map is out of date, this is an old copy of the disk like any other.
				log = n.createLog(layout, number, self, 0)
			} else if log == nil {
				log = n.wal.Create(number, wal.State{Owner: uint64(id), Lossy: true})
			}
			groups[number] = n.newGroup(number, log, want)
			started = append(started, groups[number])
		}
	}
	n.view.Store(&view{layout, groups})
	for _, g := range started {
		n.start(g)
	}
	return failed
}

func (n *Node) start(g *Group) {
	if n.config.simulated == nil {
		go g.runMachine()
	} else {
		close(g.done)
	}
}

func (n *Node) newGroup(number uint32, log *wal.Log, want *placement.Group) *Group {
	state, seed := log.State(), rand.Uint64
	if n.config.simulated != nil {
		seed = n.config.simulated.Uint64
	}
	g := &Group{
		random: rand.New(rand.NewPCG(seed(), seed())), anchoring: newAnchoring(), eras: eraCheck{cut: map[uint64]uint64{}},
		node: n, number: number, id: placement.ReplicaID(state.Owner), log: log, want: want,
		logger: slog.With("node", n.config.addr, "group", placement.GroupName(number)),
		wake:   make(chan struct{}, 1), done: make(chan struct{}),
		state: state, members: decodeMembers([]byte(state.Members)), apply: applying{proposals: map[uint64]proposal{}},
	}
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.quarantine()
	return g
}

func (g *Group) close() {
	g.stop()
	<-g.done
}

// Run starts the replicas' time. The node gives up leading while clockTrusted is false, or the map calls it slow.
func (n *Node) Run(clockTrusted func() bool) {
	ctx, stop := context.WithCancel(context.Background())
	n.stop = stop
	n.ticking.Go(func() { n.extendHolds(ctx) })
	n.ticking.Go(func() {
		next := time.NewTimer(0)
		defer next.Stop()
		var backlog backlog
		defer backlog.alarm.Set(false)
		counted := time.Now()
		for beat, due := false, time.Now(); ctx.Err() == nil; {
			gap := time.Since(counted).Round(tick)
			counted = counted.Add(gap)
			// Every other tick has all groups' heartbeats. An extra one gets the node into step with its peers.
			beat = !beat || skew.UntilNext(heartbeatTicks*tick) > tick
			stall, err := n.wal.Stall()
			n.syncing.Store(stall > tick)
			n.stuck.Store(err != nil || stall > stuckLimit)
			trusted := clockTrusted() && !n.Layout().SlowAt(n.config.addr)
			sound, stalled := err == nil && !n.stopping.Load() && trusted, stall >= stallLimit+time.Duration(n.strain.slackTicks())*tick
			n.slow.Store(sound && stalled)
			n.fit.Store(sound && !stalled)
			paused, behind := n.paused(), false
			for _, g := range n.Groups() {
				g.do(func() {
					g.anchoring.noteGap(int(gap / tick))
					g.notePause(int(gap / tick))
					g.tick(paused, beat)
					behind = behind || g.behind()
				})
			}
			n.strain.noteTickets(cpubudget.Tickets.Filled())
			backlog.tick(behind, n.strain.starved())
			if beat {
				n.countTroubled()
				n.measureDistance()
			}
			n.tickedAt.Store(int64(time.Since(n.born)))
			n.flush(prompt)
			if n.syncing.Load() {
				n.flush(withSync) // the followers can commit without this disk
			}
			n.strain.traffic.tick()
			n.strain.note(due)
			due = time.Now().Add(skew.UntilNext(tick))
			next.Reset(time.Until(due))
			select {
			case <-ctx.Done():
			case <-next.C:
			}
		}
	})
}

func (n *Node) countTroubled() {
	var waiting, stopped float64
	for _, g := range n.Groups() {
		if wait := g.Wait(); wait.Long && wait.Curable {
			waiting++
		}
		if g.Halted() != nil {
			stopped++
		}
	}
	unvouched.WithLabelValues(n.config.addr).Set(waiting)
	halted.WithLabelValues(n.config.addr).Set(stopped)
}

// paused reports whether the process has been stopped for so long that its replicas must be behind.
func (n *Node) paused() bool { return n.sinceTick() > lagTicks*tick }

// sinceTick is zero in a simulation, whose ticks take no real time.
func (n *Node) sinceTick() time.Duration {
	if n.config.simulated != nil {
		return 0
	}
	return time.Since(n.born) - time.Duration(n.tickedAt.Load())
}

// Groups returns the node's replicas. The caller must not change the map.
func (n *Node) Groups() map[uint32]*Group { return n.view.Load().groups }

// Layout returns the map that the replicas follow.
func (n *Node) Layout() *placement.Map { return n.view.Load().layout }

// Await names the nodes that may know of a later map, and have not been heard. Until there are none, a lone voter stays in quarantine.
func (n *Node) Await(addrs []string) { n.unheard.Store(&addrs) }

// Disk returns the size of the log, and its error if it cannot be written.
func (n *Node) Disk() (bytes int64, err error) {
	_, err = n.wal.Stall()
	return n.wal.DiskBytes(), err
}

func (n *Node) addrOf(id placement.ReplicaID) string {
	if node := n.view.Load().layout.Node(id.Node()); node != nil {
		return node.Addr
	}
	return fmt.Sprintf("number %d", id.Node())
}

// HandOver prepares a stop. It gives away the node's leaderships, where others can take them, and then anchors its replicas.
func (n *Node) HandOver() {
	n.stopping.Store(true)
	n.waitFor(handoverTicks+n.trips(handoverTrips), (*Group).mayHandOver)
	time.Sleep(time.Duration(1+n.trips(1)) * tick) // the last successor needs this node's vote
	n.waitFor(anchorWaitTicks+n.trips(3), (*Group).leave)
}

func (n *Node) waitFor(ticks int, busy func(*Group) bool) {
	for range ticks {
		waiting := false
		for _, g := range n.Groups() {
			waiting = busy(g) || waiting
		}
		if !waiting {
			return
		}
		n.flush(prompt)
		time.Sleep(tick)
	}
}

// Close stops the replicas.
func (n *Node) Close() error {
	n.stop()
	n.ticking.Wait()
	n.following.Lock()
	defer n.following.Unlock()
	for _, g := range n.Groups() {
		g.stop()
	}
	for _, g := range n.Groups() {
		g.close()
	}
	return n.wal.Close()
}
