package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	methodHello = "cluster.hello"
	// helloEvery is the pause between rounds of hellos, for each node that is asked.
	helloEvery    = 15 * time.Millisecond
	helloPatience = 2 * time.Second
	// waitingEvery is how often a node without a cluster says so in its log.
	waitingEvery = 5 * time.Second
)

// identity is the node's file of who it is.
type identity struct {
	// Format is the highest cluster version that the node has agreed to. Release 1.0.0 starts only on 1.
	Format int
	Addr   string
	// Promise is set while the node takes part in a founding.
	Promise *promise `cbor:",omitempty"`
	// Map is set once the cluster runs.
	Map *placement.Map
}

// hello is what a starting node learns of another.
type hello struct {
	Addr, Zone string
	// Shards is its --shards, or 0.
	Shards int
	Map    *placement.Map
	// Orphaned says that it holds data, and no map.
	Orphaned bool
	// Coordinating is the id of the cluster that it is founding, or 0.
	Coordinating uint64
	// ClusterVersion is the latest that the node knows.
	ClusterVersion int
}

// occupied says why the node cannot be a founder, if it is not empty.
func (a *hello) occupied() error {
	switch {
	case a.Map != nil:
		return apierr.New(apierr.Conflict, "node %s belongs to cluster %s already, and only empty nodes found one", a.Addr, placement.ClusterName(a.Map.Cluster))
	case a.Orphaned:
		return apierr.New(apierr.Conflict, "node %s holds data, and only empty nodes found a cluster. Its identity file is missing or damaged, so it waits for a peer that knows its cluster", a.Addr)
	}
	return nil
}

func (h *Host) identityPath() string { return h.config.FS.PathJoin(h.config.Dir, "identity") }

// remember changes the identity, on disk first.
func (h *Host) remember(change func(*identity)) error {
	h.remembering.Lock()
	defer h.remembering.Unlock()
	id := new(*h.identity.Load())
	change(id)
	err := durable.WriteFile(h.config.FS, h.identityPath(), cborenc.Marshal(id))
	if err == nil {
		h.identity.Store(id)
	}
	return err
}

