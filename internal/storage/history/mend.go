package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"example.com/freezeframe/internal/storage/objectstore"
)

// A copy that has freed its disk, and a thin backup, know a block only by its place in a pack. So a pack that is found
// damaged is mended where it is, by a copy that still has its blocks. One that has not asks the others to.

// mendPrefix starts the name of that request, which is an empty object. It sorts after all packs, so every round lists it.
const mendPrefix = "mend-"

func (s *Store) mendKey(cluster, id uint64) string {
	return fmt.Sprintf("%s/%s%012d", s.folder(cluster), mendPrefix, id)
}

func (a *Archiver) askToMend(ctx context.Context, id uint64) error {
	err := a.store.archive.objects.Put(ctx, a.store.mendKey(a.cluster, id), objectstore.Absent, objectstore.Content{Body: strings.NewReader(""), NeedsFolder: true})
	if errors.Is(err, objectstore.ErrConflict) {
		return nil
	}
	return err
}

// mendAsAsked leaves the request to the others if this copy has let go of the pack's blocks.
func (a *Archiver) mendAsAsked(ctx context.Context, id uint64, now int64) error {
	s := a.store
	p, known := s.packs.Load().byID[id]
	if known && p.linked == 0 || id > s.packs.Load().last {
		return nil
	}
	return a.step(ctx, func(ctx context.Context) error {
		if known {
			if _, err := a.check(ctx, id, now); err != nil {
				return err
			}
		}
		return s.archive.objects.Delete(ctx, s.mendKey(a.cluster, id))
	})
}

// check reads a pack whose blocks this copy has, mends it if need be, and returns what it then holds.
func (a *Archiver) check(ctx context.Context, id uint64, now int64) (packContents, error) {
	s, p := a.store, a.store.packs.Load().byID[id]
	r, err := s.readPack(ctx, p.cluster, id, nil)
	if err != nil || r.damage == nil && r.isOf(p) {
		return r, err
	}
	a.status.Damaged++
	key := s.packKey(p.cluster, id)
	if stranger, err := s.isStranger(id, &r); err != nil || stranger {
		r.damage, r.complete = fmt.Errorf("%s is another pack than this copy knows by that name", key), false
		return r, err
	}
	s.catalog.opt.Logger.Error("a pack of the archive is damaged, and is written again from this copy's blocks", "error", r.damage)
	if owns, err := a.owners.claim(ctx, p.cluster, now); !owns {
		return r, err
	}
	patches, err := s.mending(id)
	if err == nil && len(patches) > 0 {
		err = s.patchPack(ctx, objectstore.Info{Key: key, Size: r.size, Version: r.version}, p.size, patches)
	}
	if err != nil && !errors.Is(err, objectstore.ErrConflict) { // or another copy has mended it
		return r, err
	}
	return s.readPack(ctx, p.cluster, id, nil)
}

// mending returns the parts of a pack that this copy can write from its own blocks, in order.
func (s *Store) mending(id uint64) (patches []patch, err error) {
	err = s.catalog.eachExtent([]byte{extentPrefix}, func(x extent) error {
		if x.pack != id || x.state != mirrored {
			return nil
		}
		var blocks []stored
		err := s.catalog.eachBlockOf(x.lane, func(b stored) error {
			if b.pack == id {
				blocks = append(blocks, b)
			}
			return nil
		})
		// Some may have expired.
		sortByCommit(blocks)
		if len(blocks) > 0 && crc32.Checksum(appendIndex(nil, blocks), castagnoli) == x.sum {
			patches = append(patches, patch{x.offset - sectionHead, sectionHead + x.indexBytes + x.blockBytes, func(out io.Writer) error {
				return s.writeExtents(bufio.NewWriter(out), blocks)
			}})
		}
		return err
	})
	if err != nil || len(patches) == 0 {
		return nil, err
	}
	head := packHead(s.packs.Load().byID[id].lastCommit)
	return slices.Insert(patches, 0, patch{0, int64(len(head)), func(out io.Writer) error {
		_, err := out.Write(head)
		return err
	}}), nil
}
