package fanout

import (
	"context"
	"sync"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
)

const lackingVotesMethod = "lacking-votes.v1"

var _ query.Upgrading = (*Router)(nil)

// LacksVotes asks every shard, until all have once said that they lack none at any time. One that is out of reach may lack any.
func (r *Router) LacksVotes(ctx context.Context, span clock.Span) (lacks bool) {
	if r.hasAllVotes.Load() {
		return false
	}
	if m, _ := r.cluster.Map(); m.ClusterVersion() < placement.VersionOfRelease5 {
		return true
	}
	// Most of the ticket's time must be left for its judgement.
	ctx, cancel := context.WithTimeout(ctx, startWait+r.trips(2))
	defer cancel()
	var wanting sync.WaitGroup
	defer wanting.Wait()
	shards, hasAll := r.cluster.Shards(), true
	replies := scatter[shard.VotesLack](ctx, r, shards, lackingVotesMethod, span)
	for range shards {
		got := <-replies
		if got.err != nil {
			return true
		}
		lacks, hasAll = lacks || got.reply.InSpan, hasAll && !got.reply.Any
		if got.reply.Unwanted {
			// If this fails, the next ticket on that time sends it.
			wanting.Go(func() {
				_, _ = r.propose(ctx, got.shard, command.KindStartRelays, &command.StartRelays{OldVotes: span})
			})
		}
	}
	if hasAll {
		r.hasAllVotes.Store(true)
	}
	return lacks
}

func lackingVotes(replica *shard.Shard, span *clock.Span) (*shard.VotesLack, error) {
	return new(replica.LacksVotes(*span)), nil
}
