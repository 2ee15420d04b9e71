package fanout

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/backup"
)

const (
	// freezeFor bounds how long a backup may keep large rooms from taking new sessions or being erased, also if it dies.
	freezeFor = 30 * time.Second
	// stepWithin bounds each step before the cut. Nobody waits for a backup as for a ticket, so it outlasts a stalled disk or an election.
	stepWithin = freezeFor / 3
	thawCheck  = 100 * time.Millisecond
)

// Backups cuts all shards together, and writes them to one file.
type Backups struct{ router *Router }

// Backup writes a file that holds all that was acknowledged before the call.
func (b *Backups) Backup(ctx context.Context, w io.Writer) error {
	return b.backUp(ctx, w, func(ctx context.Context, shard uint32) (io.ReadCloser, error) {
		return b.snapshot(ctx, shard, wholeMethod)
	})
}

// ThinBackup is Backup without the reports that the archive holds.
func (b *Backups) ThinBackup(ctx context.Context, w io.Writer) error {
	return b.backUp(ctx, w, func(ctx context.Context, shard uint32) (io.ReadCloser, error) {
		return b.snapshot(ctx, shard, snapshotMethod)
	})
}

// snapshot asks the copies again while they refuse at once, as they do for a moment after a stall or a restart.
func (b *Backups) snapshot(ctx context.Context, shard uint32, method string) (io.ReadCloser, error) {
	for began := time.Now(); ; {
		stream, err := b.router.stream(ctx, shard, 0, stepWithin, method, laneRef{Shard: shard})
		if !outOfOrder(err) || time.Since(began) > stepWithin || ctx.Err() != nil {
			return stream, err
		}
	}
}

// trustedNow waits out a doubt about the clock, which any stall of the process raises.
func (b *Backups) trustedNow(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	for {
		// The clock is read before it is judged, so that a jump in between is noticed.
		if now := b.router.now(); b.router.cluster.ClockTrusted() {
			return now, nil
		}
		if !sleep.For(ctx, thawCheck) {
			return time.Time{}, apierr.New(apierr.Unavailable, "the shards cannot be cut together while this node's clock is in doubt; try again, or at another node")
		}
	}
}

func (b *Backups) backUp(ctx context.Context, w io.Writer, open func(context.Context, uint32) (io.ReadCloser, error)) error {
	snapshots := make([]io.Reader, b.router.cluster.Shards())
	defer func() {
		for _, snapshot := range snapshots {
			if opened, ok := snapshot.(io.Closer); ok {
				_ = opened.Close()
			}
		}
	}()
	// An erasure is numbered once it has been made, so every cut from here on has those that are in the list now.
	erasures, err := b.router.Erasures.ErasuresAfter(ctx, math.MaxUint64)
	if err != nil {
		return outOfReach(err, ListShard)
	}
	began, err := b.trustedNow(ctx)
	if err != nil {
		return err
	}
	// Shards are cut at slightly different moments. Were a session given a lane in
	// between, the lane could hold it while the room's directory does not.
	// Were a room erased, it could be restored with some of its lanes.
	// Were a note for the monitor passed from one shard to another, both cuts could lack it.
	id, shards := rand.Uint64(), len(snapshots)
	err = b.freeze(ctx, shards, &command.Freeze{Backup: id, Until: began.Add(freezeFor).UnixMilli()})
	if err == nil {
		err = forEachShard(shards, func(shard uint32) error {
			snapshot, err := open(ctx, shard)
			if err == nil {
				snapshots[shard] = snapshot
			}
			return err
		})
	}
	if err == nil && mayHaveThawed(began, b.router.now()) {
		err = apierr.New(apierr.Unavailable, "the shards could not be cut together in time; try again")
	}
	_ = b.freeze(context.WithoutCancel(ctx), shards, &command.Freeze{Backup: id}) // or else it lapses
	if err != nil {
		return err
	}
	m, _ := b.router.cluster.Map()
	manifest := backup.Manifest{
		Taken: began, FoundingShards: m.FoundingShards(), Cluster: m.Cluster, Origin: m.Origin(), TokenOrigin: m.Lineage.TokenOrigin, Members: m.Addresses(),
		Founded: m.Lineage.Founded, RestoredFrom: backup.Source(m.Lineage.RestoredFrom), Erasures: erasures.Last,
	}
	manifest.Host, _ = os.Hostname() // which stays empty if the system does not say
	if b.router.NeedsEdges != nil && b.router.NeedsEdges() {
		manifest.Edges = 1
	}
	return backup.Write(w, manifest, snapshots)
}

// mayHaveThawed also looks at the wall clock, because the shards go by theirs, and all may have jumped together.
func mayHaveThawed(began, now time.Time) bool {
	return max(now.Sub(began), now.Round(0).Sub(began)) > freezeFor-time.Second
}

func (b *Backups) freeze(ctx context.Context, shards int, c *command.Freeze) error {
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	return forEachShard(shards, func(shard uint32) error {
		result, err := b.router.propose(ctx, shard, command.KindFreeze, c)
		if result.RoomShards > shards {
			return errShardsAdded
		}
		return err
	})
}
