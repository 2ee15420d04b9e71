package fanout

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/lib/stack"
)

// quorumRead asks every copy of some shards how far its log is committed. Any majority of a shard's copies gives an index
// that covers all that was acknowledged or read before, so no ticket waits for one node, not even for the leader.
// The order of the replies also shows which nodes are quick just now.
type quorumRead struct {
	router *Router
	// copies and usual are by shard, and answered has a channel for each node that is closed once it has.
	copies   map[uint32][]string
	usual    map[uint32]string
	answered map[string]chan struct{}

	mu      sync.Mutex
	replies map[uint32][]reply // by shard, in order of arrival
	awaited map[uint32]int
	// settled is closed once no shard is unsettled, which is to lack a majority that may still come.
	unsettled map[uint32]bool
	settled   chan struct{}
}

type reply struct {
	addr string
	multiraft.Known
}

const (
	// promptLag is the longest that a read waits for the usual copy to apply, when another could answer sooner.
	promptLag = 25 * time.Millisecond
	// usualGrace is how long a read that has its majorities waits for the usual copies to answer too.
	usualGrace = 3 * time.Millisecond
	// starvedPatience replaces hedgeAfter as the wait for replies once one shows that its copy lags. Each call then takes long.
	starvedPatience = 2 * hedgeAfter
)

// prompt reports whether the copy can soon answer a read that must include an index.
func (r reply) prompt(index uint64) bool { return r.Applied >= index || r.Lag <= promptLag }

// readQuorum returns once each shard has a majority with a prompt copy, or cannot get one soon. Later replies come in until ctx ends.
func (r *Router) readQuorum(ctx context.Context, shards []uint32) *quorumRead {
	p := &quorumRead{
		router: r, copies: map[uint32][]string{}, answered: map[string]chan struct{}{},
		replies: map[uint32][]reply{}, awaited: map[uint32]int{}, unsettled: map[uint32]bool{}, settled: make(chan struct{}),
	}
	byNode := map[string][]uint32{}
	for _, shard := range shards {
		if _, listed := p.awaited[shard]; listed {
			continue
		}
		p.copies[shard] = r.cluster.Replicas(shard)
		for _, addr := range p.copies[shard] {
			byNode[addr] = append(byNode[addr], shard)
			p.awaited[shard], p.unsettled[shard] = p.awaited[shard]+1, true
		}
	}
	for addr, shards := range byNode {
		answered := make(chan struct{})
		p.answered[addr] = answered
		go func() {
			defer close(answered)
			p.ask(ctx, addr, shards)
		}()
	}
	if p.usual = usualCopies(p.copies); len(byNode) == 0 {
		return p
	}
	patience := time.NewTimer(hedgeAfter + r.trips(1))
	defer patience.Stop()
	for extended := false; ; extended = true {
		select {
		case <-p.settled:
			return p
		case <-ctx.Done():
			return p
		case <-patience.C:
			if extended || !p.starved() {
				return p
			}
			patience.Reset(starvedPatience - hedgeAfter)
		}
	}
}

// awaitUsual gives the usual copies a little longer to answer. Some node is always the last, and if its
// tickets went to others for that alone, every copy would come to do and hold the work that they share.
// On starved nodes it does not wait, as a timer's end would wait for a core too.
func (p *quorumRead) awaitUsual() {
	if len(p.usual) == 0 || p.starved() {
		return
	}
	late := time.After(usualGrace)
	for _, addr := range p.usual {
		select {
		case <-p.answered[addr]:
		case <-late:
			return
		}
	}
}

func (p *quorumRead) ask(ctx context.Context, addr string, shards []uint32) {
	stack.Grow()
	known, err := p.router.askKnown(ctx, addr, shards)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, shard := range shards {
		p.awaited[shard]--
		if k, ok := known[shard]; ok && err == nil {
			p.replies[shard] = append(p.replies[shard], reply{addr, k})
		}
		if p.unsettled[shard] && (p.awaited[shard] == 0 || suffice(p.replies[shard])) {
			if delete(p.unsettled, shard); len(p.unsettled) == 0 {
				close(p.settled)
			}
		}
	}
}

// suffice reports whether a shard's replies give an index that one of them is prompt for. If not, the last reply may lower it.
func suffice(replies []reply) bool {
	index := readIndex(replies)
	// A copy whose log is behind may have applied all that it has, and so have no lag.
	return index != 0 && slices.ContainsFunc(replies, func(r reply) bool { return r.Index >= index && r.prompt(index) })
}

func (p *quorumRead) starved() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, replies := range p.replies {
		if slices.ContainsFunc(replies, func(r reply) bool { return r.Lag > promptLag }) {
			return true
		}
	}
	return false
}

// index returns the log index that a read of a shard must include, or 0 if only a read barrier can tell. It may fall as replies come in.
func (p *quorumRead) index(shard uint32) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return readIndex(p.replies[shard])
}

// need is a spread's, for items that are shards.
func (p *quorumRead) need(shard uint32) (_ uint32, after uint64) { return shard, p.index(shard) }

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
		order[shard] = p.copies[shard]
		// Without an index the leader is best, as a barrier goes through it.
		if replies := p.replies[shard]; readIndex(replies) != 0 {
			quick[shard] = p.router.health.current(shard, replies)
		}
	}
	for shard, first := range choose(p.usual, quick) {
		for _, addr := range slices.Backward(promote(quick[shard], first)) {
			order[shard] = promote(order[shard], addr)
		}
	}
	return order
}

// current returns the copies that are not behind with applying, nor busy if others are not.
func (h *health) current(shard uint32, replies []reply) (addrs []string) {
	best := slices.MaxFunc(replies, func(a, b reply) int { return cmp.Compare(a.Applied, b.Applied) }).Applied
	lag, index := h.lagEntries(shard, best), readIndex(replies)
	for _, r := range replies {
		if r.Applied == best || r.Applied+lag >= best && r.prompt(index) {
			addrs = append(addrs, r.addr)
		}
	}
	return h.idle(addrs)
}
