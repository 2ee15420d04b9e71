package history

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// deleteAfter, in ms, lets the shard's other copies hide a pack's blocks before it goes.
const deleteAfter = 15_000

// expire deletes the packs whose blocks have all expired.
func (a *Archiver) expire(ctx context.Context, now int64) error {
	s, all := a.store, a.store.packs.Load()
	gone, due, left := edit{}, map[uint64][]uint64{}, map[uint64]int{}
	for _, id := range all.ids() {
		p := all.byID[id]
		left[p.cluster]++
		if p.due+deleteAfter <= s.expired.Load() {
			due[p.cluster] = append(due[p.cluster], id)
		}
	}
	var err error
	for folder, ids := range due {
		err = errors.Join(err, a.step(ctx, func(ctx context.Context) error {
			done, err := a.expireIn(ctx, folder, ids, len(ids) == left[folder], now)
			for _, id := range done {
				gone[string(numberKey(packPrefix, id))] = nil
			}
			return err
		}))
	}
	if len(gone) == 0 {
		return err
	}
	a.forgotten += len(gone)
	return errors.Join(err, s.change(func() error { return s.apply(gone, s.Index(), nil) }), a.sweepExtents())
}

// expireIn deletes some packs of a folder, and returns those that need no more be remembered. With all, the catalog has no others there.
func (a *Archiver) expireIn(ctx context.Context, folder uint64, ids []uint64, all bool, now int64) (done []uint64, failed error) {
	s := a.store
	owns, err := a.owners.claim(ctx, folder, now)
	if (all || s.packs.Load().byID[ids[0]].spare) && a.owners.removed(ctx, folder, now, err) {
		return ids, nil
	}
	if err != nil {
		return nil, err
	}
	// If another cluster owns them, they are that one's to delete. The records stay in case the folder is handed over.
	for i := 0; owns && failed == nil && i < len(ids); i++ {
		failed = s.deletePack(ctx, ids[i])
		if errors.Is(failed, errStranger) {
			a.strangers[ids[i]], failed = true, nil // the copies that know it delete it
		}
	}
	// Deleting from an empty mount point succeeds too.
	listed, err := s.listFolder(ctx, folder, s.packKey(folder, ids[0]-1))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return !a.strangers[id] && lists(listed, s.packKey(folder, id)) }), failed
}

