package fanout

import (
	"context"
	"errors"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

const siftingMethod = "sifting.v1"

// sift takes the sessions that had joined by the time of a repeated erasure out of the lanes of a room that goes on.
func (e *erasure) sift(ctx context.Context) error {
	meant := e.first.Basis.Home
	standing, err := e.look(ctx)
	if err != nil || standing.Room.Home != meant {
		return err
	}
	s := sifting{erasure: e, lanes: standing.Room, begun: standing.Sifting}
	var refusal error
	for number := 0; number < s.lanes.Lanes; number = max(number, s.lanes.Retired) + 1 {
		if err := s.siftLane(ctx, number); apierr.Is(err, apierr.Conflict) {
			refusal = err // the other lanes can still be done
		} else if err != nil {
			return err
		}
	}
	if s.begun {
		if err := s.step(ctx, 0, command.EndSifting, command.Kept{}); err != nil {
			return err
		}
	}
	return refusal
}

type sifting struct {
	*erasure
	lanes command.Room
	begun bool
}

// siftLane pauses the lane only if its later sessions are still reporting.
func (s *sifting) siftLane(ctx context.Context, number int) error {
	err := s.tryLane(ctx, number)
	if !errors.Is(err, errOutdated) {
		return err
	}
	if err := s.step(ctx, number, command.PauseLane, command.Kept{}); err != nil {
		return err
	}
	return s.tryLane(ctx, number)
}

func (s *sifting) tryLane(ctx context.Context, number int) error {
	question := shard.SiftQuestion{Lane: laneName(s.room, s.lanes, number), At: s.first.Repeats}
	found, err := readShard[shard.Sifting](ctx, s.Router, s.laneShard(s.room, s.lanes, number), siftingMethod, question)
	if err == nil && found.Due {
		err = s.keep(ctx, number, found.Kept)
	}
	if err == nil && found.Shared {
		return shard.SharedWithBackup(s.room)
	}
	return err
}

func (s *sifting) keep(ctx context.Context, number int, kept command.Kept) error {
	if !s.begun {
		if err := s.step(ctx, 0, command.BeginSifting, command.Kept{}); err != nil {
			return err
		}
		s.begun = true
	}
	return s.step(ctx, number, command.SiftLane, kept)
}

func (s *sifting) step(ctx context.Context, number int, step command.SiftStep, kept command.Kept) error {
	c := &command.Sift{Step: step, Lane: laneName(s.room, s.lanes, number), Basis: s.lanes.Basis().AnyNames(), At: s.first.Repeats, Kept: kept}
	return done(s.propose(ctx, s.laneShard(s.room, s.lanes, number), command.KindSift, c))
}

func (replicas Replicas) sifting(ctx context.Context, request *shardRequest[shard.SiftQuestion]) (shard.Sifting, error) {
	replica, err := replicas(ctx, request.Shard, request.After)
	if err != nil {
		return shard.Sifting{}, err
	}
	return replica.Sifting(ctx, &request.Question)
}
