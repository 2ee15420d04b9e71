package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// Both in ms.
const (
	renewEvery = 10 * 60_000
	// takeOverAfter is how long a folder's owner must have been silent before another cluster takes its place.
	takeOverAfter = 60 * 60_000
)

// owners decides which cluster may delete and overwrite the packs of a folder. A cluster that was restored reads the packs of
// the one that was backed up, and that one may still be running. So each folder has an object that names its owner, and a time.
type owners struct {
	store   *Store
	cluster uint64
	// claimed is when this cluster last claimed each folder, by the cluster that the folder is named after.
	claimed map[uint64]int64
	checked bool
	leads   bool
}

const ownerFormat = "cluster %016x at %d\n"

func (o *owners) key(folder uint64) string { return o.store.folder(folder) + "/owner" }

// renew keeps up the claims, and so checks that the archive is the one that has the store's packs.
func (o *owners) renew(ctx context.Context, now int64) error {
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

// claim reports whether this cluster owns a folder, which it takes over if its owner is gone.
func (o *owners) claim(ctx context.Context, folder uint64, now int64, create bool) (owns bool, err error) {
	if since, claimed := o.claimed[folder]; claimed && now < since+renewEvery {
		return true, nil
	}
	info, body, err := o.store.archive.objects.Get(ctx, o.key(folder))
	var owner uint64
	var since int64
	switch {
	case err == nil:
		text, err := io.ReadAll(body)
		if _ = body.Close(); err != nil {
			return false, err
		}
		_, _ = fmt.Sscanf(string(text), ownerFormat, &owner, &since) // a damaged one names nobody
	case !errors.Is(err, objectstore.ErrNotFound):
		return false, err
	case !create:
		return false, fmt.Errorf("%s is missing, so this is not the archive that holds the shard's packs: check --archive, and that it is mounted", o.key(folder))
	}
	if owner != 0 && owner != o.cluster && now < since+takeOverAfter {
		return false, nil
	}
	// A follower gives the leader time, as some stores are slow to settle between two writers.
	if age := now - since; owner != o.cluster || age >= renewEvery && o.leads || age >= 3*renewEvery {
		if err := o.write(ctx, folder, info.Version, now); errors.Is(err, objectstore.ErrConflict) {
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
	text := fmt.Sprintf(ownerFormat, o.cluster, now)
	return o.store.archive.objects.Put(ctx, o.key(folder), version, objectstore.Content{Size: int64(len(text)), Body: strings.NewReader(text)})
}
