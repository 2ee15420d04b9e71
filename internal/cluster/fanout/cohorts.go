package fanout

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/query"
)

const (
	cohortsMethod = "cohorts.v1"
	// Tickets share a search for openLife from its start, which keeps a provisional verdict within 5 s of the other rooms.
	// One on settled marks is known by their state, and is kept for longer.
	openLife, settledLife = 4 * time.Second, incident.SharedSearchMs * time.Millisecond
	// searchWait bounds a shared search, which goes on when the ticket that began it gives up.
	searchWait   = 10 * time.Second
	searchesKept = 256
)

var errSearching = apierr.New(apierr.Unavailable, "other rooms' cohorts were not read in time")

// searches is the searches for cohorts' faults that recent tickets have needed.
type searches struct {
	recent  *lru.Cache[query.CohortsQuestion, search]
	running singleflight.Group
}

type search struct {
	began time.Time
	found *cohort.Finding
}

func newSearches() *searches {
	recent, _ := lru.New[query.CohortsQuestion, search](searchesKept) // fails only for a size of zero
	return &searches{recent: recent}
}

// FindCohorts searches the marks of every shard, as any may have members.
func (r *Router) FindCohorts(ctx context.Context, q query.CohortsQuestion) (*cohort.Finding, error) {
	defer stepAsideIfSlow(ctx)()
	if !q.Shared {
		return r.searchCohorts(ctx, q)
	}
	s, err := r.sharedSearch(ctx, q, true)
	return s.found, err
}

// sharedSearch returns a recent search, or waits for a new one. The searcher itself must not pass the question on.
func (r *Router) sharedSearch(ctx context.Context, q query.CohortsQuestion, passOn bool) (search, error) {
	life, patience := settledLife, searchWait
	if q.Settled == 0 {
		life = openLife
	}
	if q.Settled == 0 && passOn { // The searcher waits for as long as the gateway does.
		patience = 3 * (provisionalWait + r.trips(1)) // a search has three rounds
	}
	if known, _ := r.searches.recent.Get(q); time.Since(known.began) < life {
		return known, nil
	}
	searched := r.searches.running.DoChan(fmt.Sprintf("%#v %t", q, passOn), func() (_ any, err error) {
		defer panics.Panic("a search for cohorts", &err)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), searchWait)
		defer cancel()
		if passOn {
			s, answered := r.askSearcher(ctx, q)
			if answered {
				r.searches.recent.Add(q, s)
				return s, nil
			}
		}
		if q.Settled != 0 || asOfIn(ctx) == nil {
			ctx = r.AsOfNow(ctx) // The marks must have all that the votes had, and those may have been read after the ticket's moment.
		}
		s := search{began: r.momentFor(ctx).made}
		s.found, err = r.searchCohorts(ctx, q)
		if err == nil {
			r.searches.recent.Add(q, s)
		}
		return s, err
	})
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case got := <-searched:
		s, _ := got.Val.(search)
		return s, got.Err
	case <-waiting.Done():
		return search{}, errSearching
	}
}

func (r *Router) searchCohorts(ctx context.Context, q query.CohortsQuestion) (*cohort.Finding, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return cohort.Find(q.Scope, func(round *cohort.Question) (*cohort.Answer, error) {
		all, shards := cohort.NewAnswer(round), r.cluster.Shards()
		replies := r.scatterRound(ctx, shards, round, q.Settled != 0)
		for range shards {
			switch got := <-replies; {
			case got.err != nil:
				return nil, unanswered("other rooms' cohorts", got.shard, got.err)
			case got.reply.Shards > shards:
				return nil, errShardsAdded
			default:
				all.Merge(got.reply.Answer)
			}
		}
		return all, nil
	})
}

// scatterRound asks every shard. Settled marks change only together with the totals of all relays, so a surviving copy can answer for them too.
func (r *Router) scatterRound(ctx context.Context, shards int, round *cohort.Question, settled bool) <-chan shardReply[shard.CohortsAnswer] {
	if !settled {
		return scatter[shard.CohortsAnswer](ctx, r, shards, cohortsMethod, *round)
	}
	replies, _ := scatterSettled(ctx, r, shards, cohortsMethod, *round, r.ownerOf(relayvote.Want{Relay: relayvote.AllRelays}), func(got *shard.CohortsAnswer) bool {
		return relayvote.Settled(round.Seconds.Next-1, got.Watermark)
	})
	return replies
}
