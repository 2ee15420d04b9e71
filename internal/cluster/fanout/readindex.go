package fanout

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
)

// quorumRead asks every copy of some shards how far its log is committed. Any majority of a shard's copies gives an index
// that covers all that was acknowledged or read before, so no ticket waits for one node, not even for the leader.
// The order of the replies also shows which nodes are quick just now.
type quorumRead struct {
	router *Router

	mu      sync.Mutex
	replies map[uint32][]reply // by shard, in order of arrival
	awaited map[uint32]int
	changed chan struct{}
}

type reply struct {
	addr string
	multiraft.Known
}

// readQuorum returns once each shard has a majority or cannot get one soon. Later replies come in until ctx ends.
func (r *Router) readQuorum(ctx context.Context, shards []uint32) *quorumRead {
	p := &quorumRead{router: r, replies: map[uint32][]reply{}, awaited: map[uint32]int{}, changed: make(chan struct{}, 1)}
	byNode := map[string][]uint32{}
	for _, shard := range shards {
		if _, listed := p.awaited[shard]; listed {
			continue
		}
		for _, addr := range r.cluster.Replicas(shard) {
			byNode[addr] = append(byNode[addr], shard)
			p.awaited[shard]++
		}
	}
	for addr, shards := range byNode {
		go p.ask(ctx, addr, shards)
	}
	patience := time.NewTimer(hedgeAfter)
	defer patience.Stop()
	for !p.settled() {
		select {
		case <-p.changed:
		case <-patience.C:
			return p
		case <-ctx.Done():
			return p
		}
	}
	return p
}

func (p *quorumRead) ask(ctx context.Context, addr string, shards []uint32) {
	known, err := p.router.askKnown(ctx, addr, shards)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, shard := range shards {
		if p.awaited[shard]--; err != nil {
			continue
		}
		if k, ok := known[shard]; ok {
			p.replies[shard] = append(p.replies[shard], reply{addr, k})
		}
	}
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *quorumRead) settled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for shard, awaited := range p.awaited {
		if awaited > 0 && readIndex(p.replies[shard]) == 0 {
			return false
		}
	}
	return true
}

// index returns the log index that a read of a shard must include, or 0 if only a read barrier can tell. It may fall as replies come in.
func (p *quorumRead) index(shard uint32) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return readIndex(p.replies[shard])
}

// indexes returns the index of each of some shards.
func (p *quorumRead) indexes(shards ...uint32) map[uint32]uint64 {
	indexes := make(map[uint32]uint64, len(shards))
	for _, shard := range shards {
		indexes[shard] = p.index(shard)
	}
	return indexes
}

func readIndex(replies []reply) uint64 {
	known := make([]multiraft.Known, len(replies))
	for i := range replies {
		known[i] = replies[i].Known
	}
	index, _ := multiraft.ReadIndex(known)
	return index
}

// order returns each shard's copies in the order in which to ask them.
func (p *quorumRead) order() map[uint32][]string {
	p.mu.Lock()
	defer p.mu.Unlock()
	order, quick := map[uint32][]string{}, map[uint32][]string{}
	for shard := range p.awaited {
		order[shard] = p.router.cluster.Replicas(shard)
		// Without an index the leader is best, as a barrier goes through it.
		if replies := p.replies[shard]; readIndex(replies) != 0 {
			quick[shard] = p.router.health.current(shard, replies)
		}
	}
	for shard, first := range choose(order, quick) {
		for _, addr := range slices.Backward(promote(quick[shard], first)) {
			order[shard] = promote(order[shard], addr)
		}
	}
	return order
}

// current returns the copies that are not behind with applying, nor busy if others are not.
func (h *health) current(shard uint32, replies []reply) (addrs []string) {
	best := slices.MaxFunc(replies, func(a, b reply) int { return cmp.Compare(a.Applied, b.Applied) }).Applied
	lag := h.lagEntries(shard, best)
	for _, r := range replies {
		if r.Applied+lag >= best {
			addrs = append(addrs, r.addr)
		}
	}
	return h.idle(addrs)
}
