package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// An orphan is a pack that a cluster wrote after the backup from which its heir was restored. No catalog has it, so it is never
// read, and no erasure finds a room in it. Orphans are therefore deleted as soon as their folder is handed over.

// inheritedFolders includes the predecessor's even if the backup had no pack of this shard.
func (s *Store) inheritedFolders(own uint64) map[uint64]bool {
	folders := map[uint64]bool{s.archive.Predecessor: true}
	for _, p := range s.packs.Load().byID {
		folders[p.cluster] = true
	}
	delete(folders, own)
	delete(folders, 0)
	return folders
}

// inheritances is where a cluster finds the folders that were handed to it, also those of which its backup knew nothing.
func inheritances(heir uint64) string { return fmt.Sprintf("%016x/inherited", heir) }

func noteInheritance(ctx context.Context, objects objectstore.Store, folder, heir uint64) error {
	if folder == heir {
		return nil
	}
	if err := putNote(ctx, objects, inheritances(heir), folder, heir); err != nil {
		return fmt.Errorf("%w; run this again to finish", err)
	}
	return nil
}

// findInheritances only says where to look. A folder's owner still decides whether anything in it is deleted.
func (a *Archiver) findInheritances(ctx context.Context) error {
	folders, err := listNotes(ctx, a.store.archive.objects, inheritances(a.cluster))
	for _, folder := range folders {
		if _, known := a.unswept[folder]; known || folder == a.cluster {
			continue
		}
		related, unlisted := a.store.archive.isOfLine(ctx, folder)
		if related {
			a.unswept[folder] = true
		}
		err = errors.Join(err, unlisted)
	}
	return err
}

func (a *Archiver) deleteOrphans(ctx context.Context, now int64) (err error) {
	a.status.Orphans = 0
	if a.owners.leads {
		err = errors.Join(a.step(ctx, a.noteOrigin), a.step(ctx, a.findInheritances))
	}
	for folder, unswept := range a.unswept {
		if unswept {
			err = errors.Join(err, a.step(ctx, func(ctx context.Context) error { return a.deleteOrphansIn(ctx, folder, now) }))
		}
	}
	return err
}

func (a *Archiver) deleteOrphansIn(ctx context.Context, folder uint64, now int64) error {
	owns, err := a.owners.claim(ctx, folder, now)
	if errors.Is(err, errNoOwner) {
		return nil // That cluster used no archive, or another one.
	} else if err != nil {
		return err
	}
	orphans, err := a.store.orphansIn(ctx, folder)
	if !owns {
		a.status.Orphans += len(orphans)
		return err
	}
	if err == nil && len(orphans) == 0 {
		orphans, err = a.packsOfLostShards(ctx, folder)
	}
	a.unswept[folder] = err != nil || len(orphans) > 0
	for _, orphan := range orphans {
		err = errors.Join(err, a.store.archive.objects.Delete(ctx, orphan.Key))
	}
	return err
}

// orphansIn lists the packs that follow the last one which the catalog has in a folder.
func (s *Store) orphansIn(ctx context.Context, folder uint64) ([]objectstore.Info, error) {
	var last uint64
	for id, p := range s.packs.Load().byID {
		if p.cluster == folder {
			last = max(last, id)
		}
	}
	listed, err := s.listFolder(ctx, folder, s.packKey(folder, last))
	return onlyPacks(listed), err
}

// packsOfLostShards lists a folder's packs of the shards that were added after the backup. The heir has no such shard, so its first does this.
func (a *Archiver) packsOfLostShards(ctx context.Context, folder uint64) (packs []objectstore.Info, _ error) {
	archive := a.store.archive
	if a.store.shard != 0 || archive.Shards == 0 {
		return nil, nil
	}
	for shard := archive.Shards; ; shard++ {
		owner, _, _, err := readOwner(ctx, archive.objects, ownerKey(folder, shard))
		if errors.Is(err, objectstore.ErrNotFound) {
			return packs, nil
		} else if err != nil {
			return packs, err
		} else if owner != a.cluster {
			return packs, fmt.Errorf("%s has not been handed over with the rest; run hand-over again", shardFolder(folder, shard))
		}
		listed, err := archive.objects.List(ctx, shardFolder(folder, shard), "")
		if err != nil {
			return packs, err
		}
		packs = append(packs, onlyPacks(listed)...)
	}
}

func onlyPacks(listed []objectstore.Info) []objectstore.Info {
	return slices.DeleteFunc(listed, func(object objectstore.Info) bool { return !strings.HasSuffix(object.Key, packSuffix) })
}
