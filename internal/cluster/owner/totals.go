package owner

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/query"
)

// To gather the totals of all relays, the shards add up every room in the cluster. That can take longer than a ticket waits.
// If the gathering ended with its ticket, no page would be kept, the next ticket would begin another, and each would slow the rest.
// So a page of totals has at most one shared gathering at a time, which outlasts the tickets that wait for it.
// It only fills the cache. Whether a page is good enough for a question is decided as for any other.

// flightLimit ends a shared gathering before its own pages are due for renewal.
const flightLimit = refreshAfter * 5 / 6

var errGathering = apierr.New(apierr.Unavailable, "the rooms on other relays were not read in time")

// A page of pooled totals keeps the relays apart that were accused within accusedLife, so that all their controls share it.
const accusedLife, mostAccused = time.Minute, 256

// withAllAccused returns a question whose pools leave out all of those relays, and their groups. These are nil if it wants no pool.
func (k *Keeper) withAllAccused(q *query.VotesQuestion) (*query.VotesQuestion, *relayvote.Groups) {
	var accused []string
	now := k.now()
	for _, want := range q.Wants {
		if q.Pooled && want.Relay == relayvote.AllRelays {
			k.accused.Add(want.About, now)
			accused = append(accused, want.About)
		}
	}
	if len(accused) == 0 {
		return q, nil
	}
	for _, relay := range k.accused.Keys() {
		if at, _ := k.accused.Peek(relay); now.Sub(at) < accusedLife {
			accused = append(accused, relay)
		}
	}
	groups := new(relayvote.Groups)
	for _, relay := range accused {
		groups.Add(relay)
	}
	q = new(*q)
	q.Apart = accused
	return q, groups
}

// probeTotals reads the totals' watermark alone, which is cheap. It returns that, and whether it proves them open.
func (r *pageUse) probeTotals(ctx context.Context, q *query.VotesQuestion) (watermark int64, open bool, _ error) {
	probe := *q
	probe.Wants = []relayvote.Want{{Relay: relayvote.AllRelays}}
	got, err := r.shards.Gather(ctx, &probe)
	if err != nil {
		return 0, false, err
	}
	watermark = got.Evidence[0].Watermark
	if got.Gap != nil && watermark >= q.Until {
		return 0, q.NoFinalYet && !got.Passed, nil // a shard that is missing may not have passed
	}
	r.keep(probe.Wants[0], got, 0)
	return watermark, watermark < q.Until, nil
}

// flight is a shared gathering. Tickets wait until it is ready, which may be before it ends.
type flight struct {
	want  relayvote.Want
	apart *relayvote.Groups // as in a page
	ready chan struct{}
	// renews says that whole pages are kept for its seconds, which will do for a while.
	renews bool
}

// awaitTotals has the pages of a want gathered that are not kept, and reports whether they were ready before ctx ended.
func (r *pageUse) awaitTotals(ctx context.Context, q query.VotesQuestion, want relayvote.Want) (ready bool) {
	all, begun := r.flightsFor(r.asCounted(r.lacking(want)))
	renews := len(begun) > 0 && r.hasWhole(want)
	for _, f := range begun {
		f.renews = renews
		r.Spawn(func() { _ = r.fly(context.WithoutCancel(ctx), q, f) }) // Whoever still lacks a page gathers it, and meets the error then.
	}
	if renews {
		return true
	}
	for _, f := range all {
		select {
		case <-f.ready:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// lacking returns the pages of a want that must be gathered.
func (r *pageUse) lacking(want relayvote.Want) relayvote.Want {
	return r.takeKept(new(query.Votes), new(relayvote.Evidence), want)
}

// hasWhole reports whether pages with no gap will do for a want, though they may be due for renewal.
func (r *pageUse) hasWhole(want relayvote.Want) bool {
	var kept query.Votes
	rest := r.withoutRenewing().takeKept(&kept, new(relayvote.Evidence), want)
	return rest.Seconds.Len() == 0 && kept.Gap == nil
}

// asCounted widens a pool's want to the pages in which shards count. Half of such a page costs them nearly as much as all of it.
func (r *pageUse) asCounted(want relayvote.Want) relayvote.Want {
	if pages := votes.PagesOver(want.Seconds); r.apart != nil && len(pages) > 0 {
		want.Seconds = relayvote.Seconds{First: pages[0].First, Next: pages[len(pages)-1].Next}
	}
	return want
}

// flightsFor returns the flights that cover a want's pages. It adds one for each run of pages that has none, which the caller must fly.
func (r *pageUse) flightsFor(want relayvote.Want) (all, added []*flight) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for first := want.Seconds.First; first < want.Seconds.Next; first += pageSeconds {
		key := r.keyOf(want, first, false)
		if f := r.flights[key]; f == nil || !serves(key, f.apart, want) {
			if len(added) == 0 || added[len(added)-1].want.Seconds.Next != first {
				want.Seconds.First = first
				added = append(added, &flight{want: want, apart: r.apart, ready: make(chan struct{})})
			}
			r.flights[key] = added[len(added)-1]
			r.flights[key].want.Seconds.Next = first + pageSeconds
		}
		all = append(all, r.flights[key])
	}
	return all, added
}

// fly keeps no provisional verdict waiting for a slow shard. Those read the old pages, or else what a first, impatient round has got.
// A renewal has no such round, as a large cluster would never finish it, and so add up all rooms twice.
func (r *pageUse) fly(ctx context.Context, q query.VotesQuestion, f *flight) (err error) {
	ready := sync.OnceFunc(func() { close(f.ready) })
	defer ready()
	defer r.land(f)
	defer panics.Panic("gathering the totals of all relays", &err)
	ctx, cancel := context.WithTimeout(ctx, flightLimit)
	defer cancel()
	q.Wants = []relayvote.Want{f.want}
	if !r.exact && !f.renews {
		whole, err := r.fill(ctx, &q)
		if whole || err != nil {
			return err
		}
		ready()
	}
	q.Whole = true
	_, err = r.fill(ctx, &q)
	return err
}

// fill gathers some pages and keeps them. It keeps those with a gap too, as a control on most shards is far better than none.
func (r *pageUse) fill(ctx context.Context, q *query.VotesQuestion) (whole bool, _ error) {
	got, err := r.shards.Gather(ctx, q)
	if err != nil {
		return false, err
	}
	for _, p := range r.keep(q.Wants[0], got, 0) {
		if got.Gap != nil {
			p.gap, p.watermark = got.Gap, 0
			r.pages.Put(r.partialKey(q.Wants[0], p.first), p, p.bytes())
		}
	}
	return got.Gap == nil, nil
}

func (r *pageUse) land(f *flight) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.flights, func(_ pageKey, other *flight) bool { return other == f })
}
