package membership

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

// An empty directory may be a new node, a lost disk, or a volume that is not mounted yet, and the node cannot tell which.
// So a cluster is founded only when an operator asks, by a commit in two phases. The node that is asked coordinates it.
//
//  1. The coordinator draws the new cluster's id, and has each founder promise on disk to join that cluster and no other.
//  2. Each founder plants its first state: the first entry of its logs and, in a restore, its shards of the backup.
//  3. The coordinator writes the first map to its own disk. That one write founds the cluster.
//     The others are searching for a map, as every node without one does, and so they find this one.
//
// A founder is freed from its promise only by the coordinator's word that it has no such map and is no longer working
// on one. That word is final, because no id is tried twice. So no node counts in two clusters, whatever crashes or is
// delayed, and a founding that has broken off can simply be asked for again.
//
// The promises are taken in the order of the addresses. Of two coordinators that want the same nodes, one therefore
// gets them all, and the other fails before it holds any that the first still needs.

const (
	methodPromise = "cluster.promise"
	methodPlant   = "cluster.plant"
	methodSeed    = "cluster.seed"
	// promisePatience covers a question to an earlier coordinator, and the removal of what it had planted.
	promisePatience = 30 * time.Second
	// MaxErasureBytes bounds the erasures of a restore, which travel with the map until they are applied.
	MaxErasureBytes = 16 << 20
)

// promise is a founder's word to a coordinator.
type promise struct {
	Cluster     uint64
	Coordinator string
	// Planted says that the founder's first state is whole.
	Planted bool
}

// Backup is what a cluster is restored from.
type Backup struct {
	placement.Source
	// Origin is that of the backup's cluster, and Members are its last nodes, if those are known.
	Origin  uint64
	Members []string
	// Host is as in its manifest.
	Host string
	// OtherNodes have had that cluster before, or a later restore of it. They may show that one runs, but not that it has stopped.
	OtherNodes []string
	// TokenOrigin is as in that cluster's placement.Lineage, and LaterTokenOrigin as in that of the last one to have replaced it.
	TokenOrigin, LaterTokenOrigin uint64
	// As is the operator's word on what the restore is for, if they have given it.
	As placement.Purpose
	// FoundingShards is less than Shards if that cluster had added some.
	Shards, FoundingShards int
	Snapshot               func(shard uint32) (io.ReadCloser, error)
	Needs                  Needs
	// Erasures are for Host.FinishRestore.
	Erasures []byte
}

func (b *Backup) origin() uint64 { return cmp.Or(b.Origin, placement.UnknownOrigin) }

// Needs is what a backup asks of the nodes that it is restored on.
type Needs struct {
	// Archive says that the backup leaves reports to an archive.
	Archive bool
	// Edges is how many its cluster expected.
	Edges int
}

// planting tells a founder what to plant. Needs is nil unless the shards come from a backup.
type planting struct {
	Genesis *placement.Map
	Needs   *Needs
}

type seedRequest struct {
	Cluster uint64
	Shard   uint32
}

// attempt is a founding that this node coordinates.
type attempt struct {
	cluster     uint64
	backup      atomic.Pointer[Backup]
	predecessor Predecessor
}

// Founder passes an operator's request to a node whose Start has not returned. Its zero value is ready for use.
type Founder struct{ entry atomic.Pointer[entry] }

// Found founds a cluster of the node and its seeds. The error is apierr.Conflict if one of them is not empty, and
// apierr.Unavailable if one does not answer or another founding is under way.
//
// load, if not nil, gives a backup to start from. It is called only once the nodes have been seen to be empty.
// Found then says what it has found of the backup's cluster.
func (f *Founder) Found(ctx context.Context, load func() (*Backup, error)) (Predecessor, error) {
	e := f.entry.Load()
	if e == nil {
		return Predecessor{}, apierr.New(apierr.Unavailable, "this node is starting")
	}
	a := &attempt{cluster: placement.NewClusterID(rand.Uint64())}
	if !e.coordinating.CompareAndSwap(nil, a) {
		return Predecessor{}, cmp.Or(e.greeting().occupied(), underWay(e.host.addr))
	}
	genesis, err := e.prepare(ctx, a, load)
	if err != nil {
		e.coordinating.Store(nil)
		return Predecessor{}, err
	}
	// The attempt stays in place from here on, since a write that has failed may be on the disk all the same.
	return a.predecessor, e.commit(genesis)
}

func underWay(coordinator string) error {
	return apierr.New(apierr.Unavailable, "another init is under way at node %s", coordinator)
}

