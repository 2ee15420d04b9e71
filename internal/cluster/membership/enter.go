package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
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
	// foundingWait is how long a founder listens before it founds. If the founders had
	// been joined by others and have lost their disks, those poll them within this time.
	foundingWait = 1200 * time.Millisecond
)

// identity is the node's file of who it is.
type identity struct {
	// Format is the highest cluster version that the node has agreed to. Release 1.0.0 starts only on 1.
	Format int
	Addr   string
	// Nonce is set once the node has written its part of a new cluster. The first founder's names the cluster.
	Nonce uint64
	// Map is set once the cluster runs.
	Map *placement.Map
}

// hello is what a starting node learns of another.
type hello struct {
	Zone     string
	Founders []string
	Shards   int
	Nonce    uint64
	Map      *placement.Map
	// ClusterVersion is the latest that the node knows, or 0 from release 1.0.0.
	ClusterVersion int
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
	h.shutOutOld(id.Map)
	return nil
}

// enter makes the node a member: of the cluster on its disk, else of one that a peer knows, else of a new one.
func (h *Host) enter(ctx context.Context) error {
	if err := h.recall(); err != nil {
		return err
	}
	e := &entry{host: h, seeds: slices.Compact(slices.Sorted(slices.Values(h.config.Seeds))), callers: make(chan string, 1)}
	if len(e.seeds) == 0 {
		e.seeds = []string{h.addr}
	}
	e.shards = cmp.Or(h.config.Shards, placement.DefaultShards(len(e.seeds)))
	if e.shards < 1 || e.shards > placement.MaxShards {
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", placement.MaxShards, e.shards)
	}
	e.mayFound.Store(h.config.Restoring == nil || len(h.config.Restoring.Former) == 0)
	h.config.Server.Handle(methodHello, rpc.Answer(e.greet))
	h.config.Server.Handle(dispatch.MethodPoll, rpc.Answer(e.overhear))
	m, known := h.identity.Load().Map, true
	if m == nil {
		var err error
		if m, err = e.find(ctx); err != nil {
			return err
		}
		known = m.NodeAt(h.addr) != nil
	}
	h.route = dispatch.New(dispatch.Config{Peers: h.config.Peers, Seeds: e.seeds, Now: h.config.Now, Self: h.addr, Map: m})
	if !known {
		if err := h.route.Change(ctx, placement.Change{Action: placement.Join, Addr: h.addr, Zone: h.config.Zone}); err != nil {
			return fmt.Errorf("join the cluster: %w", err)
		}
		m, _ = h.route.Map()
	}
	if m == h.identity.Load().Map {
		return h.node.Follow(m)
	}
	return h.adopt(m)
}

// entry is the search of a node that has no map.
//
// Founding has two steps, so that an empty disk is never taken for a new cluster.
// A founder writes its first state only after every founder has said that it
// knows no cluster, and runs only after every founder has said that it has written its own.
type entry struct {
	host    *Host
	seeds   []string
	shards  int
	callers chan string // members of a running cluster that have polled this address
	// mayFound is false while former members may have a cluster. No other founder must write its first state meanwhile.
	mayFound atomic.Bool
}

