package fanout

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
)

// A copy that a storm has been asking has the lanes' windows and rasters. Another must first make them, and then keep them up.
// For a small room that is worth it, to get round a node that stalls for a moment. For a crowd it takes seconds of CPU, which makes
// that node the slow one in turn, until every copy does the work of all three.
//
// So a crowd's rounds on all lanes are loyal. They leave a usual copy only if it has failed, is silent or is far behind.
// Within one region that copy is the leader, which must make the windows anyway as it seals.

const (
	hugeFrom = 32 // lanes
	// loyalLag is how far behind its log a copy may be, and still be waited for.
	loyalLag = 500 * time.Millisecond
	// A node that is at work, and yet takes stalledAnswer over a batch, is passed over for stalledFor.
	// That is only in favour of nodes that are quick. In an overload none is, and a change would add to it.
	stalledAnswer, stalledFor = 1200 * time.Millisecond, 5 * time.Second
)

// noteBatch notes how long a node has taken over a batch.
func (h *health) noteBatch(addr string, took time.Duration) {
	if took < stalledAnswer/2 {
		return
	}
	h.note(addr, func(n *nodeHealth) {
		n.strained = time.Now()
		if took > stalledAnswer {
			n.stalled = n.strained
		}
	})
}

func huge(room *command.Room) bool { return room.Lanes-room.Retired >= hugeFrom }

// loyal takes a room that has set a panel apart for a crowd, as its number of lanes alone does not say how large they are.
func loyal(room *command.Room) bool { return huge(room) || batched(room) && len(room.Panel) > 0 }

// roundKind says which copies a round goes to.
type roundKind int

const (
	// usualRound is any on a room that is no crowd. It goes to the usual copies while they are quick.
	usualRound roundKind = iota
	// loyalRound needs what a crowd's usual copies have made and kept.
	loyalRound
	// lightRound is on a crowd too, but costs about the same on any copy. It goes to this node's own, so that it need not be
	// encoded or wait for another machine. A census and a glance need no windows, and every copy keeps those of a scope's few lanes, and the panel's names.
	lightRound
	roundKinds
)

func (r *askRequest) kind() roundKind {
	needsKept := slices.ContainsFunc(r.Questions, func(q *scan.Question) bool {
		// An index of names takes little to keep up, and only a huge room's takes long to make.
		return !q.IsCensus() && !q.OnlyPeopleAndTotals() && (huge(&r.Room) || !q.OnlyFinds())
	})
	switch {
	case !loyal(&r.Room):
		return usualRound
	case !needsKept || r.Only != nil || r.Questions[0].FindsInPanel():
		return lightRound
	}
	return loyalRound
}

// orderFor returns each shard's copies in the order in which a kind of round asks them.
func (p *quorumRead) orderFor(ctx context.Context, kind roundKind) map[uint32][]string {
	switch kind {
	case loyalRound:
		if p.router.Distance() == 0 {
			p.usual = p.leaders()
		}
		return p.loyalOrder(ctx)
	case lightRound:
		return p.ownFirst()
	default:
		p.awaitUsual()
		return p.order()
	}
}

// leaders returns the copy of each shard that leads it, as far as this process knows.
func (p *quorumRead) leaders() map[uint32]string {
	leaders := make(map[uint32]string, len(p.tallies))
	for shard, t := range p.tallies {
		if len(t.copies) > 0 {
			leaders[shard] = t.copies[0]
		}
	}
	return leaders
}

// loyalOrder is order for a crowd. Which copy stands in for another does not depend on who answered first, so all processes agree.
func (p *quorumRead) loyalOrder(ctx context.Context) map[uint32][]string {
	now, nodes := time.Now(), map[string]nodeHealth{}
	stalled := func(addr string) bool { return now.Sub(nodes[addr].stalled) < stalledFor }
	quick := func(addr string) bool { return now.Sub(nodes[addr].strained) > stalledFor }
	awaitPoll := func(addr string) {
		if _, met := nodes[addr]; met {
			return
		}
		node := p.router.health.of(addr)
		nodes[addr] = node
		// One that has let a poll go unanswered is waited for again once it has been heard.
		if !node.silent.After(node.heard) && !p.answersWhileHeard(ctx, addr, now) && ctx.Err() == nil {
			p.router.health.note(addr, func(n *nodeHealth) { n.silent = time.Now() })
		}
	}
	able := map[uint32][]string{}
	for shard := range p.tallies {
		// While the usual copy is well, a slow node beside it holds up no ticket.
		if usual := p.usualCopies()[shard]; usual != "" {
			awaitPoll(usual)
			able[shard] = p.router.health.notFarBehind(shard, p.replies(shard), func(addr string) bool { return addr == usual && !stalled(addr) })
		}
		if len(able[shard]) > 0 {
			continue
		}
		near := p.nearCopies(shard)
		for _, addr := range near {
			awaitPoll(addr)
		}
		eligible := func(addr string) bool {
			return slices.Contains(near, addr) && (!stalled(addr) || !slices.ContainsFunc(near, quick))
		}
		able[shard] = p.router.health.notFarBehind(shard, p.replies(shard), eligible)
		// The copies are in the order in which they stand for election. Any other than the first would make rasters for half a second's use.
		copies := p.tallies[shard].copies
		next := slices.IndexFunc(copies, func(addr string) bool { return slices.Contains(able[shard], addr) })
		if next >= 0 && p.router.Distance() == 0 {
			able[shard] = []string{copies[next]}
		}
	}
	maps.DeleteFunc(able, func(_ uint32, addrs []string) bool { return len(addrs) == 0 })
	order := make(map[uint32][]string, len(p.tallies))
	if len(able) < len(p.tallies) {
		order = p.order()
	}
	for shard, first := range choose(p.usualCopies(), able) {
		order[shard] = promote(p.tallies[shard].copies, first)
	}
	return order
}

// answersWhileHeard waits for a node's poll until the node has answered nothing at all for hedgeAfter. One that answers
// other calls meanwhile is only busy, and to leave it then would have a second copy make its rasters just when no core is free.
func (p *quorumRead) answersWhileHeard(ctx context.Context, addr string, began time.Time) bool {
	for heard := began; !await(ctx, p.moment.answered(addr), heard.Add(hedgeAfter)); {
		latest := p.router.health.of(addr).heard
		if !latest.After(heard) || time.Since(began) >= loyalLag {
			return false
		}
		heard = latest
	}
	return true
}

// notFarBehind returns, sorted, the eligible copies that are within loyalLag of what a read must include.
func (h *health) notFarBehind(shard uint32, replies []reply, eligible func(addr string) bool) (addrs []string) {
	index := readIndex(replies)
	if index == 0 {
		return nil
	}
	lag := h.lagEntries(shard, index) * uint64(loyalLag/maxLag)
	for _, r := range replies {
		if eligible(r.addr) && (r.Applied >= index || r.Applied+lag >= index && r.Lag <= loyalLag) {
			addrs = append(addrs, r.addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}