// prepare returns the first map, once every founder has planted its part of it.
func (e *entry) prepare(ctx context.Context, a *attempt, load func() (*Backup, error)) (*placement.Map, error) {
	h := e.host
	founders, shards, err := e.inspectFounders(ctx)
	if err != nil {
		return nil, err
	}
	if load != nil {
		backup, err := load()
		if err != nil {
			return nil, err
		}
		a.backup.Store(backup)
		a.predecessor, err = h.findPredecessor(ctx, backup)
		if err != nil {
			return nil, err
		}
	}
	plan, err := a.plan(founders, shards, h.config.Now())
	if err != nil {
		return nil, err
	}
	for _, founder := range plan.Genesis.Nodes { // which are in the order of their addresses
		asking, cancel := context.WithTimeout(ctx, promisePatience)
		err := h.tell(asking, founder.Addr, methodPromise, promise{Cluster: a.cluster, Coordinator: h.addr})
		cancel()
		if err != nil {
			return nil, err
		}
	}
	plantings, ctx := errgroup.WithContext(ctx)
	for _, founder := range plan.Genesis.Nodes {
		plantings.Go(func() error { return h.tell(ctx, founder.Addr, methodPlant, plan) })
	}
	return plan.Genesis, plantings.Wait()
}

// tell has a founder take a step. A failure that is no refusal, such as its disk's, is put in words for the operator.
func (h *Host) tell(ctx context.Context, addr, method string, request any) error {
	_, err := rpc.Ask[struct{}](ctx, h.config.Peers, addr, method, request)
	if apierr.Is(err, apierr.Internal) {
		return apierr.New(apierr.Unavailable, "node %s could not do its part, so no cluster was founded: %v", addr, err)
	}
	return err
}

// inspectFounders fails unless this node and all its seeds answer and are empty. It also returns the number of shards that they ask for.
func (e *entry) inspectFounders(ctx context.Context) (founders []placement.Node, shards int, _ error) {
	addrs := slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(e.seeds), e.host.addr))))
	answers, silence := e.host.greetAll(ctx, addrs)
	for i, a := range answers {
		switch {
		case a == nil:
			continue
		case a.occupied() != nil:
			return nil, 0, a.occupied()
		case a.Addr != addrs[i]:
			return nil, 0, apierr.New(apierr.Invalid, "the node at %s has the peer address %s, and --peers must name it by that", addrs[i], a.Addr)
		case a.ClusterVersion != placement.LatestClusterVersion:
			return nil, 0, apierr.New(apierr.Invalid, "node %s runs another release, and a cluster is founded by one", a.Addr)
		case shards != 0 && a.Shards != 0 && a.Shards != shards:
			return nil, 0, apierr.New(apierr.Invalid, "node %s wants %d shards, and another wants %d", a.Addr, a.Shards, shards)
		}
		founders, shards = append(founders, placement.Node{Addr: a.Addr, Zone: a.Zone}), cmp.Or(shards, a.Shards)
	}
	if silence != nil {
		return nil, 0, apierr.New(apierr.Unavailable, "every peer must answer before a cluster is founded: %v", silence)
	}
	return founders, cmp.Or(shards, placement.DefaultShards(len(founders))), nil
}

func (a *attempt) plan(founders []placement.Node, shards int, now time.Time) (*planting, error) {
	backup := a.backup.Load()
	if backup != nil {
		shards = backup.Shards
	}
	if shards < 1 || shards > placement.MaxShards {
		return nil, apierr.New(apierr.Invalid, "a cluster has 1 to %d shards, not %d", placement.MaxShards, shards)
	}
	m := placement.Genesis(founders, shards)
	m.Cluster, m.Lineage.Founded = a.cluster, now.UnixMilli()
	if backup == nil {
		return &planting{Genesis: m}, nil
	}
	if len(backup.Erasures) > MaxErasureBytes {
		return nil, apierr.New(apierr.TooLarge, "the erasures since the backup take more than %d MiB: restore a later backup", MaxErasureBytes>>20)
	}
	// A restored cluster is younger than its backup, even if this node's clock is behind.
	m.Lineage = placement.Lineage{Founded: max(m.Lineage.Founded, backup.Taken+1), RestoredFrom: backup.Source, Trial: a.predecessor.Serves}
	if !m.Lineage.Trial {
		m.Lineage.Inherited, m.Lineage.TokenOrigin = backup.origin(), cmp.Or(backup.LaterTokenOrigin, backup.TokenOrigin)
	}
	// A later cluster that release 4.0.0 restored may have been unsure whether the backup's still ran. The operator's word ends that doubt.
	if backup.As == placement.Replacement {
		m.Lineage.TokenOrigin, m.Lineage.FormerTokenOrigin = backup.TokenOrigin, backup.LaterTokenOrigin
	}
	m.Restoring = &placement.Restoring{Erasures: backup.Erasures}
	if backup.FoundingShards != 0 && backup.FoundingShards < shards {
		m.Growth = &placement.Growth{FoundingShards: backup.FoundingShards, RoomShards: shards}
	}
	return &planting{Genesis: m, Needs: &backup.Needs}, nil
}

