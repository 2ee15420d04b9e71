package votes

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/watermark"
)

// All in ms.
const (
	advanceEvery = 500
	pruneEvery   = 30_000
	// startAllAfter the first relay's watermark was started, every other starts by itself.
	startAllAfter = 3_600_000
)

// progress is a relay's watermark on one shard. The relay's own is the least over all shards.
//
// It stands at zero until it is started, which a verdict does when it needs to be final. So
// past rooms can be sent to a new relay id in any order, and none of their reports is late.
type progress struct {
	_                  struct{} `cbor:",toarray"`
	Started, Watermark int64
}

// isLate reports whether a final verdict could have read a second.
func (p *progress) isLate(second int64) bool { return relayvote.Settled(second, p.Watermark) }

// Debtors returns the lanes that may owe reports. A lane that has changed must be listed there before Advance.
func (b *Book) Debtors() *watermark.Debtors { return &b.debtors }

// Permit lets the watermarks go up to a time, and starts some.
//
// The lease is renewed only while every shard answers. When one stalls, the others' watermarks stop too, and
// so show by themselves that no later verdict can have been final. Those are then provisional, and not refused.
func (b *Book) Permit(lease int64, start []string, logTime watermark.LogTime) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lease = max(b.lease, lease)
	if len(start) == 0 {
		return
	}
	started := b.nextStart(logTime.Now)
	// Late reports can make a verdict that was final need a control, so the totals must be as far on as any relay.
	for _, name := range append([]string{relayvote.AllRelays}, start...) {
		if r := b.relay(name); r.Started == 0 {
			r.Started = started
		}
	}
}

// Began returns what Begin has said.
func (b *Book) Began() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.born
}

// Begin says when counting began or, on an added shard, where the watermarks do, unless that is known. With 0 it is no longer known.
func (b *Book) Begin(at int64) {
	if b.born == 0 || at == 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.born = at
	}
}

// OnAnAddedShard returns a voter whose reports from before the shard's beginning are noted as changes.
// Incidents were final without them, though their relay's watermark may not have started here.
func (v Voter) OnAnAddedShard() Voter {
	v.added = true
	return v
}

func (b *Book) beforeBeginning(second int64) bool {
	return b.born == 0 || (&progress{Watermark: b.born}).isLate(second)
}

// Advance brings the watermarks up to a log time, if they are due or it is told to.
//
// A session that owes a report may have moved to any relay, so all the relays that have started go as far as each other.
func (b *Book) Advance(logTime watermark.LogTime, now bool, lanes watermark.Lanes) error {
	if logTime.Now == 0 || !now && logTime.Now/advanceEvery == b.advanced/advanceEvery {
		return nil
	}
	b.advanced = logTime.Now
	if logTime.Now/pruneEvery != b.pruned/pruneEvery {
		b.prune(logTime)
	}
	limits, err := b.debtors.Limits(logTime, lanes)
	if err != nil {
		return err
	}
	startAll := slices.ContainsFunc(b.everyRelay, func(r *relay) bool { return r.Started != 0 && r.Started < logTime.Now-startAllAfter })
	b.mu.Lock()
	defer b.mu.Unlock()
	b.overdue, b.expired, b.starts = logTime.Overdue, logTime.Expired, nil
	started := b.nextStart(logTime.Now)
	move := func(p *progress) {
		limit := limits.Strict
		switch {
		case p.Started == 0 && !startAll:
			return
		case p.Started == 0:
			p.Started = started
		case p.Started <= logTime.Overdue:
			limit = limits.Timely
		}
		p.Watermark = max(p.Watermark, min(limit, b.lease))
	}
	move(&b.rest)
	b.furthest = b.rest
	for _, r := range b.everyRelay {
		move(&r.progress)
		b.furthest.Watermark = max(b.furthest.Watermark, r.Watermark)
	}
	return nil
}

// prune forgets the relays that differ in nothing from the rest.
func (b *Book) prune(logTime watermark.LogTime) {
	b.pruned, b.lastNamed = logTime.Now, nil
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pruneTroubles(logTime)
	maps.DeleteFunc(b.erased, func(_ uint64, at int64) bool { return at < logTime.Expired })
	maps.DeleteFunc(b.pieces, func(_ uint64, p ErasedPiece) bool { return p.At < logTime.Expired })
	// A relay's own start says which votes are late for its controls, so it stays until those have expired.
	startsExpired := b.rest.Started != 0 && b.rest.Started+startAllAfter < logTime.Expired
	maps.DeleteFunc(b.relays, func(_ string, r *relay) bool {
		used := len(r.open)+len(r.sealing) > 0
		return !used && (r.progress == b.rest || startsExpired && r.Watermark == b.rest.Watermark)
	})
	b.everyRelay = slices.Collect(maps.Values(b.relays))
}
