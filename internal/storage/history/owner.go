package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/storage/objectstore"
)

const (
	// renewEvery, in ms, is how often an owner shows that it runs.
	renewEvery = 2 * 60_000
	// followerRenewsAfter gives the leader time, as some stores are slow to settle between two writers.
	followerRenewsAfter = renewEvery * 3 / 2
	// claimFor is how far ahead an owner dates its claim. No copy uses the folder after that time without renewing it.
	claimFor = followerRenewsAfter
	// gatherRounds is how long a shard's copies are given to find each other in the archive before that is a failure.
	gatherRounds = 4
)

var (
	errNoOwner = errors.New("is missing, so this is not the archive that holds the shard's packs: check --archive, and that it is mounted")
	errAlone   = errors.New("the shard's other copies do not use this archive, so nothing is written or freed: give every node the same --archive, and check that it is mounted")
)

// owners decides which cluster may delete and overwrite the packs of a folder. A cluster that was restored reads the packs of
// the one that was backed up, and that one may still be running, or come back. So each folder has an object that names its owner,
// and only HandOver changes whom.
//
// That object also tells the archive from an empty mount point. Either can change at any moment, so it is read anew for each step.
type owners struct {
	store   *Store
	cluster uint64
	roll    roll
	// foreign has the folders that this round has found to be another cluster's.
	foreign map[uint64]bool
	// unsureSince is when this copy began to wait for the others, or 0.
	unsureSince int64
	// checked says that the archive has been found fit for use.
	checked bool
	leads   bool
}

const ownerFormat = "cluster %016x at %d\n"

func (o *owners) key(folder uint64) string { return ownerKey(folder, o.store.shard) }

func ownerKey(folder uint64, shard uint32) string { return shardFolder(folder, shard) + "/owner" }

// renew keeps up the claims, and reports whether the archive is known to be the shard's. If not, a round must leave it alone.
func (o *owners) renew(ctx context.Context, now int64) (sure bool, err error) {
	clear(o.foreign)
	// An inherited folder is needed unless all its packs are spare.
	all, needed, inherits := o.store.packs.Load(), map[uint64]bool{}, false
	home := archiveHome{o.cluster, xxhash.Sum64String(o.store.archive.Location) | 1}
	if all.home == (archiveHome{cluster: o.cluster}) {
		home.location = 0
	}
	for _, p := range all.byID {
		if p.cluster == o.cluster {
			home.location = 0
		} else if p.due > o.store.expired.Load() {
			needed[p.cluster] = needed[p.cluster] || !p.spare
		}
	}
	for folder := range needed {
		if _, err := o.claim(ctx, folder, now); err == nil {
			inherits = true
		} else if needed[folder] || !errors.Is(err, errNoOwner) {
			return false, err
		}
	}
	owns, err := o.claim(ctx, o.cluster, now)
	started := err == nil
	if used := all.home == home || home.location == 0; !started && (used || !errors.Is(err, errNoOwner)) {
		return false, err
	} else if started && !owns {
		return false, o.handedOver()
	}
	sure, err = o.roll.call(ctx, now, started)
	if err != nil {
		return false, err
	}
	o.unsureSince = cmp.Or(o.unsureSince, now)
	overdue := now-o.unsureSince > gatherRounds*o.store.archive.RoundEvery().Milliseconds()
	if sure && !started {
		sure, err = o.start(ctx, now, overdue, inherits)
	}
	if sure && all.home != home {
		err = o.store.change(func() error {
			return o.store.apply(edit{string(lastPackKey): lastPackValue(all.last, home)}, o.store.Index(), nil)
		})
		sure = err == nil
	}
	if sure {
		o.unsureSince = 0
	} else if overdue && err == nil {
		err = errAlone
	}
	return sure, err
}

