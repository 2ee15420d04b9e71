package fanout

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// EraseRoom removes a room's sessions, reports and notes. If it fails, the room stays hidden, and a repeat finishes the job.
func (r *Router) EraseRoom(ctx context.Context, room string) error { return r.eraseRoom(ctx, room, 0) }

// EraseName removes a participant's name from a room, and the room's notes, which may quote it.
func (r *Router) EraseName(ctx context.Context, room, participant string) error {
	return r.eraseName(ctx, room, participant, 0)
}

// EraseAgain repeats an erasure that was made at a time: of a participant's name, or else of the room.
// It spares a room that was made since, and sessions that have joined since.
func (r *Router) EraseAgain(ctx context.Context, room, participant string, at int64) error {
	switch {
	case r.cluster.ClusterVersion() < 2:
		return apierr.New(apierr.Conflict, "an erasure can be repeated only once every node has been upgraded")
	case participant == "":
		return r.eraseRoom(ctx, room, at)
	}
	return r.eraseName(ctx, room, participant, at)
}

func (r *Router) eraseRoom(ctx context.Context, room string, repeats int64) error {
	home := &command.Erase{Lane: command.LaneName{Room: room}, Begin: true, Now: r.cluster.TrustedNow(), Repeats: repeats}
	if err := r.eraseAll(ctx, home); err != nil {
		return err
	}
	home.Begin, home.Now = false, r.cluster.TrustedNow()
	_, err := r.eraseAtHome(ctx, home)
	return err
}

func (r *Router) eraseName(ctx context.Context, room, participant string, repeats int64) error {
	concerned := func(m scan.Member) bool { return repeats == 0 || m.From <= repeats }
	switch found, err := r.open(room).Ask(ctx, &scan.Question{People: []string{participant}}); {
	case apierr.Is(err, apierr.UnknownRoom):
		// A room is hidden as soon as it expires, and its names stay on disk for a day more.
	case err != nil:
		return err
	case !slices.ContainsFunc(found.People, concerned):
		return apierr.New(apierr.UnknownParticipant, "room %q has no participant with the id %q, so nothing was erased; give the id, not the name", room, participant)
	}
	return r.eraseAll(ctx, &command.Erase{Lane: command.LaneName{Room: room}, Participant: participant, Now: r.cluster.TrustedNow(), Repeats: repeats})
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
			erase := &command.Erase{Lane: laneName(room, found.Room, number), Participant: home.Participant, Now: max(home.Now, found.ErasedAt), Repeats: home.Repeats}
			_, err := r.proposeThawed(ctx, r.laneShard(room, found.Room, number), command.KindErase, erase)
			return err
		})
	}
	return group.Wait()
}
