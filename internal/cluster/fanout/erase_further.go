package fanout

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

const (
	lanesToEraseMethod = "lanes-to-erase.v1"
	// erasesAtOnce, on one shard, leaves room in its log for reports while a thousand lanes go.
	erasesAtOnce = 16
)

// eraseFurther gives a command to each further lane that the erasure must reach, and reports whether any has had the participant.
func (e *erasure) eraseFurther(ctx context.Context, begun *command.Result, further command.Erase) (bool, error) {
	q := shard.ErasureQuestion{ID: e.room, Participant: further.Participant, Room: *e.router.placed(e.room, begun.Room), Joining: begun.Joining}
	var quoted atomic.Bool
	eraseIn := func(ctx context.Context, number int) error {
		c := further
		c.Lane = q.Room.Lane(e.room, number)
		found, err := e.eraseInLane(ctx, q.Room.ShardOf(number), c)
		quoted.CompareAndSwap(false, found)
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	for _, id := range q.Room.Shards(1) {
		shards.Go(func() error {
			numbers, err := readShard[[]int](ctx, e.router, id, lanesToEraseMethod, q)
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
	err := shards.Wait()
	return quoted.Load(), err
}

// eraseInLane removes a lane only once the home has the tombstones of its sessions, so that an erasure which breaks off forgets none.
func (e *erasure) eraseInLane(ctx context.Context, shard uint32, c command.Erase) (quoted bool, _ error) {
	c.Begin = !c.OfName()
	result, err := e.router.proposeThawed(ctx, shard, command.KindErase, &c)
	if err := done(result, err); err != nil {
		return false, err
	}
	noteProgress(ctx)
	defer noteProgress(ctx)
	err = e.bury(ctx, e.home, e.room, result.Erased)
	if err != nil || c.OfName() {
		return result.Quoted, err
	}
	c.Begin = false
	return false, done(e.router.proposeThawed(ctx, shard, command.KindErase, &c))
}

// bury tells a room's home of the sessions that an erasure has met in a further lane.
func (x *Erasures) bury(ctx context.Context, home uint32, room string, sessions []command.ErasedSession) error {
	if len(sessions) == 0 {
		return nil
	}
	return done(x.router.propose(ctx, home, command.KindErase, &command.Erase{Lane: command.LaneName{Room: room}, Sessions: sessions, Now: x.router.cluster.TrustedNow()}))
}

func (replicas Replicas) lanesToErase(ctx context.Context, request *shardRequest[shard.ErasureQuestion]) ([]int, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return nil, err
	}
	return replica.LanesToErase(&request.Question)
}
