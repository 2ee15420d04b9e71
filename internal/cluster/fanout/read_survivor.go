package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/lib/sleep"
)

// readAnyCopy is readShard, but if the shard has no majority, a copy that is left answers. That may lack the latest changes.
func readAnyCopy[Reply, Q any](ctx context.Context, r *Router, id uint32, method string, question Q) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copies := r.cluster.Replicas(id)
	survivors := make(chan Reply, len(copies))
	askCopy := func(addr string) {
		var err error
		defer panics.Panic("a call to a surviving copy", &err)
		found, err := rpc.Ask[Reply](ctx, r.peers, addr, method, r.address(shardRequest[Q]{id, 1, question}))
		if err == nil {
			survivors <- *found
			cancel()
		}
	}
	go func() {
		if sleep.For(ctx, hedgeAfter+r.trips(1)) && r.losesMajority(ctx, id) {
			for _, addr := range copies {
				go askCopy(addr)
			}
		}
	}()
	found, err := readShard[Reply](ctx, r, id, method, question)
	if outOfOrder(err) {
		<-ctx.Done()
	}
	if err != nil && len(survivors) > 0 {
		return <-survivors, nil
	}
	return found, err
}
