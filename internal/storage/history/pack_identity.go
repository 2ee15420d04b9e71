package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/freezeframe/internal/storage/objectstore"
)

// A pack's number does not prove which pack it is. A copy may have learnt it from another archive, and the one that
// is there now may be the only copy of other lanes. So nothing is overwritten or deleted by what the catalog says alone.

var errStranger = errors.New("is another pack than this copy knows by that name, and is left alone; the node has used another archive, so empty its data directory to have it rebuilt")

// isStranger reports whether a reading is of another pack than the catalog's. Only what passed a checksum counts, so damage never makes it so.
func (s *Store) isStranger(id uint64, r *packContents) (stranger bool, err error) {
	p := s.packs.Load().byID[id]
	if r.lastCommit != 0 && p.lastCommit != 0 && r.lastCommit != p.lastCommit {
		return true, nil
	}
	err = s.catalog.eachExtent([]byte{extentPrefix}, func(x extent) error {
		if x.pack != id {
			return nil
		}
		// Extents follow each other, so this is the first that reaches into x.
		at, _ := slices.BinarySearchFunc(r.extents, x.offset, func(f found, offset int64) int {
			if f.offset+f.indexBytes+f.blockBytes <= offset {
				return -1
			}
			return 1
		})
		stranger = stranger || at < len(r.extents) && (r.extents[at].offset != x.offset || r.extents[at].sum != x.sum)
		return nil
	})
	return stranger, err
}

// recognise reads a pack about which there is doubt, and fails with errStranger if it is not the catalog's.
func (s *Store) recognise(ctx context.Context, id uint64) error {
	p := s.packs.Load().byID[id]
	r, err := s.readPack(ctx, p.cluster, id, nil)
	if err != nil && (!errors.Is(err, errAhead) || p.lastCommit == 0) {
		return err
	}
	stranger, err := s.isStranger(id, &r)
	if stranger {
		return fmt.Errorf("%s %w", s.packKey(p.cluster, id), errStranger)
	}
	return err
}

// looksKnown reports whether a pack has the size and the head that the catalog says.
func (s *Store) looksKnown(ctx context.Context, info objectstore.Info, p pack) (bool, error) {
	head := packHead(p.lastCommit)
	start, err := s.archive.objects.GetRange(ctx, info.Key, 0, int64(len(head)))
	return info.Size == p.size && bytes.Equal(start, head), err
}
