package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
)

const lackingVotesMethod = "lacking-votes.v1"

var _ query.Upgrading = (*Router)(nil)

// LacksVotesUntil asks every shard, until all have once said that they lack none. One that is out of reach may lack any.
func (r *Router) LacksVotesUntil(ctx context.Context) (until int64) {
	if r.hasAllVotes.Load() {
		return 0
	}
	if m, _ := r.cluster.Map(); m.ClusterVersion() < placement.VersionOfRelease5 {
		return clock.Always.To
	}
	// Most of the ticket's time must be left for its judgement.
	ctx, cancel := context.WithTimeout(ctx, startWait+r.trips(2))
	defer cancel()
	shards := r.cluster.Shards()
	replies := scatter[int64](ctx, r, shards, lackingVotesMethod, struct{}{})
	for range shards {
		got := <-replies
		if got.err != nil {
			return clock.Always.To
		}
		until = max(until, *got.reply)
	}
	if until == 0 {
		r.hasAllVotes.Store(true)
	}
	return until
}

func lackingVotes(replica *shard.Shard, _ *struct{}) (*int64, error) {
	return new(replica.LacksVotesUntil()), nil
}
