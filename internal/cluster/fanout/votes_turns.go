package fanout

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lib/background"
	"example.com/freezeframe/internal/lib/cpubudget"
)

// incidentWork is the turns of those questions that read all of a shard's rooms, and that no ticket waits for.
var incidentWork = background.NewTurns(cpubudget.Incidents)

// inTurn works out an answer in such a turn, unless its asker has given up by then.
func inTurn[Reply any](ctx context.Context, answer func() (*Reply, error)) (*Reply, error) {
	end := incidentWork.Take(nil)
	defer end()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return answer()
}

func shardsVotes(ctx context.Context, replica *shard.Shard, q *shard.VotesQuestion) (*shard.Votes, error) {
	if q.Incident && slices.ContainsFunc(q.Wants, addsUpAllRooms) {
		return inTurn(ctx, func() (*shard.Votes, error) { return replica.Votes(q) })
	}
	return replica.Votes(q)
}

// readsAllRooms reports whether a question to every shard takes a large cluster longer than a hedge waits.
// A second copy would only do the same work again, and without what the first has kept of it.
func readsAllRooms(question any) bool {
	switch q := question.(type) {
	case shard.VotesQuestion:
		return slices.ContainsFunc(q.Wants, addsUpAllRooms)
	case cohort.Question:
		return true
	}
	return false
}

func addsUpAllRooms(want relayvote.Want) bool {
	return want.Relay == relayvote.AllRelays && want.Seconds.Len() > 0
}

func shardsCohorts(ctx context.Context, replica *shard.Shard, q *cohort.Question) (*shard.CohortsAnswer, error) {
	if forAControl := q.Relayed; forAControl {
		return replica.Cohorts(q)
	}
	return inTurn(ctx, func() (*shard.CohortsAnswer, error) { return replica.Cohorts(q) })
}
