package fanout

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
)

// quorumRead is one read's use of a moment. It gives the index that the read must include, and which copies are near and quick.
// Any majority of a shard's copies will do, so no ticket waits for one node, not even for the leader.
type quorumRead struct {
	router *Router
	moment *moment
	asOf   *asOf
	// These are by shard.
	tallies map[uint32]*tally
	usual   map[uint32]string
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

// readQuorum returns once each shard has a majority with a prompt copy, or cannot get one soon. Later replies still come in.
func (r *Router) readQuorum(ctx context.Context, shards []uint32) *quorumRead {
	p := &quorumRead{router: r, asOf: asOfIn(ctx), moment: new(moment)}
	if len(shards) > 0 {
		p.moment = r.momentFor(ctx)
		p.tallies = p.moment.tallies(shards)
	}
	for _, t := range p.tallies {
		// The time runs from the first read of the shard at this moment, so that a ticket waits only once for one that is down.
		if since := t.asked.Add(r.trips(1)); !await(ctx, t.settled, since.Add(hedgeAfter)) && p.starved() {
			await(ctx, t.settled, since.Add(starvedPatience))
		}
	}
	return p
}

// await reports whether a channel is closed in time.
func await(ctx context.Context, done <-chan struct{}, until time.Time) bool {
	select {
	case <-done:
		return true
	default:
	}
	select {
	case <-done:
		return true
	case <-ctx.Done():
	case <-time.After(time.Until(until)):
	}
	return false
}

// usualCopies returns those among each shard's nearest, so that each region has its own.
func (p *quorumRead) usualCopies() map[uint32]string {
	if p.usual == nil && len(p.tallies) > 1 {
		near := map[uint32][]string{}
		for shard := range p.tallies {
			near[shard] = p.nearCopies(shard)
		}
		p.usual = p.router.usual.of(near)
	}
	return p.usual
}

// nearCopies leaves out slow nodes too.
func (p *quorumRead) nearCopies(shard uint32) []string {
	return p.router.cluster.Quick(p.router.peers.Nearest(p.tallies[shard].copies))
}

// awaitUsual gives the usual copies a little longer to answer. Some node is always the last, and if its
// tickets went to others for that alone, every copy would come to do and hold the work that they share.
// On starved nodes it does not wait, as a timer's end would wait for a core too.
func (p *quorumRead) awaitUsual() {
	if p.starved() {
		return
	}
	late := time.Now().Add(usualGrace)
	for _, addr := range p.usualCopies() {
		await(context.Background(), p.moment.answered(addr), late)
	}
}

// suffice reports whether a shard's replies give an index that one of them is prompt for. If not, the last reply may lower it.
func suffice(replies []reply) bool {
	index := readIndex(replies)
	// A copy whose log is behind may have applied all that it has, and so have no lag.
	return index != 0 && slices.ContainsFunc(replies, func(r reply) bool { return r.Index >= index && r.prompt(index) })
}

// replies returns those that have come so far.
func (p *quorumRead) replies(shard uint32) []reply {
	p.moment.mu.Lock()
	defer p.moment.mu.Unlock()
	if t := p.tallies[shard]; t != nil {
		return slices.Clip(t.replies)
	}
	return nil
}

func (p *quorumRead) starved() bool {
	for shard := range p.tallies {
		if slices.ContainsFunc(p.replies(shard), func(r reply) bool { return r.Lag > promptLag }) {
			return true
		}
	}
	return false
}

// index returns the log index that a read of a shard must include, or 0 if only a read barrier can tell. It may fall as replies come in.
func (p *quorumRead) index(shard uint32) uint64 {
	return p.asOf.raise(shard, cmp.Or(p.moment.handedMark(shard), readIndex(p.replies(shard))))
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

// ordering is order or ownFirst.
type ordering = func(*quorumRead) map[uint32][]string

// order returns each shard's copies in the order in which to ask them.
func (p *quorumRead) order() map[uint32][]string {
	order, quick := map[uint32][]string{}, map[uint32][]string{}
	for shard, t := range p.tallies {
		order[shard] = t.copies
		if p.moment.handedMark(shard) != 0 && len(t.copies) > 0 {
			quick[shard] = p.nearCopies(shard)
		}
		// Without an index the leader is best, as a barrier goes through it.
		if replies := p.replies(shard); readIndex(replies) != 0 {
			quick[shard] = p.router.cluster.Quick(p.router.health.current(shard, p.router.nearReplies(shard, replies)))
			for _, r := range slices.Backward(replies) {
				if p.router.peers.RoundTrip(r.addr) > 0 { // of the far copies, the nearer has answered first
					order[shard] = promote(order[shard], r.addr)
				}
			}
		}
	}
	for shard, first := range choose(p.usualCopies(), quick) {
		for _, addr := range slices.Backward(promote(quick[shard], first)) {
			order[shard] = promote(order[shard], addr)
		}
	}
	return order
}

// ownFirst is order, but begins with this node's own copy wherever that is fit to be asked first.
func (p *quorumRead) ownFirst() map[uint32][]string {
	order, self := p.order(), p.router.judges.self
	for shard, copies := range order {
		if replies := p.replies(shard); readIndex(replies) != 0 && slices.Contains(p.router.health.current(shard, replies), self) {
			order[shard] = promote(copies, self)
		}
	}
	return order
}

// nearReplies returns those of the nearest copies, unless those are so far behind that a few long round trips would be quicker.
// A near copy always seems a little behind, as it answered earlier.
func (r *Router) nearReplies(shard uint32, replies []reply) []reply {
	spared := r.trips(2)
	if spared == 0 {
		return replies
	}
	index := readIndex(replies)
	lag := r.health.lagEntries(shard, index) * uint64(2+spared/maxLag)
	var able []string
	for _, got := range replies {
		if got.Applied != 0 && got.Applied+lag >= index && got.Lag <= promptLag+spared {
			able = append(able, got.addr)
		}
	}
	if len(able) == 0 {
		return replies
	}
	near := r.peers.Nearest(able)
	return slices.DeleteFunc(slices.Clone(replies), func(got reply) bool { return !slices.Contains(near, got.addr) })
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