func (e *entry) greet(context.Context, *struct{}) (hello, error) {
	id := e.host.identity.Load()
	if id.Map == nil && !e.mayFound.Load() {
		return hello{}, apierr.New(apierr.Unavailable, "node %s is looking for the cluster that it belonged to", e.host.addr)
	}
	return hello{Zone: e.host.config.Zone, Founders: e.seeds, Shards: e.shards, Nonce: id.Nonce, Map: id.Map, ClusterVersion: placement.LatestClusterVersion}, nil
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

func (e *entry) find(ctx context.Context) (*placement.Map, error) {
	former, err := e.awaitFormer(ctx)
	if err != nil {
		return nil, err
	}
	var refusal error
	start, logged := time.Now(), time.Now()
	for asked := slices.Concat(e.seeds, former); ; {
		answers, silence := e.host.greetAll(ctx, asked)
		founders := answers[:len(e.seeds)]
		if newest := newestMap(answers); newest != nil {
			if refusal = e.againstJoining(newest, founders); refusal == nil {
				return newest, nil
			}
		}
		switch {
		case refusal != nil && (!slices.Contains(founders, nil) || time.Since(start) > restorePatience):
			return nil, refusal
		case refusal != nil:
			silence = refusal // a founder that has its data may be starting
		case silence != nil:
		case !slices.Contains(e.seeds, e.host.addr) || len(asked) > len(e.seeds):
			silence = errors.New("no seed belongs to a cluster yet")
		case time.Since(start) > foundingWait:
			if m, err := e.found(ctx, answers); m != nil || err != nil {
				return m, err
			}
			silence = errors.New("the other founders have not written their first state yet")
		}
		if time.Since(logged) > 5*time.Second {
			logged = time.Now()
			slog.Info("waiting to find the cluster", "node", e.host.addr, "why", silence)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("find the cluster: %w", errors.Join(ctx.Err(), silence))
		case caller := <-e.callers:
			if !slices.Contains(asked, caller) {
				asked = append(asked, caller)
			}
		case <-time.After(helloEvery * time.Duration(len(asked))):
		}
	}
}

func newestMap(answers []*hello) (newest *placement.Map) {
	for _, a := range answers {
		if a != nil && a.Map != nil && (newest == nil || a.Map.Version > newest.Version) {
			newest = a.Map
		}
	}
	return newest
}

// greetAll returns nil for each node that does not answer, and why.
func (h *Host) greetAll(ctx context.Context, addrs []string) ([]*hello, error) {
	ctx, cancel := context.WithTimeout(ctx, helloPatience)
	defer cancel()
	answers, failures := make([]*hello, len(addrs)), make([]error, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			if answers[i], failures[i] = rpc.Ask[hello](ctx, h.config.Peers, addr, methodHello, struct{}{}); failures[i] != nil {
				answers[i], failures[i] = nil, fmt.Errorf("%s: %w", addr, failures[i])
			}
		})
	}
	calls.Wait()
	return answers, cmp.Or(failures...)
}

// found takes the next step of founding, given every founder's answer. It returns the map after the last.
func (e *entry) found(ctx context.Context, answers []*hello) (*placement.Map, error) {
	h := e.host
	if err := h.config.CannotFound; err != nil {
		return nil, err
	}
	founders := make([]placement.Node, len(answers))
	for i, a := range answers {
		if !slices.Equal(a.Founders, e.seeds) || a.Shards != e.shards {
			return nil, fmt.Errorf("founder %s wants %d shards on %v, and this node %d on %v", e.seeds[i], a.Shards, a.Founders, e.shards, e.seeds)
		}
		if a.ClusterVersion != placement.LatestClusterVersion {
			return nil, fmt.Errorf("founder %s runs another release: a cluster is founded by one", e.seeds[i])
		}
		founders[i] = placement.Node{Addr: e.seeds[i], Zone: a.Zone}
	}
	genesis := placement.Genesis(founders, e.shards)
	if founding := h.config.FoundingShards; founding != 0 && founding < e.shards {
		genesis.Growth = &placement.Growth{FoundingShards: founding, RoomShards: e.shards}
	}
	if h.identity.Load().Nonce == 0 {
		if h.node.Used() {
			return nil, fmt.Errorf("%s holds a log, but %s is missing or damaged and no peer knows the cluster", h.config.Dir, h.identityPath())
		}
		if err := h.node.Found(ctx, genesis, h.config.Seed); err != nil {
			return nil, err
		}
		return nil, h.remember(func(id *identity) { id.Nonce, id.Format = rand.Uint64()|1, genesis.ClusterVersion() })
	}
	if slices.ContainsFunc(answers, func(a *hello) bool { return a.Nonce == 0 }) {
		return nil, nil
	}
	genesis.Cluster = answers[0].Nonce
	return genesis, nil
}
