package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/query"
)

// votesOfRoom asks only the shards that have a room's lanes. The ticket's first round has just told this process which those are.
func (r *Router) votesOfRoom(ctx context.Context, q *query.VotesQuestion) *query.Votes {
	info := r.placed(q.Room, r.guess(q.Room))
	shards := info.Shards(0)
	replies := scatterTo[shard.Votes](ctx, r, shards, votesMethod, shard.VotesQuestion{Wants: q.Wants, FoundingShards: r.cluster.FoundingShards(), Room: q.Room})
	all := &query.Votes{Evidence: make([]relayvote.Evidence, len(q.Wants))}
	for range shards {
		got := <-replies
		if got.err != nil {
			all.Gap = unanswered("this room's votes", got.shard, got.err)
			continue
		}
		for i, want := range q.Wants {
			// Release 5.0.0 answers for all rooms. On a relay their ids tell them apart, and in the totals nothing does.
			if got.reply.OfOneRoom || want.Relay != relayvote.AllRelays {
				all.Evidence[i].Merge(&got.reply.Evidence[i])
			}
		}
	}
	return all
}
