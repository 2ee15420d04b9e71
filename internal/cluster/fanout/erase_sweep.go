package fanout

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/eraser"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

const leftoversMethod = "leftovers.v1"

// sweep ends an erasure with what no room's home leads to: the lanes that release 2.0.0 left of an erased room, the notes
// that it stored, and the copies that a vouch has set aside. It reports whether it found a lane, or a note on the participant.
func (x *Erasures) sweep(ctx context.Context, room, participant string, repeats int64) (bool, error) {
	var found atomic.Bool
	lanes := make([][]command.LaneName, x.router.cluster.Shards())
	err := forEachShard(len(lanes), func(id uint32) error {
		left, err := readShard[eraser.Leftovers](ctx, x.router, id, leftoversMethod, eraser.LeftoversQuestion{Room: room, Participant: participant})
		lanes[id] = left.Lanes
		if err != nil {
			return err
		}
		c := &command.Sweep{}
		if len(left.Homes) > 0 {
			c = &command.Sweep{Homes: left.Homes, Participant: participant, By: repeats}
		}
		result, err := x.router.propose(ctx, id, command.KindSweep, c)
		found.CompareAndSwap(false, result.Quoted)
		return done(result, err)
	})
	if err != nil || room == "" {
		return found.Load(), err
	}
	// The room is looked at after the lanes, so one that it does not list now is no lane of a room that has begun meanwhile.
	e := x.newErasure(room, participant, repeats)
	standing, err := e.look(ctx)
	if err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for id, names := range lanes {
		for _, lane := range names {
			if lane.Home == standing.Room.Home && (lane.Number > standing.Room.Retired || standing.Room.Has(lane.Number)) {
				continue
			}
			group.Go(func() error {
				c := &command.Erase{Lane: lane, Participant: participant, Repeats: repeats, Now: standing.Now}
				result, err := x.router.proposeThawed(ctx, uint32(id), command.KindErase, c)
				found.CompareAndSwap(false, participant == "" || result.Quoted)
				return done(result, err)
			})
		}
	}
	err = group.Wait()
	return found.Load(), err
}

// announceErasure ends the erasure of a room. It asks every shard, as a repeat no longer knows which ones had the room's lanes.
func (x *Erasures) announceErasure(ctx context.Context) error {
	return forEachShard(x.router.cluster.Shards(), func(id uint32) error {
		// One try ends after announceWait, and the erasure may have longer than that.
		for x.router.AwaitOwners(ctx, id, notice.AllOwners) != 0 {
			if sleep.For(ctx, lookAgain) {
				continue
			}
			return apierr.New(apierr.Unavailable, "the room is gone, but shard %d could not tell all others that its votes no longer count; try again", id)
		}
		return nil
	})
}
