package owner

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/ttlcache"
	"example.com/freezeframe/internal/query"
)

const (
	// keptBytes is some ten minutes of a node's share of the votes at the peak, and marksKept far more relays than it owns.
	keptBytes, marksKept = 96 << 20, 4096
	// unusedLife is how long a page is kept that no ticket reads.
	unusedLife = 5 * time.Minute
)

// Shards is the way to where the votes are counted.
type Shards interface {
	// Gather reads every shard.
	Gather(ctx context.Context, q *query.VotesQuestion) (*Gathered, error)
	// Watermark returns a relay's on one shard, as it is after the call began, and whether it has started there.
	Watermark(ctx context.Context, shard uint32, relay string) (watermark int64, started bool, err error)
}

// Gathered is the votes of all shards.
type Gathered struct {
	query.Votes
	// Slowest has, for each want, the shard whose watermark is the lowest.
	Slowest []uint32
	// OnlySettled says that a shard had no majority, and was read from a copy that may be far behind in all but the settled seconds.
	OnlySettled bool
}

// Keeper holds what one node has gathered for the owners that it has copies of. It is safe for concurrent use.
type Keeper struct {
	// Spawn starts a shared gathering. A simulation replaces it, so as to run each at once.
	Spawn func(work func())

	shards Shards
	now    func() time.Time
	pages  *ttlcache.Cache[pageKey, *page]
	marks  *lru.Cache[string, lastWatermark]
	// accused has when a pool was last wanted beside each relay.
	accused *lru.Cache[string, time.Time]

	mu sync.Mutex
	// flights has the pages of totals that are being gathered.
	flights map[pageKey]*flight
}

// lastWatermark is a relay's watermark as it was last gathered. It can only have risen since.
type lastWatermark struct {
	watermark int64
	slowest   uint32
	at        time.Time
}

// NewKeeper returns a keeper that holds nothing. Its clock must not go back.
func NewKeeper(shards Shards, now func() time.Time) *Keeper {
	marks, _ := lru.New[string, lastWatermark](marksKept) // fails only for a size of zero
	accused, _ := lru.New[string, time.Time](mostAccused)
	return &Keeper{
		Spawn: func(work func()) { go work() }, shards: shards, now: now,
		pages: ttlcache.New[pageKey, *page](keptBytes), marks: marks, accused: accused, flights: map[pageKey]*flight{},
	}
}

// Age frees the pages that nobody has read of late. It should be called every few seconds.
func (k *Keeper) Age() { k.pages.Age(k.now().UnixMilli(), unusedLife.Milliseconds()) }

// Answer is a query.Relays' Votes for the relays of one owner, whose board has been read since the question was asked.
// The caller must not change the tallies' counts.
func (k *Keeper) Answer(ctx context.Context, q *query.VotesQuestion, board *notice.Board) (*query.Votes, error) {
	r := pageUse{Keeper: k, board: board, at: k.now(), incident: q.Incident}
	q, r.apart = k.withAllAccused(q)
	votes := &query.Votes{Evidence: make([]relayvote.Evidence, len(q.Wants)), Passed: k.havePassed(q)}
	if votes.Passed {
		q = new(*q)
		q.NoFinalYet = false // so that the gathering waits for every shard
	}
	open := -1 // is the want whose watermark is proved not to have passed, or lacks a shard that may not have
	for i, want := range q.Wants {
		m, _ := k.marks.Get(want.Relay)
		votes.Evidence[i].Watermark = m.watermark
		if open >= 0 {
			continue
		}
		isOpen := k.stillOpen(ctx, q, want.Relay, m)
		if !isOpen && want.Relay == relayvote.AllRelays && m.watermark < q.Until {
			var err error
			votes.Evidence[i].Watermark, isOpen, err = r.probeTotals(ctx, q)
			if err != nil {
				return nil, err
			}
		}
		if isOpen {
			open = i
		}
	}
	provisional := q.Until == 0 || open >= 0
	r.exact = q.Whole || !provisional

	// No page can do for a question that must have the very latest of open seconds.
	shares := !provisional || !q.Whole

	missing := *q
	missing.Wants = nil
	var places []int
	for i, want := range q.Wants {
		evidence := &votes.Evidence[i]
		ready, reader := true, &r
		if shares && want.Relay == relayvote.AllRelays {
			ready, reader = r.awaitTotals(ctx, *q, want), r.withoutRenewing()
		}
		rest := reader.takeKept(votes, evidence, want)
		if rest.Seconds.Len() > 0 && !ready {
			votes.Gap = errGathering
		} else if rest.Seconds.Len() > 0 || !provisional && evidence.Watermark < q.Until {
			missing.Wants, places = append(missing.Wants, rest), append(places, i)
		}
	}
	if len(places) == 0 {
		return votes, nil
	}
	got, err := k.shards.Gather(ctx, &missing)
	if err != nil {
		return nil, err
	}
	votes.Expired, votes.Gap = max(votes.Expired, got.Expired), cmp.Or(got.Gap, votes.Gap)
	votes.Passed = votes.Passed || got.Passed
	for j, i := range places {
		evidence, want := &votes.Evidence[i], missing.Wants[j]
		if i != open { // That one may have passed just now, but old pages have been taken, so the verdict must stay provisional.
			evidence.Watermark = got.Evidence[j].Watermark
		}
		for _, p := range r.keep(want, got, j) {
			p.addTo(evidence, q.Wants[i].Seconds)
		}
	}
	return votes, nil
}

// havePassed reports whether an earlier gathering from all shards found every watermark past what a question needs.
func (k *Keeper) havePassed(q *query.VotesQuestion) bool {
	return !slices.ContainsFunc(q.Wants, func(want relayvote.Want) bool {
		m, _ := k.marks.Peek(want.Relay)
		return m.watermark < q.Until
	})
}

// keep returns the pages of the nth want that was gathered. It keeps them and the watermark, unless some shard is missing.
func (r *pageUse) keep(want relayvote.Want, got *Gathered, nth int) []*page {
	evidence := &got.Evidence[nth]
	pages := r.split(want.Seconds, evidence, got)
	if want.Relay == relayvote.AllRelays {
		for _, p := range pages {
			p.apart = r.apart
		}
	}
	if got.Gap == nil {
		for _, p := range pages {
			r.pages.Put(r.keyOf(want, p.first, evidence.ForOneRelay), p, p.bytes())
		}
		r.marks.Add(want.Relay, lastWatermark{watermark: evidence.Watermark, slowest: got.Slowest[nth], at: r.at})
	}
	return pages
}

// stillOpen reports whether one shard proves that a relay's watermark has not passed what a question needs.
func (k *Keeper) stillOpen(ctx context.Context, q *query.VotesQuestion, relay string, m lastWatermark) bool {
	if m.at.IsZero() || m.watermark+k.now().Sub(m.at).Milliseconds() >= q.Until {
		return false // It has probably passed by now, so all shards must be asked anyway.
	}
	watermark, started, err := k.shards.Watermark(ctx, m.slowest, relay)
	if err != nil {
		k.marks.Add(relay, lastWatermark{watermark: m.watermark}) // The next ticket does not wait for that shard twice.
	}
	return err == nil && started && watermark < q.Until
}
