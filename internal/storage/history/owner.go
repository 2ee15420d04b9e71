package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// renewEvery, in ms, is how often an owner reads that it still is one, and shows that it runs.
const renewEvery = 10 * 60_000

// owners decides which cluster may delete and overwrite the packs of a folder. A cluster that was restored reads the packs of
// the one that was backed up, and that one may still be running, or come back. So each folder has an object that names its owner,
// and only HandOver changes whom.
type owners struct {
	store   *Store
	cluster uint64
	// claimed is when this cluster last claimed each folder, by the cluster that the folder is named after.
	claimed map[uint64]int64
	// foreign has the folders that this round has found to be another cluster's.
	foreign map[uint64]bool
	checked bool
	leads   bool
}

const ownerFormat = "cluster %016x at %d\n"

func (o *owners) key(folder uint64) string { return ownerKey(folder, o.store.shard) }

func ownerKey(folder uint64, shard uint32) string { return shardFolder(folder, shard) + "/owner" }

// renew keeps up the claims, and so checks that the archive is the one that has the store's packs.
func (o *owners) renew(ctx context.Context, now int64) error {
	clear(o.foreign)
	folders := map[uint64]bool{}
	for _, p := range o.store.packs.Load().byID {
		if p.due > o.store.expired.Load() {
			folders[p.cluster] = true
		}
	}
	for folder := range folders {
		if _, err := o.claim(ctx, folder, now, false); err != nil {
			return err
		}
	}
	return nil
}

// prepare must come before a pack is written. It makes the cluster's own folder, and checks once that the archive is fit for use.
func (o *owners) prepare(ctx context.Context, now int64) error {
	if _, err := o.claim(ctx, o.cluster, now, true); err != nil || o.checked {
		return err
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
func (o *owners) claim(ctx context.Context, folder uint64, now int64, create bool) (owns bool, err error) {
	if since, claimed := o.claimed[folder]; claimed && now < since+renewEvery {
		return true, nil
	} else if o.foreign[folder] {
		return false, nil
	}
	owner, since, version, err := readOwner(ctx, o.store.archive.objects, o.key(folder))
	switch {
	case err == nil:
	case !errors.Is(err, objectstore.ErrNotFound):
		return false, err
	case !create:
		return false, fmt.Errorf("%s is missing, so this is not the archive that holds the shard's packs: check --archive, and that it is mounted", o.key(folder))
	}
	// A folder that names nobody belongs to the cluster that it is named after.
	if cmp.Or(owner, folder) != o.cluster {
		o.foreign[folder] = true
		return false, nil
	}
	// A follower gives the leader time, as some stores are slow to settle between two writers.
	if age := now - since; owner != o.cluster || age >= renewEvery && o.leads || age >= 3*renewEvery {
		if err := o.write(ctx, folder, version, now); errors.Is(err, objectstore.ErrConflict) {
			return false, nil // most likely another copy of this shard; the next call reads who it was
		} else if err != nil {
			return false, err
		}
		since = now
	}
	o.claimed[folder] = since
	return true, nil
}

func (o *owners) write(ctx context.Context, folder uint64, version string, now int64) error {
	return writeOwner(ctx, o.store.archive.objects, o.key(folder), version, o.cluster, now)
}

// readOwner returns the owner 0 for an object that is damaged.
func readOwner(ctx context.Context, objects objectstore.Store, key string) (owner uint64, since int64, version string, err error) {
	info, body, err := objects.Get(ctx, key)
	if err != nil {
		return 0, 0, objectstore.Absent, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if _, damage := fmt.Sscanf(string(text), ownerFormat, &owner, &since); damage != nil {
		owner, since = 0, 0
	}
	return owner, since, info.Version, err
}

func writeOwner(ctx context.Context, objects objectstore.Store, key, version string, owner uint64, since int64) error {
	text := fmt.Sprintf(ownerFormat, owner, since)
	return objects.Put(ctx, key, version, objectstore.Content{Size: int64(len(text)), Body: strings.NewReader(text)})
}
