package fanout

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	lanesToEraseMethod = "lanes-to-erase.v1"
	// Every lane tells the one home of its sessions. sessionsAtOnce keeps that busy, and is all that a try which breaks off has wasted.
	sessionsAtOnce = 65_536
	// mostLanesAtOnce leaves room in the logs for reports while a thousand small lanes go.
	leastLanesAtOnce, mostLanesAtOnce = 2, 64
)

// eraseFurther gives a command to each further lane that the erasure must reach, and reports whether any has had the participant.
// One lane's failure stops no other that has begun, as the next try would have to tell the home of its sessions again.
func (e *erasure) eraseFurther(ctx context.Context, begun *command.Result, further command.Erase) (bool, error) {
	q := shard.ErasureQuestion{ID: e.room, Participant: further.Participant, Room: *e.router.placed(e.room, begun.Room), Joining: begun.Joining}
	numbers, err := e.lanesToErase(ctx, &q)
	if err != nil {
		return false, err
	}
	var quoted atomic.Bool
	lanes, failed := errgroup.WithContext(ctx)
	lanes.SetLimit(e.lanesAtOnce(&further))
	for _, number := range numbers {
		lanes.Go(func() error {
			if failed.Err() != nil {
				return errAbandoned
			}
			c := further
			c.Lane = q.Room.Lane(e.room, number)
			found, err := e.eraseInLane(ctx, q.Room.ShardOf(number), c)
			quoted.CompareAndSwap(false, found)
			return err
		})
	}
	err = lanes.Wait()
	return quoted.Load(), err
}

// lanesToErase returns them in a random order, which spreads the work over the shards, and between tries that run side by side.
func (e *erasure) lanesToErase(ctx context.Context, q *shard.ErasureQuestion) ([]int, error) {
	shards := q.Room.Shards(1)
	numbers := make([][]int, len(shards))
	var asking errgroup.Group
	for i, id := range shards {
		asking.Go(func() (err error) {
			numbers[i], err = readShard[[]int](ctx, e.router, id, lanesToEraseMethod, q)
			return err
		})
	}
	err := asking.Wait()
	all := slices.Concat(numbers...)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all, err
}

func (e *erasure) lanesAtOnce(c *command.Erase) int {
	if c.OfName() {
		return mostLanesAtOnce
	}
	m, _ := e.router.cluster.Map()
	return min(max(sessionsAtOnce/max(1, m.Settings.LaneSize), leastLanesAtOnce), mostLanesAtOnce)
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
	err = e.buryAt(ctx, e.home, e.room, result.Erased, c.Now)
	for apierr.Is(err, apierr.Overloaded) && sleep.For(ctx, thawCheck) {
		err = e.buryAt(ctx, e.home, e.room, result.Erased, c.Now)
	}
	if err == nil && len(result.Unplaced) > 0 {
		unplace := &command.Erase{Lane: e.first.Lane, Sifts: true, Unplaced: result.Unplaced, Basis: e.first.Basis.AnyNames()}
		err = done(e.router.proposeThawed(ctx, e.home, command.KindErase, unplace))
	}
	if err != nil || c.OfName() {
		return result.Quoted, err
	}
	c.Begin = false
	noteProgress(ctx)
	err = done(e.router.proposeThawed(ctx, shard, command.KindErase, &c))
	if err == nil && len(result.Erased) > 0 {
		NoteErasureGain(ctx)
	}
	return false, err
}

// bury tells a room's home of the sessions that an erasure has met in a further lane.
func (x *Erasures) bury(ctx context.Context, home uint32, room string, sessions []command.ErasedSession) error {
	return x.buryAt(ctx, home, room, sessions, 0)
}

// buryAt dates their tombstones no earlier than the erasure, by which the home tells them from those of the id's earlier rooms.
func (x *Erasures) buryAt(ctx context.Context, home uint32, room string, sessions []command.ErasedSession, erasedAt int64) error {
	if len(sessions) == 0 {
		return nil
	}
	return done(x.router.propose(ctx, home, command.KindErase, &command.Erase{Lane: command.LaneName{Room: room}, Sessions: sessions, Now: max(erasedAt, x.router.cluster.TrustedNow())}))
}

func (replicas Replicas) lanesToErase(ctx context.Context, request *shardRequest[shard.ErasureQuestion]) ([]int, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return nil, err
	}
	return replica.LanesToErase(&request.Question)
}
