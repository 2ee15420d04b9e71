package fanout

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

const staysMethod = "stays.v1"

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
	var merging sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	shards := r.cluster.Shards()
	for shard := range uint32(shards) {
		group.Go(func() error {
			found, err := readShard[staysReply](ctx, r, shard, staysMethod, q)
			if found.RoomShards > shards {
				return errShardsAdded
			}
			merging.Lock()
			defer merging.Unlock()
			all.Add(found.Stays, q.Limit)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return scan.Stays{}, err
	}
	return all, nil
}

func (replicas Replicas) stays(ctx context.Context, request *shardRequest[scan.StaysQuestion]) (reply staysReply, err error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return reply, err
	}
	reply.RoomShards = replica.Settings().RoomShards
	reply.Stays, err = replica.Stays(ctx, &request.Question)
	return reply, err
}
