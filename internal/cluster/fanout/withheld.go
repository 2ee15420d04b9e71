package fanout

import (
	"cmp"
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/scan"
)

// After a vouch, a shard may have erased data again. Until that is mended it answers the questions of erasures, and no others on rooms or people.

// Withheld says why a node knows that a shard must not show its rooms and people now. From cluster version 8, the shard knows that too.
type Withheld func(shard uint32) error

// unless returns the replicas for the answers that can reach an agent or a backup.
func (replicas Replicas) unless(withheld Withheld) Replicas {
	return func(ctx context.Context, id uint32, after uint64) (*shard.Shard, error) {
		replica, err := replicas(ctx, id, after)
		if err != nil {
			return nil, err
		}
		// This is asked last, as the wait for the replica may have ended with a vouch.
		return replica, cmp.Or(withheld(id), replica.Withheld())
	}
}

func (replicas Replicas) askUnless(withheld Withheld) func(context.Context, *askRequest) (*askResponse, error) {
	shown := replicas.unless(withheld)
	return func(ctx context.Context, request *askRequest) (*askResponse, error) {
		if request.ForErasure {
			return replicas.ask(ctx, request)
		}
		return shown.ask(ctx, request)
	}
}

func (replicas Replicas) staysUnless(withheld Withheld) func(context.Context, *scatterRequest[scan.StaysQuestion]) (map[uint32]*staysReply, error) {
	all, shown := eachShardWhileWanted(replicas, staysOn), eachShardWhileWanted(replicas.unless(withheld), staysOn)
	return func(ctx context.Context, request *scatterRequest[scan.StaysQuestion]) (map[uint32]*staysReply, error) {
		if forErasure := request.Question.Expired; forErasure {
			return all(ctx, request)
		}
		return shown(ctx, request)
	}
}

// openToErase is open for an erasure's own questions.
func (r *Router) openToErase(id string) *room {
	m := r.open(id)
	m.forErasure = true
	return m
}