func (e *entry) commit(genesis *placement.Map) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.searching.Err() != nil {
		return apierr.New(apierr.Unavailable, "node %s has stopped before it founded the cluster", e.host.addr)
	}
	if err := e.host.remember(func(id *identity) { id.Promise, id.Map = nil, genesis }); err != nil {
		e.endSearch(err) // The start fails or begins again, and then goes by what is on the disk.
		return apierr.New(apierr.Unavailable, "node %s cannot write to its disk: %v", e.host.addr, err)
	}
	slog.Info("founded a cluster", "node", e.host.addr, "cluster", placement.ClusterName(genesis.Cluster), "nodes", len(genesis.Nodes), "shards", len(genesis.Shards), "trial", genesis.Lineage.Trial)
	return nil
}

// promise is a founder's first step.
func (e *entry) promise(ctx context.Context, given *promise) (struct{}, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := cmp.Or(e.greeting().occupied(), ctx.Err()); err != nil {
		return struct{}{}, err
	}
	if e.searching.Err() != nil {
		return struct{}{}, apierr.New(apierr.Unavailable, "node %s is stopping, or joining a cluster that runs", e.host.addr)
	}
	if err := e.host.withdrawPromise(ctx); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, e.host.remember(func(id *identity) { id.Promise, id.Format = given, placement.LatestClusterVersion })
}

// withdrawPromise makes the node empty again if it has made a promise, and fails unless that founding has broken off for good.
func (h *Host) withdrawPromise(ctx context.Context) error {
	p := h.identity.Load().Promise
	if p == nil {
		return nil
	}
	answers, silence := h.greetAll(ctx, []string{p.Coordinator})
	switch a := answers[0]; {
	case silence != nil:
		return apierr.New(apierr.Unavailable, "node %s took part in an init at node %s, which does not say how that ended: "+
			"start that node, or empty this one's directory if it is gone for good (%v)", h.addr, p.Coordinator, silence)
	case a.Map != nil && a.Map.Cluster == p.Cluster:
		return a.occupied()
	case a.Coordinating == p.Cluster:
		return underWay(p.Coordinator)
	}
	return h.uproot(ctx)
}

// uproot removes the promise last, because only the promise shows that the files beside it are no cluster's data.
func (h *Host) uproot(ctx context.Context) error {
	if err := h.node.Forget(ctx); err != nil {
		return err
	}
	return h.remember(func(id *identity) { id.Promise = nil })
}

// plant is a founder's second step.
func (e *entry) plant(ctx context.Context, plan *planting) (struct{}, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.searching, cancel)()
	e.mu.Lock()
	defer e.mu.Unlock()
	h, p := e.host, e.host.identity.Load().Promise
	if p == nil || p.Cluster != plan.Genesis.Cluster || e.searching.Err() != nil {
		return struct{}{}, apierr.New(apierr.Unavailable, "node %s no longer takes part in this init", h.addr)
	}
	var seed func(uint32) (io.ReadCloser, error)
	if plan.Needs != nil {
		seed = func(shard uint32) (io.ReadCloser, error) {
			return h.config.Peers.Stream(ctx, p.Coordinator, methodSeed, cborenc.Marshal(seedRequest{p.Cluster, shard}))
		}
		if err := h.config.BeforeRestore(*plan.Needs); err != nil {
			return struct{}{}, err
		}
	}
	err := h.node.Found(ctx, plan.Genesis, seed)
	if seed != nil && apierr.Is(err, apierr.Internal) {
		err = apierr.New(apierr.Invalid, "node %s cannot restore the backup: %v", h.addr, err)
	}
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, h.remember(func(id *identity) {
		id.Promise = &promise{Cluster: p.Cluster, Coordinator: p.Coordinator, Planted: true}
	})
}

// serveSeed sends a founder one shard of the backup.
func (e *entry) serveSeed(_ context.Context, body []byte, w io.Writer) error {
	var request seedRequest
	if err := cborenc.Unmarshal(body, &request); err != nil {
		return err
	}
	a := e.coordinating.Load()
	if a == nil || a.cluster != request.Cluster {
		return apierr.New(apierr.Unavailable, "node %s has given up this init", e.host.addr)
	}
	snapshot, err := a.backup.Load().Snapshot(request.Shard)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	_, err = io.Copy(w, snapshot)
	return err
}
