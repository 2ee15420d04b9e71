package fanout

import (
	"context"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/query"
)

// A search asks every shard, and a storm's tickets come in at every gateway. So each leaves a shared search to one node, the
// searcher, which makes it once for all of them. Any node would find the same, so gateways need not agree on which one it is.

const searchMethod = "search.v1"

// agedSearch is a search as it travels. Its age needs no common clock.
type agedSearch struct {
	Found *cohort.Finding
	Age   time.Duration
}

// askSearcher reports whether the searcher has answered in time. If not, the caller searches by itself.
func (r *Router) askSearcher(ctx context.Context, q query.CohortsQuestion) (_ search, answered bool) {
	// Between regions, an open search that goes by the ticket's own moment is a long round trip quicker.
	if q.Settled == 0 && r.peers.Farthest() > 0 {
		return search{}, false
	}
	const secondsPerSearcher = 16 // so that neighbouring times go to different nodes
	shard := uint32(q.Seconds.First/secondsPerSearcher) % uint32(max(1, r.cluster.Shards()))
	quorum, err := r.readAtOneCopy(ctx, shard)
	if err != nil {
		return search{}, false
	}
	wait := ownerWait
	if q.Settled == 0 {
		wait = openLife // Its ticket has given up long before, and a search at every gateway would only slow the shards more.
	}
	ctx, cancel := context.WithTimeout(ctx, wait+r.trips(2))
	defer cancel()
	asked := time.Now()
	got, err := rpc.Ask[agedSearch](ctx, r.peers, quorum.order()[shard][0], searchMethod, r.address(q))
	if err != nil {
		return search{}, false
	}
	return search{began: asked.Add(-got.Age), found: got.Found}, true
}

// searchForGateway gives the search's age as of the question's arrival, so that passing it on never makes it newer.
func (r *Router) searchForGateway(ctx context.Context, q *query.CohortsQuestion) (agedSearch, error) {
	arrived := time.Now()
	s, err := r.sharedSearch(ctx, *q, false)
	return agedSearch{Found: s.found, Age: max(0, arrived.Sub(s.began))}, err
}