func (s *Store) deletePack(ctx context.Context, id uint64) error {
	p := s.packs.Load().byID[id]
	info, err := s.archive.objects.Stat(ctx, s.packKey(p.cluster, id))
	var known bool
	if err == nil {
		known, err = s.looksKnown(ctx, info, p)
	}
	if err == nil && !known {
		err = s.recognise(ctx, id)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return s.archive.objects.Delete(ctx, info.Key)
}

// expireForgotten deletes the packs that have expired once, and are back: a copy of the archive from before then has them.
func (a *Archiver) expireForgotten(ctx context.Context, folder uint64, listed []objectstore.Info, now int64) error {
	s, all := a.store, a.store.packs.Load()
	for _, object := range listed {
		id, isPack := numberOf(strings.TrimSuffix(path.Base(object.Key), packSuffix), "")
		if _, known := all.byID[id]; known || a.strangers[id] || !isPack || id > all.last {
			continue
		}
		// Its number does not prove which pack it is, so it must show for itself that it has expired.
		r, err := s.readPack(ctx, folder, id, nil)
		live := func(f found) bool { return f.ends.To+deleteAfter > s.expired.Load() }
		if err == nil && !r.complete {
			a.undated[object.Key] = cmp.Or(a.undated[object.Key], now)
		}
		// Whatever the damage hides was saved before the pack was found, and so has expired once that time has.
		mayHideLive := !r.complete && a.undated[object.Key]+deleteAfter > s.expired.Load()
		if errors.Is(err, errAhead) || err == nil && (mayHideLive || slices.ContainsFunc(r.extents, live)) {
			continue
		} else if err != nil {
			return err
		}
		if owns, err := a.owners.claim(ctx, folder, now); !owns {
			return err
		}
		if err := s.archive.objects.Delete(ctx, object.Key); err != nil {
			return err
		}
	}
	return nil
}

// expireInherited is expireForgotten for an earlier cluster's folder, once that has been handed over.
func (a *Archiver) expireInherited(ctx context.Context, folder uint64, now int64) error {
	owns, err := a.owners.claim(ctx, folder, now)
	if errors.Is(err, errNoOwner) {
		return nil
	} else if !owns {
		return err
	}
	listed, err := a.store.listFolder(ctx, folder, "")
	if err != nil {
		return err
	}
	return a.expireForgotten(ctx, folder, listed, now)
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
	waited := a.status.Unerased > 0
	byPack, err := a.unerased()
	maps.DeleteFunc(a.absent, func(id uint64, _ bool) bool { return byPack[id] == nil })
	if !leads && !waited && len(a.absent) == 0 {
		return err // the leader has a round in which to do it
	}
	for _, id := range slices.Sorted(maps.Keys(byPack)) {
		failed := a.step(ctx, func(ctx context.Context) error {
			p, extents := all.byID[id], byPack[id]
			owns, err := a.owners.claim(ctx, p.cluster, now)
			if owns {
				err = s.blank(ctx, id, extents)
				if errors.Is(err, objectstore.ErrNotFound) {
					err = s.confirmLost(ctx, p.cluster, id)
					if err == nil {
						a.noteAbsent(id, true, len(extents))
						return nil
					}
				}
			}
			a.noteAbsent(id, false, len(extents))
			if done := owns && err == nil || p.spare && a.owners.removed(ctx, p.cluster, now, err); !done {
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

// noteAbsent takes a pack's erased extents out of the count, or puts them back.
func (a *Archiver) noteAbsent(id uint64, absent bool, extents int) {
	switch {
	case absent && !a.absent[id]:
		a.absent[id] = true
		a.status.Unerased -= extents
	case !absent && a.absent[id]:
		delete(a.absent, id)
		a.status.Unerased += extents
	}
}

// unerased counts the extents that wait to be overwritten, and returns them by pack and in order of offset.
func (a *Archiver) unerased() (byPack map[uint64][]extent, err error) {
	s := a.store
	a.status.Unerased = 0
	dropped, err := s.catalog.droppedLanes()
	byPack, all := map[uint64][]extent{}, s.packs.Load()
	for _, lane := range slices.Sorted(maps.Keys(dropped)) {
		err = errors.Join(err, s.catalog.eachExtent(numberKey(extentPrefix, lane), func(x extent) error {
			if _, known := all.byID[x.pack]; known && x.state == erased {
				byPack[x.pack] = append(byPack[x.pack], x)
				if !a.absent[x.pack] {
					a.status.Unerased++
				}
			}
			return nil
		}))
	}
	return byPack, err
}

// blank writes a pack again without the blocks of some extents, unless another copy has.
func (s *Store) blank(ctx context.Context, id uint64, extents []extent) error {
	p := s.packs.Load().byID[id]
	info, err := s.archive.objects.Stat(ctx, s.packKey(p.cluster, id))
	if err != nil {
		return err
	}
	done, known := true, info.Size == p.size
	for _, x := range extents {
		// An extent is overwritten whole or not at all, so its start tells.
		start, err := s.archive.objects.GetRange(ctx, info.Key, x.offset, x.indexBytes+min(x.blockBytes, pageBytes))
		if err != nil {
			return err
		}
		index := start[:min(x.indexBytes, int64(len(start)))]
		done, known = done && isBlank(start[len(index):]), known && crc32.Checksum(index, castagnoli) == x.sum
	}
	if !known {
		err = s.recognise(ctx, id)
	}
	if done || err != nil {
		return err
	}
	patches := make([]patch, len(extents))
	for i, x := range extents {
		patches[i] = patch{x.offset + x.indexBytes, x.blockBytes, func(out io.Writer) error { return writeZeros(out, x.blockBytes) }}
	}
	return s.patchPack(ctx, info, p.size, patches)
}
