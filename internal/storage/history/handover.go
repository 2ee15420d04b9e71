package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/storage/objectstore"
)

// stoppedFor, in ms, is how long ago an owner's claim must have run out for HandOver to believe that it has stopped.
const stoppedFor = 20 * 60_000

// HandOver makes heir the one cluster that may delete and overwrite the packs in a folder, for the shards below maxShards.
// It returns how many shards have packs there, and changes nothing if their owner seems to run. It is safe to repeat.
func HandOver(ctx context.Context, objects objectstore.Store, folder, heir uint64, maxShards uint32, now time.Time) (shards int, err error) {
	const readsAtOnce = 16
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	versions, owners := make([]string, maxShards), make([]uint64, maxShards)
	for shard := range maxShards {
		reads.Go(func() error {
			owner, until, version, err := readOwner(ctx, objects, ownerKey(folder, shard))
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil
			} else if err == nil && owner != heir && now.UnixMilli() < until+stoppedFor {
				return fmt.Errorf("cluster %016x owns these packs, and was running in the last %d minutes or so, so nothing was changed; if it stays stopped, try again at %s",
					owner, stoppedFor/60_000, time.UnixMilli(until+stoppedFor).UTC().Format(time.RFC3339))
			}
			versions[shard], owners[shard] = version, owner
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	for shard, version := range versions {
		if version == objectstore.Absent {
			continue
		}
		if owners[shard] == heir {
			shards++ // writing it again would wipe out the sign that the heir runs
			continue
		}
		// The heir writes the time. Until it has, a mistyped one can be corrected at once.
		if err := writeOwner(ctx, objects, ownerKey(folder, uint32(shard)), version, heir, 0); err != nil {
			return shards, fmt.Errorf("%w; run this again to finish", err)
		}
		shards++
	}
	if shards == 0 {
		return 0, fmt.Errorf("the archive has no folder %016x", folder)
	}
	return shards, noteInheritance(ctx, objects, folder, heir)
}