// recall treats a damaged file as a missing one: the cluster knows all that was in it.
func (h *Host) recall() error {
	id := &identity{Format: 1, Addr: h.addr}
	data, err := durable.ReadFile(h.config.FS, h.identityPath())
	switch {
	case err == nil:
		err = cborenc.Unmarshal(data, id)
	case errors.Is(err, durable.ErrDamaged):
		slog.Error("this node's identity will be fetched from its peers", "err", err)
		fallthrough
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	switch {
	case err != nil:
		return err
	case id.Format > placement.LatestClusterVersion:
		return fmt.Errorf("%s has format %d, and this release reads %d", h.identityPath(), id.Format, placement.LatestClusterVersion)
	case id.Addr != h.addr:
		return fmt.Errorf("%s belongs to node %s, not to %s", h.config.Dir, id.Addr, h.addr)
	}
	h.identity.Store(id)
	h.tookAStop = id.Map != nil && id.Map.ClusterVersion() < placement.LeastClusterVersion
	h.shutOutOld(id.Map)
	return nil
}

// enter makes the node a member: of the cluster on its disk, else of one that a peer knows or an operator founds.
func (h *Host) enter(ctx context.Context) error {
	e := h.newEntry(ctx)
	defer e.close()
	m := h.identity.Load().Map
	var err error
	if m == nil {
		m, err = e.find()
		if err != nil {
			return err
		}
	}
	saved := m == h.identity.Load().Map
	h.route = dispatch.New(dispatch.Config{Peers: h.config.Peers, Seeds: e.seeds, Now: h.config.Now, Self: h.addr, Map: m})
	if saved {
		return h.node.Follow(m)
	}
	if m.NodeAt(h.addr) == nil {
		if m, err = h.join(ctx); err != nil {
			return fmt.Errorf("join the cluster: %w", err)
		}
	}
	return h.adopt(m)
}

// join asks the directory to list the node, until it does or any later map shows that it has.
// The peer that answered first may have been away when this address joined, and the directory may need this very node to elect a leader.
func (h *Host) join(ctx context.Context) (*placement.Map, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answer := make(chan error, 1)
	asking.Go(func() {
		answer <- h.route.Change(ctx, placement.Change{Action: placement.Join, Addr: h.addr, Zone: h.config.Zone})
	})
	for {
		m, changed := h.route.Map()
		if m.NodeAt(h.addr) != nil {
			return m, nil
		}
		select {
		case <-changed:
		case err := <-answer:
			m, _ = h.route.Map()
			return m, err
		}
	}
}

// entry is the search of a node that has no map. It never founds a cluster by itself: found.go has how one comes to be.
type entry struct {
	host    *Host
	seeds   []string
	callers chan string // members of a running cluster that have polled this address
	// orphaned says that the directory had data at the start, which no founding has planted.
	orphaned     bool
	coordinating atomic.Pointer[attempt]

	// mu is held for each step of a founding, and for the choice of a cluster, which ends searching.
	mu        sync.Mutex
	searching context.Context
	endSearch context.CancelCauseFunc
}

func (h *Host) newEntry(ctx context.Context) *entry {
	e := &entry{host: h, seeds: slices.Compact(slices.Sorted(slices.Values(h.config.Seeds))), callers: make(chan string, 1)}
	e.orphaned = h.node.Used() || h.identity.Load().Promise == nil && !h.node.Empty()
	e.searching, e.endSearch = context.WithCancelCause(ctx)
	server := h.config.Server
	server.Handle(methodHello, rpc.Answer(func(context.Context, *struct{}) (*hello, error) { return e.greeting(), nil }))
	server.Handle(dispatch.MethodPoll, rpc.Answer(e.overhear))
	server.Handle(methodPromise, rpc.Answer(e.promise))
	server.Handle(methodPlant, rpc.Answer(e.plant))
	server.HandleStream(methodSeed, e.serveSeed)
	if h.config.Founder != nil {
		h.config.Founder.entry.Store(e)
	}
	return e
}

// close returns once no step of a founding can touch the disk.
func (e *entry) close() {
	e.endSearch(nil)
	e.mu.Lock()
	defer e.mu.Unlock()
}

func (e *entry) greeting() *hello {
	h := e.host
	a := &hello{Addr: h.addr, Zone: h.config.Zone, Shards: h.config.Shards, Orphaned: e.orphaned, ClusterVersion: placement.LatestClusterVersion}
	if attempt := e.coordinating.Load(); attempt != nil {
		a.Coordinating = attempt.cluster
	}
	a.Map = h.identity.Load().Map
	return a
}

func (e *entry) overhear(_ context.Context, poll *dispatch.Poll) (*dispatch.Health, error) {
	if poll.From != "" && poll.From != e.host.addr {
		select {
		case e.callers <- poll.From:
		default:
		}
	}
	return nil, apierr.New(apierr.Unavailable, "node %s has not found its cluster yet", e.host.addr)
}

var errNoCluster = errors.New(`no peer belongs to a cluster: if this node had one, check that --data is mounted, and if not, run "freezeframe init"`)

// find asks the seeds, the nodes that poll this one, and the coordinator of its promise, until one of them has a map.
func (e *entry) find() (*placement.Map, error) {
	h := e.host
	asked := append(slices.Clone(e.seeds), h.addr)
	for logged := time.Now(); ; {
		if p := h.identity.Load().Promise; p != nil {
			asked = append(asked, p.Coordinator)
		}
		slices.Sort(asked)
		asked = slices.Compact(asked)
		answers, silence := h.greetAll(e.searching, asked)
		seen := sightings(asked, answers)
		unasked := slices.DeleteFunc(seen.Witnesses(e.seeds), func(addr string) bool { return slices.Contains(asked, addr) })
		if len(unasked) > 0 {
			asked = append(asked, unasked...)
			continue
		}
		m, why := e.choose(seen)
		if m != nil {
			return m, nil
		}
		why = cmp.Or(why, silence, errNoCluster)
		if time.Since(logged) > waitingEvery {
			logged = time.Now()
			slog.Warn("this node has no cluster, and serves nothing", "node", h.addr, "why", why)
		}
		select {
		case <-e.searching.Done():
			return nil, fmt.Errorf("find the cluster: %w", errors.Join(context.Cause(e.searching), why))
		case caller := <-e.callers:
			asked = append(asked, caller)
		case <-time.After(helloEvery * time.Duration(len(asked))):
		}
	}
}

// choose ends the search if the node has seen the cluster that it belongs to.
func (e *entry) choose(seen placement.Sightings) (*placement.Map, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	h, id := e.host, e.host.identity.Load()
	best, err := e.ownCluster(id, seen)
	switch p := id.Promise; {
	case best == nil:
		return nil, err
	case p == nil, e.orphaned:
	case p.Cluster != best.Cluster:
		err = h.withdrawPromise(e.searching)
	case !p.Planted: // The disk is a copy from the middle of the founding.
		err = h.uproot(e.searching)
	}
	if err != nil {
		return nil, err
	}
	e.endSearch(nil)
	return best, nil
}

// ownCluster goes by the node's disk where that names a cluster.
func (e *entry) ownCluster(id *identity, seen placement.Sightings) (*placement.Map, error) {
	switch p := id.Promise; {
	case id.Map != nil:
		return id.Map, nil
	case p != nil && seen.Latest(p.Cluster) != nil:
		return seen.Latest(p.Cluster), nil
	}
	return seen.Choose(e.host.addr, e.seeds)
}

func sightings(asked []string, answers []*hello) placement.Sightings {
	seen := placement.Sightings{}
	for i, a := range answers {
		if a != nil && a.Map != nil {
			seen[asked[i]] = a.Map
		}
	}
	return seen
}

// greetAll returns nil for each node that does not answer, and why.
func (h *Host) greetAll(ctx context.Context, addrs []string) ([]*hello, error) {
	return h.greetAllBy(ctx, rpc.Ask[hello], addrs)
}

func (h *Host) greetAllBy(ctx context.Context, ask func(context.Context, *rpc.Client, string, string, any) (*hello, error), addrs []string) ([]*hello, error) {
	ctx, cancel := context.WithTimeout(ctx, helloPatience)
	defer cancel()
	answers, failures := make([]*hello, len(addrs)), make([]error, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			answers[i], failures[i] = ask(ctx, h.config.Peers, addr, methodHello, struct{}{})
			if failures[i] != nil {
				answers[i], failures[i] = nil, fmt.Errorf("%s: %w", addr, failures[i])
			}
		})
	}
	calls.Wait()
	return answers, cmp.Or(failures...)
}
