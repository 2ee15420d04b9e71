package fanout

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

const staysMethod = "stays.v1"

// Stays asks every shard for a person's sessions.
func (r *Router) Stays(ctx context.Context, q *scan.StaysQuestion) (all scan.Stays, err error) {
	if r.cluster.ClusterVersion() < 2 {
		return all, apierr.New(apierr.Unavailable, "people can be looked up once the upgrade has ended; name the room")
	}
	var merging sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for shard := range uint32(r.cluster.Shards()) {
		group.Go(func() error {
			found, err := readShard[scan.Stays](ctx, r, shard, staysMethod, q)
			merging.Lock()
			defer merging.Unlock()
			all.Add(found, q.Limit)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return scan.Stays{}, err
	}
	return all, nil
}

func (replicas Replicas) stays(ctx context.Context, request *shardRequest[scan.StaysQuestion]) (scan.Stays, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return scan.Stays{}, err
	}
	return replica.Stays(ctx, &request.Question)
}
