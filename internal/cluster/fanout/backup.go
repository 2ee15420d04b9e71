package fanout

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/backup"
)

const (
	// freezeFor bounds how long a backup may keep large rooms from taking new sessions or being erased, also if it dies.
	freezeFor = 30 * time.Second
	thawCheck = 100 * time.Millisecond
)

// Backup writes an archive that holds all that was acknowledged before the call.
func (r *Router) Backup(ctx context.Context, w io.Writer) error {
	snapshots := make([]io.Reader, r.cluster.Shards())
	defer func() {
		for _, snapshot := range snapshots {
			if open, ok := snapshot.(io.Closer); ok {
				_ = open.Close()
			}
		}
	}()
	// Shards are cut at slightly different moments. Were a session given a lane in
	// between, the lane could hold it while the room's directory does not.
	// Were a room erased, it could be restored with some of its lanes.
	began, id := r.now(), rand.Uint64()
	shards := len(snapshots)
	err := r.freeze(ctx, shards, id, began.Add(freezeFor).UnixMilli())
	if err == nil {
		err = forEachShard(shards, func(shard uint32) error {
			snapshot, err := r.stream(ctx, shard, 0, freezeFor/3, snapshotMethod, laneRef{Shard: shard})
			if err == nil {
				snapshots[shard] = snapshot
			}
			return err
		})
	}
	if err == nil && (r.now().Sub(began) > freezeFor-time.Second || !r.cluster.ClockTrusted()) {
		err = apierr.New(apierr.Unavailable, "the shards could not be cut together in time; try again")
	}
	_ = r.freeze(context.WithoutCancel(ctx), shards, id, 0) // or else it lapses
	if err != nil {
		return err
	}
	return backup.Write(w, began, r.cluster.FoundingShards(), snapshots)
}

func (r *Router) freeze(ctx context.Context, shards int, id uint64, until int64) error {
	ctx, cancel := context.WithTimeout(ctx, reachWithin)
	defer cancel()
	return forEachShard(shards, func(shard uint32) error {
		result, err := r.propose(ctx, shard, command.KindFreeze, &command.Freeze{Backup: id, Until: until})
		if result.RoomShards > shards {
			return errShardsAdded
		}
		return err
	})
}

// proposeThawed is propose for a command that a shard refuses while a backup is being cut.
func (r *Router) proposeThawed(ctx context.Context, shard uint32, kind command.Kind, body any) (command.Result, error) {
	for {
		result, err := r.propose(ctx, shard, kind, body)
		if frozen := result.Refusal != nil && result.Refusal.Code == apierr.Overloaded; !frozen || !sleep.For(ctx, thawCheck) {
			return result, err
		}
	}
}

func forEachShard(shards int, do func(shard uint32) error) error {
	var group errgroup.Group
	for shard := range uint32(shards) {
		group.Go(func() error { return do(shard) })
	}
	return group.Wait()
}
