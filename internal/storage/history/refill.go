package history

import (
	"context"
	"slices"
)

// refill brings the newest pack that this copy should have on its disk, and has not, back from the archive.
// A copy that was rebuilt or restored starts without any. One pack a round leaves the disk to the log.
func (a *Archiver) refill(ctx context.Context, now int64) error {
	s, all := a.store, a.store.packs.Load()
	for _, id := range slices.Backward(all.ids()) {
		p := all.byID[id]
		if leaves := p.due + s.archive.keepLocal.Milliseconds(); p.linked != 0 || leaves <= now+s.archive.period().Milliseconds() || p.due <= s.expired.Load() {
			continue
		}
		var gathered []found
		var size int64
		keep := func(f found) (err error) {
			if gathered, size = append(gathered, f), size+f.blockBytes; size >= fetchBytes {
				gathered, size, err = nil, 0, s.mirror(gathered, edit{})
			}
			return err
		}
		return a.step(ctx, func(ctx context.Context) error {
			if _, err := s.readPack(ctx, p.cluster, id, keep); err != nil {
				return err
			}
			p.linked = p.due // which is about when its last block was sealed
			return s.mirror(gathered, edit{string(numberKey(packPrefix, id)): p.value()})
		})
	}
	return nil
}

// mirror writes the blocks of those extents that are read from the archive to a new segment, along with an edit.
func (s *Store) mirror(extents []found, e edit) error {
	return s.change(func() (err error) {
		var blocks batch
		for _, f := range extents {
			err = s.catalog.eachExtent(f.key(), func(x extent) error {
				if x.state != remote || x.offset != f.offset || x.sum != f.sum {
					return nil
				}
				for i, b := range f.blocks {
					blocks.add(b, f.contents[i])
				}
				x.state = mirrored
				e[string(x.key())] = x.value()
				return nil
			})
			if err != nil {
				return err
			}
		}
		changed := map[uint64]segment{}
		if len(blocks.blocks) > 0 {
			if changed[s.nextSegment], err = s.write(s.nextSegment, &blocks, e); err != nil {
				return err
			}
		}
		return s.apply(e, s.Index(), changed)
	})
}
