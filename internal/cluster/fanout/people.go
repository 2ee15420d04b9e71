package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/scan"
)

// staysMethod asks a node for many shards at once.
const staysMethod = "stays.v2"

type staysReply struct {
	Stays scan.Stays
	// RoomShards shows whether the asker has left out a shard that was added.
	RoomShards int
	// Seen is how far the copy had got, so that the rooms which it lists are then found.
	Seen uint64
}

// Stays asks every shard for a person's sessions.
func (r *Router) Stays(ctx context.Context, q *scan.StaysQuestion) (all scan.Stays, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shards := r.cluster.Shards()
	replies := scatter[staysReply](ctx, r, shards, staysMethod, q)
	for range shards {
		switch got := <-replies; {
		case got.err != nil:
			return scan.Stays{}, outOfReach(got.err, got.shard)
		case got.reply.RoomShards > shards:
			return scan.Stays{}, errShardsAdded
		default:
			saw(ctx, got.shard, got.reply.Seen)
			all.Add(got.reply.Stays, q.Limit)
		}
	}
	return all, nil
}

func staysOn(ctx context.Context, replica *shard.Shard, q *scan.StaysQuestion) (reply *staysReply, err error) {
	reply = &staysReply{RoomShards: replica.Settings().RoomShards}
	reply.Stays, err = replica.Stays(ctx, q)
	reply.Seen = replica.Begun()
	return reply, err
}
