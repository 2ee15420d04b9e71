package fanout

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

const (
	lanesToEraseMethod = "lanes-to-erase.v1"
	// erasesAtOnce, on one shard, leaves room in its log for reports while a thousand lanes go.
	erasesAtOnce = 16
)

// eraseFurther gives a command to each further lane that the erasure must reach, and returns their results' Unnamed.
func (e *erasure) eraseFurther(ctx context.Context, begun *command.Result, further command.Erase) (unnamed []uint64, err error) {
	q := shard.ErasureQuestion{ID: e.room, Participant: further.Participant, Room: *e.placed(e.room, begun.Room), Joining: begun.Joining}
	var adding sync.Mutex
	eraseIn := func(ctx context.Context, number int) error {
		c := further
		c.Lane = q.Room.Lane(e.room, number)
		result, err := e.proposeThawed(ctx, q.Room.ShardOf(number), command.KindErase, &c)
		adding.Lock()
		defer adding.Unlock()
		unnamed = append(unnamed, result.Unnamed...)
		return done(result, err)
	}
	shards, ctx := errgroup.WithContext(ctx)
	for _, id := range q.Room.Shards(1) {
		shards.Go(func() error {
			numbers, err := readShard[[]int](ctx, e.Router, id, lanesToEraseMethod, q)
			if err != nil {
				return err
			}
			lanes, ctx := errgroup.WithContext(ctx)
			lanes.SetLimit(erasesAtOnce)
			for _, number := range numbers {
				lanes.Go(func() error { return eraseIn(ctx, number) })
			}
			return lanes.Wait()
		})
	}
	err = shards.Wait()
	return unnamed, err
}

func (replicas Replicas) lanesToErase(ctx context.Context, request *shardRequest[shard.ErasureQuestion]) ([]int, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return nil, err
	}
	return replica.LanesToErase(&request.Question)
}
