package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// staysMethod asks a node for many shards at once, from staysVersion of the cluster. staysMethodV1 asks for one.
	staysMethod, staysMethodV1 = "stays.v2", "stays.v1"
	staysVersion               = 3
)

type staysReply struct {
	Stays scan.Stays
	// RoomShards shows whether the asker has left out a shard that was added.
	RoomShards int
}

// Stays asks every shard for a person's sessions.
func (r *Router) Stays(ctx context.Context, q *scan.StaysQuestion) (all scan.Stays, err error) {
	if r.cluster.ClusterVersion() < 2 {
		return all, apierr.New(apierr.Unavailable, "people can be looked up once the upgrade has ended; name the room")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shards := r.cluster.Shards()
	replies := r.askStays(ctx, shards, q)
	for range shards {
		switch got := <-replies; {
		case got.err != nil:
			return scan.Stays{}, outOfReach(got.err, got.shard)
		case got.reply.RoomShards > shards:
			return scan.Stays{}, errShardsAdded
		default:
			all.Add(got.reply.Stays, q.Limit)
		}
	}
	return all, nil
}

func (r *Router) askStays(ctx context.Context, shards int, q *scan.StaysQuestion) <-chan shardReply[staysReply] {
	if r.cluster.ClusterVersion() >= staysVersion {
		return scatter[staysReply](ctx, r, shards, staysMethod, q)
	}
	replies := make(chan shardReply[staysReply], shards)
	for shard := range uint32(shards) {
		go func() {
			reply, err := readShard[staysReply](ctx, r, shard, staysMethodV1, q)
			replies <- shardReply[staysReply]{shard, &reply, err}
		}()
	}
	return replies
}

func (replicas Replicas) staysV1(ctx context.Context, request *shardRequest[scan.StaysQuestion]) (*staysReply, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return nil, err
	}
	return staysOn(ctx, replica, &request.Question)
}

func staysOn(ctx context.Context, replica *shard.Shard, q *scan.StaysQuestion) (reply *staysReply, err error) {
	reply = &staysReply{RoomShards: replica.Settings().RoomShards}
	reply.Stays, err = replica.Stays(ctx, q)
	return reply, err
}
