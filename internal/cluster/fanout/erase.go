package fanout

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// EraseRoom removes a room's sessions, reports and notes. If it fails, the room stays hidden, and a repeat finishes the job.
func (r *Router) EraseRoom(ctx context.Context, room string) error {
	home := &command.Erase{Lane: command.LaneName{Room: room}, Begin: true}
	if err := r.eraseAll(ctx, home); err != nil {
		return err
	}
	home.Begin = false
	_, err := r.proposeThawed(ctx, r.shardOf(room, 0), command.KindErase, home)
	return err
}

// EraseName removes a participant's name from a room, and the room's notes, which may quote it.
func (r *Router) EraseName(ctx context.Context, room, participant string) error {
	return r.eraseAll(ctx, &command.Erase{Lane: command.LaneName{Room: room}, Participant: participant})
}

// eraseAll applies the command to the home lane, and then its like to every other.
func (r *Router) eraseAll(ctx context.Context, home *command.Erase) error {
	room := home.Lane.Room
	found, err := r.proposeThawed(ctx, r.shardOf(room, 0), command.KindErase, home)
	if err != nil {
		return err
	}
	if found.Room.Lanes == 0 {
		return shard.UnknownRoom(room)
	}
	group, ctx := errgroup.WithContext(ctx)
	for number := 1; number < found.Room.Lanes; number++ {
		group.Go(func() error {
			erase := &command.Erase{Lane: laneName(room, found.Room, number), Participant: home.Participant}
			_, err := r.proposeThawed(ctx, r.shardOf(room, number), command.KindErase, erase)
			return err
		})
	}
	return group.Wait()
}
