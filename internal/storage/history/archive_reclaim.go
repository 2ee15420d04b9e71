package history

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// deleteAfter, in ms, lets the shard's other copies hide a pack's blocks before it goes.
const deleteAfter = 15_000

// expire deletes the packs whose blocks have all expired.
func (a *Archiver) expire(ctx context.Context, now int64) error {
	s, all := a.store, a.store.packs.Load()
	gone, left := edit{}, map[uint64]int{}
	for _, p := range all.byID {
		left[p.cluster]++
	}
	var err error
	for _, id := range all.ids() {
		p := all.byID[id]
		if err != nil || p.due+deleteAfter > s.expired.Load() {
			continue
		}
		err = a.step(ctx, func(ctx context.Context) error {
			key := s.packKey(p.cluster, id)
			info, err := s.archive.objects.Stat(ctx, key)
			// One of another size is not the pack that this copy knows, and may be in use.
			if err == nil && info.Size == p.size {
				// If another cluster owns it, it is that one's to delete. The record stays in case the folder is handed over.
				if owns, err := a.owners.claim(ctx, p.cluster, now, false); !owns {
					return err
				}
				if p.cluster != a.cluster && left[p.cluster] == 1 {
					err = s.deleteAfterBackup(ctx, p.cluster, key)
				}
				if err == nil {
					err = s.archive.objects.Delete(ctx, key)
				}
			}
			if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				return err
			}
			gone[string(numberKey(packPrefix, id))] = nil
			left[p.cluster]--
			return nil
		})
	}
	if len(gone) == 0 {
		return err
	}
	a.forgotten += len(gone)
	return errors.Join(err, s.change(func() error { return s.apply(gone, s.Index(), nil) }), a.sweepExtents())
}

// deleteAfterBackup deletes what follows the last pack of an inherited folder. The old cluster wrote it after the backup, so no catalog has it.
func (s *Store) deleteAfterBackup(ctx context.Context, folder uint64, last string) error {
	listed, err := s.archive.objects.List(ctx, s.folder(folder), last)
	for _, object := range listed {
		if err == nil && strings.HasSuffix(object.Key, packSuffix) {
			err = s.archive.objects.Delete(ctx, object.Key)
		}
	}
	return err
}

// sweepShare bounds the extents of forgotten packs to about one in so many. Finding them reads them all.
const sweepShare = 32

func (a *Archiver) sweepExtents() error {
	s, all := a.store, a.store.packs.Load()
	if a.forgotten*sweepShare < len(all.byID) {
		return nil
	}
	a.forgotten = 0
	e := edit{}
	err := s.catalog.eachExtent([]byte{extentPrefix}, func(x extent) error {
		if _, known := all.byID[x.pack]; !known {
			e[string(x.key())] = nil
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.change(func() error { return s.apply(e, s.Index(), nil) })
}

// erase overwrites the extents of dropped lanes with zeros.
func (a *Archiver) erase(ctx context.Context, now int64, leads bool) error {
	s, all := a.store, a.store.packs.Load()
	byPack, err := s.unerased()
	waited := a.status.Unerased > 0
	a.status.Unerased = 0
	for _, extents := range byPack {
		a.status.Unerased += len(extents)
	}
	if !leads && !waited {
		return err // the leader has a round in which to do it
	}
	for _, id := range slices.Sorted(maps.Keys(byPack)) {
		failed := a.step(ctx, func(ctx context.Context) error {
			p, extents := all.byID[id], byPack[id]
			if owns, err := a.owners.claim(ctx, p.cluster, now, false); !owns {
				return err
			}
			if err := s.blank(ctx, s.packKey(p.cluster, id), p.size, extents); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				return err
			}
			e := edit{}
			for _, x := range extents {
				e[string(x.key())] = nil
			}
			a.status.Unerased -= len(extents)
			return s.change(func() error { return s.apply(e, s.Index(), nil) })
		})
		if !errors.Is(failed, objectstore.ErrConflict) { // another copy is doing the same
			err = cmp.Or(err, failed)
		}
	}
	return err
}

// unerased returns the extents that wait to be overwritten, by pack and in order of offset.
func (s *Store) unerased() (byPack map[uint64][]extent, err error) {
	dropped, err := s.catalog.droppedLanes()
	byPack, all := map[uint64][]extent{}, s.packs.Load()
	for _, lane := range slices.Sorted(maps.Keys(dropped)) {
		err = errors.Join(err, s.catalog.eachExtent(numberKey(extentPrefix, lane), func(x extent) error {
			if _, known := all.byID[x.pack]; known && x.state == erased {
				byPack[x.pack] = append(byPack[x.pack], x)
			}
			return nil
		}))
	}
	return byPack, err
}

// blank writes a pack again without the blocks of some extents, unless another copy has.
func (s *Store) blank(ctx context.Context, key string, size int64, extents []extent) error {
	// One that is larger is not the pack that this copy knows. The copies that know it erase it.
	if info, err := s.archive.objects.Stat(ctx, key); err != nil || info.Size > size {
		return err
	}
	done := true
	for _, x := range extents {
		// An extent is overwritten whole or not at all, so its start tells.
		start, err := s.archive.objects.GetRange(ctx, key, x.offset, x.indexBytes+min(x.blockBytes, pageBytes))
		if err != nil {
			return err
		}
		done = done && isBlank(start[min(x.indexBytes, int64(len(start))):])
	}
	if done {
		return nil
	}
	patches := make([]patch, len(extents))
	for i, x := range extents {
		patches[i] = patch{x.offset + x.indexBytes, x.blockBytes, func(out io.Writer) error { return writeZeros(out, x.blockBytes) }}
	}
	return s.patchPack(ctx, key, size, patches)
}
