package fanout

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// EraseRoom removes a room's sessions, reports and notes. If it fails, the room stays hidden, and a repeat finishes the job.
func (r *Router) EraseRoom(ctx context.Context, room string) error {
	home := &command.Erase{Lane: command.LaneName{Room: room}, Begin: true, Now: r.cluster.TrustedNow()}
	if err := r.eraseAll(ctx, home); err != nil {
		return err
	}
	home.Begin = false
	_, err := r.eraseAtHome(ctx, home)
	return err
}

// EraseName removes a participant's name from a room, and the room's notes, which may quote it.
func (r *Router) EraseName(ctx context.Context, room, participant string) error {
	switch found, err := r.open(room).Ask(ctx, &scan.Question{People: []string{participant}}); {
	case apierr.Is(err, apierr.UnknownRoom):
		// A room is hidden as soon as it expires, and its names stay on disk for a day more.
	case err != nil:
		return err
	case len(found.People) == 0:
		return apierr.New(apierr.UnknownParticipant, "room %q has no participant with the id %q, so nothing was erased; give the id, not the name", room, participant)
	}
	return r.eraseAll(ctx, &command.Erase{Lane: command.LaneName{Room: room}, Participant: participant, Now: r.cluster.TrustedNow()})
}

func (r *Router) eraseAtHome(ctx context.Context, c *command.Erase) (command.Result, error) {
	home, err := r.locate(ctx, c.Lane.Room)
	if err != nil {
		return command.Result{}, err
	}
	return r.proposeThawed(ctx, home, command.KindErase, c)
}

// eraseAll applies the command to the home lane, and then its like to every other.
func (r *Router) eraseAll(ctx context.Context, home *command.Erase) error {
	room := home.Lane.Room
	found, err := r.eraseAtHome(ctx, home)
	if err != nil {
		return err
	}
	if found.Room.Lanes == 0 && !found.Repeated {
		return shard.UnknownRoom(room)
	}
	group, ctx := errgroup.WithContext(ctx)
	for number := 1 + found.Room.Retired; number < found.Room.Lanes; number++ {
		group.Go(func() error {
			erase := &command.Erase{Lane: laneName(room, found.Room, number), Participant: home.Participant}
			_, err := r.proposeThawed(ctx, r.laneShard(room, found.Room, number), command.KindErase, erase)
			return err
		})
	}
	return group.Wait()
}
