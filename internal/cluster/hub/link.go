package hub

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/wal"
)

const (
	// bypassFor is how long a shard is reached directly after a try through the hub has failed.
	bypassFor = 5 * time.Second
	// A hub's edges share so few moments for their rounds that it sends about packetsPerSecond over all nodes.
	// One moment would need the fewest, but makes a burst that tickets wait behind.
	packetsPerSecond = 50
)

// Link is a gateway's way to the shards, for what it sends to all of them. It is an ingest.Proposer.
type Link struct {
	*dispatch.Client
	peers *rpc.Client
	// lot picks one of the hub's moments.
	lot int
	// failedAt has, by shard, the time of the last failure through a hub.
	failedAt sync.Map
}

// NewLink returns a link. It uses a hub whenever route names one.
func NewLink(route *dispatch.Client, peers *rpc.Client) *Link {
	return &Link{Client: route, peers: peers, lot: rand.Int()} //nolint:gosec // it only spreads the edges
}

// Propose is dispatch's, for one of a round of commands to all shards.
func (l *Link) Propose(ctx context.Context, shard uint32, entry []byte) ([]byte, error) {
	if !l.UsesHubs() || !command.IsGateways(entry) {
		return l.ProposePatiently(ctx, shard, entry)
	}
	for {
		addr, tenure := l.Hub()
		if addr != "" && !l.bypasses(shard) {
			result, err := l.through(ctx, tenure, addr, shard, entry)
			if err == nil || apierr.Is(err, apierr.Overloaded) {
				return result, err
			}
			if tenure.Err() == nil { // or else the next hub may do better
				l.failedAt.Store(shard, time.Now())
			}
		}
		result, gaveUp, err := proposeWhileLed(ctx, l.Client, shard, entry)
		if !gaveUp {
			return result, err
		}
		l.failedAt.Delete(shard)
	}
}

func (l *Link) bypasses(shard uint32) bool {
	at, failed := l.failedAt.Load(shard)
	return failed && time.Since(at.(time.Time)) < bypassFor
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (l *Link) through(ctx, tenure context.Context, addr string, shard uint32, command []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, longestTry)
	defer cancel()
	release := context.AfterFunc(tenure, cancel)
	defer release()
	deadline, _ := ctx.Deadline()
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	*body = dispatch.AppendProposal(appendDeadline((*body)[:0], deadline), l.Cluster(), shard, command)
	return l.peers.CallAs(ctx, rpc.Patient, addr, Method, *body)
}

// Phase returns how far ahead of each multiple of linger the gateway's rounds should go, so as to meet those of its hub's other edges.
func (l *Link) Phase(linger time.Duration) (_ time.Duration, hasHub bool) {
	addr, _ := l.Hub()
	nodes := l.Nodes()
	place := slices.IndexFunc(nodes, func(n dispatch.Node) bool { return n.Addr == addr })
	if place < 0 {
		return 0, false
	}
	return phase(linger, len(nodes), place, l.lot), true
}

// phase gives neighbouring hubs different beats, so that a shard's entries come evenly.
func phase(linger time.Duration, nodes, place, lot int) time.Duration {
	moments := max(1, int(packetsPerSecond*linger/time.Second)/nodes)
	moment := linger * time.Duration(lot%moments) / time.Duration(moments)
	return moment.Truncate(wal.Beat) + time.Duration(place)*wal.Beat + roundsAhead
}