// start makes the cluster's own folder, if this copy may. Without a roll, a follower's only evidence is the packs that it has inherited.
func (o *owners) start(ctx context.Context, now int64, overdue, inherits bool) (started bool, err error) {
	_, nodes := o.roll.copies()
	if standsIn := len(nodes) > 0 && overdue || len(nodes) == 0 && inherits; !o.leads && !standsIn {
		return false, nil
	}
	// A shard that is added while the mount is gone knows nothing of the archive, but the first shard does.
	if len(nodes) > 0 && o.store.shard != 0 {
		if _, _, _, err := readOwner(ctx, o.store.archive.objects, ownerKey(o.cluster, 0)); errors.Is(err, objectstore.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	err = o.store.archive.objects.Put(ctx, o.key(o.cluster), objectstore.Absent, ownerContent(o.cluster, now+claimFor))
	if errors.Is(err, objectstore.ErrConflict) {
		return o.claim(ctx, o.cluster, now)
	}
	return err == nil, err
}

// handedOver is why a cluster stops archiving if its own folder is another's: that one deletes the packs in it that it does not know.
func (o *owners) handedOver() error {
	return fmt.Errorf("%s was handed over to another cluster, so nothing is written or freed; if that was a mistake, stop that cluster and run: freezeframe hand-over ARCHIVE %016[2]x %016[2]x",
		o.store.folder(o.cluster), o.cluster)
}

// prepare must come before a pack is written. It checks once that the archive is fit for use.
func (o *owners) prepare(ctx context.Context, now int64) error {
	if owns, err := o.claim(ctx, o.cluster, now); !owns {
		return cmp.Or(err, o.handedOver())
	} else if o.checked {
		return nil
	}
	switch err := o.write(ctx, o.cluster, objectstore.Absent, now); {
	case err == nil:
		return errors.New("the archive ignores If-None-Match, so two copies could overwrite each other's packs; nothing is archived")
	case !errors.Is(err, objectstore.ErrConflict):
		return err
	}
	o.checked = true
	return nil
}

// claim reports whether this cluster owns a folder.
func (o *owners) claim(ctx context.Context, folder uint64, now int64) (owns bool, err error) {
	if o.foreign[folder] {
		return false, nil
	}
	for renewed := false; ; renewed = true {
		owner, until, version, err := readOwner(ctx, o.store.archive.objects, o.key(folder))
		if errors.Is(err, objectstore.ErrNotFound) {
			return false, fmt.Errorf("%s %w", o.key(folder), errNoOwner)
		} else if err != nil {
			return false, err
		}
		// A folder that names nobody belongs to the cluster that it is named after.
		if cmp.Or(owner, folder) != o.cluster {
			o.foreign[folder] = true
			return false, nil
		}
		age := now - (until - claimFor)
		if due := owner != o.cluster || age >= renewEvery && o.leads || age >= followerRenewsAfter; !due || renewed {
			return true, nil
		}
		// A conflict is most likely with another copy of this shard. The second reading tells.
		if err := o.write(ctx, folder, version, now); !errors.Is(err, objectstore.ErrConflict) {
			return err == nil, err
		}
	}
}

// removed reports whether the failure of a claim means that the operator has removed an inherited folder, and not that the whole archive is away.
func (o *owners) removed(ctx context.Context, folder uint64, now int64, failure error) bool {
	if !errors.Is(failure, errNoOwner) || folder == o.cluster {
		return false
	}
	_, err := o.claim(ctx, o.cluster, now)
	return err == nil
}

func (o *owners) write(ctx context.Context, folder uint64, version string, now int64) error {
	return writeOwner(ctx, o.store.archive.objects, o.key(folder), version, o.cluster, now+claimFor)
}

// listFolder lists a folder's objects after a key. An empty mount point lacks the owner, so what this listing lacks is truly absent.
func (s *Store) listFolder(ctx context.Context, folder uint64, after string) ([]objectstore.Info, error) {
	listed, err := s.archive.objects.List(ctx, s.folder(folder), after)
	if owner := ownerKey(folder, s.shard); err == nil && !lists(listed, owner) {
		return nil, fmt.Errorf("%s %w", owner, errNoOwner)
	}
	return listed, err
}

func lists(listed []objectstore.Info, key string) bool {
	return slices.ContainsFunc(listed, func(object objectstore.Info) bool { return object.Key == key })
}

// confirmLost fails unless a pack that was not found is absent from the shard's own archive.
func (s *Store) confirmLost(ctx context.Context, folder, id uint64) error {
	listed, err := s.listFolder(ctx, folder, s.packKey(folder, id-1))
	if key := s.packKey(folder, id); err == nil && lists(listed, key) {
		return fmt.Errorf("the archive lists %s, but does not give it", key)
	}
	return err
}

// readOwner returns the owner 0 for an object that is damaged.
func readOwner(ctx context.Context, objects objectstore.Store, key string) (owner uint64, until int64, version string, err error) {
	info, body, err := objects.Get(ctx, key)
	if err != nil {
		return 0, 0, objectstore.Absent, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if _, damage := fmt.Sscanf(string(text), ownerFormat, &owner, &until); damage != nil {
		owner, until = 0, 0
	}
	return owner, until, info.Version, err
}

func ownerContent(owner uint64, at int64) objectstore.Content {
	text := fmt.Sprintf(ownerFormat, owner, at)
	return objectstore.Content{Size: int64(len(text)), Body: strings.NewReader(text)}
}

func writeOwner(ctx context.Context, objects objectstore.Store, key, version string, owner uint64, until int64) error {
	content := ownerContent(owner, until)
	content.NeedsFolder = true
	return objects.Put(ctx, key, version, content)
}
