package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/lib/varint"
)

// The archive loses a pack to the retention and to erasures, whatever refers to it. So a snapshot that must last
// has the archived blocks in it. It keeps the records of their packs too, as spare, so that a cluster which
// is restored from it and is handed the folder still erases and deletes those.

// packReadings is how often a pack is tried. A store drops a connection that waits for a slow reader.
const packReadings = 3

// WholeSnapshot is Snapshot with the blocks that the archive holds, at a time of the log. Reading it fails with ErrArchive
// if the archive does not answer. What the archive no longer has stays a reference, of which no part is ever served.
//
// Lost counts that, unless it was erased, or ends by the time that outlived returns. That is how far the retention in the snapshot
// would have had blocks expire by then, so a cluster that is restored from it does not miss them.
func (s *Store) WholeSnapshot(ctx context.Context, now int64, outlived func() int64) (index uint64, stream io.ReadCloser, err error) {
	if err := s.reachArchive(ctx); err != nil {
		return 0, nil, err
	}
	v, err := s.freeze(true)
	if err != nil {
		return 0, nil, fmt.Errorf("snapshot history: %w", err)
	}
	c := &carrier{frozen: v, live: s, now: now, outlived: outlived, partly: map[uint64]map[uint64]bool{}, lost: map[uint64]int{}}
	return v.Index(), streamOf(func(w *frameWriter) error { return errors.Join(c.stream(ctx, w), v.discard()) }), nil
}

// reachArchive fails at once where a stream would fail midway, so that another copy can be asked.
func (s *Store) reachArchive(ctx context.Context) error {
	all := s.packs.Load()
	for _, id := range slices.Backward(all.ids()) {
		if p := all.byID[id]; p.linked == 0 && !p.spare && p.due > s.expired.Load() {
			file, err := s.openPack(id)
			if err != nil {
				return err
			}
			if _, err := s.archive.chunk(ctx, place{ownerKey(p.cluster, s.shard), 0}); err != nil {
				return file.failed(err)
			}
			break
		}
	}
	return nil
}

// carrier writes a whole snapshot.
type carrier struct {
	frozen
	live     *Store
	now      int64
	outlived func() int64
	// partly has the lanes that were copied, of each pack that did not give them all.
	partly map[uint64]map[uint64]bool
	// lost counts, by pack, the extents that are lacking, and not for an erasure or the snapshot's own retention.
	lost map[uint64]int
}

func (c *carrier) stream(ctx context.Context, w *frameWriter) error {
	if c.version() < archiveVersion {
		return c.frozen.stream(w)
	}
	if err := c.streamValues(w, wholeVersion); err != nil {
		return err
	}
	wanted := map[uint64]int{}
	err := c.catalog.eachExtent([]byte{extentPrefix}, func(x extent) error {
		if c.wants(&x) {
			wanted[x.pack]++
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Oldest first, which is the order in which they expire, and in which a restored cluster archives them again.
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		if err := c.copyPack(ctx, w, id, wanted[id]); err != nil {
			return err
		}
	}
	if err := c.streamSegments(w, true); err != nil {
		return err
	}
	if err := c.streamArchiveRecords(w, c.spare); err != nil {
		return err
	}
	if err := w.flushIfAny(); err != nil {
		return err
	}
	var lost uint64
	for _, extents := range c.lost {
		lost += uint64(extents)
	}
	if err := w.item(itemLost, binary.AppendUvarint(nil, lost)); err != nil {
		return err
	}
	return w.finish()
}

func (c *carrier) wants(x *extent) bool {
	_, known := c.packs.Load().byID[x.pack]
	return known && x.state == remote && x.ends.To > c.expired.Load()
}

// copyPack writes the blocks of a pack's extents that are only in the archive, of which there are so many.
func (c *carrier) copyPack(ctx context.Context, w *frameWriter, id uint64, wanted int) error {
	p, copied := c.packs.Load().byID[id], map[uint64]bool{}
	c.partly[id] = copied
	if p.spare {
		if p.lost { // an earlier backup has not found them
			c.lost[id] = wanted
		}
		return nil
	}
	if _, err := c.live.openPack(id); errors.Is(err, ErrArchive) {
		return err
	}
	if err := w.item(itemSegment); err != nil {
		return err
	}
	var unread error
	blank := map[uint64]bool{}
	for try := 0; try < packReadings && len(copied)+len(blank) < wanted; try++ {
		var r packContents
		var unwritten error
		r, unread = c.salvageAside(ctx, p.cluster, id, func(f found) error {
			if !copied[f.lane] {
				unwritten = c.ifWanted(&f, func() error { copied[f.lane] = true; return c.copyExtent(w, &f) })
			}
			return unwritten
		})
		for _, f := range r.extents {
			if f.blank && !copied[f.lane] && unwritten == nil {
				unwritten = c.ifWanted(&f, func() error { blank[f.lane] = true; return nil })
			}
		}
		if unwritten != nil {
			return unwritten
		}
	}
	switch lacking := wanted - len(copied) - len(blank); {
	case len(copied) == wanted:
		delete(c.partly, id)
	case lacking == 0:
	case p.due <= c.live.expired.Load():
		if shortened := p.due > c.outlived(); shortened {
			c.lost[id] = lacking
		}
	case unread != nil:
		return fmt.Errorf("%w: %w", ErrArchive, unread)
	case p.cluster == c.packs.Load().home.cluster && c.now < p.due+c.live.archive.keepLocal.Milliseconds():
		return fmt.Errorf("%w: %s is damaged, and another copy may yet mend it", ErrArchive, c.live.packKey(p.cluster, id))
	default:
		c.lost[id] = lacking
	}
	return nil
}

// ifWanted calls do if an extent is the very one that the catalog has, and is to be copied.
func (c *carrier) ifWanted(f *found, do func() error) error {
	return c.catalog.eachExtent(f.key(), func(x extent) error {
		if !c.wants(&x) || x.offset != f.offset || x.sum != f.sum {
			return nil
		}
		return do()
	})
}

func (c *carrier) copyExtent(w *frameWriter, f *found) error {
	// An extent is remote a moment before its blocks leave the segments.
	own, err := c.copiesOf([]found{*f})
	for i, b := range f.blocks {
		if _, local := own[string(b.key())]; err == nil && !local && b.Ends.To > c.expired.Load() {
			err = w.block(b, f.contents[i])
		}
	}
	return err
}

// spare returns a record of the archive as a store is to have it that has the blocks itself.
func (c *carrier) spare(key, value []byte) ([]byte, error) {
	switch key[0] {
	case packPrefix:
		id, p, err := parsePack(key, value)
		p.linked, p.spare, p.lost = 0, true, c.lost[id] > 0
		return p.value(), err
	case extentPrefix:
		x, err := parseExtent(key, value)
		copied, partly := c.partly[x.pack]
		if lacking := c.wants(&x) && partly && !copied[x.lane]; x.state != erased && !lacking {
			x.state = unused
		}
		return x.value(), err
	}
	return portable(key, value)
}

// salvageAside is salvage, but returns when ctx ends, which a read from a mount that hangs does not.
func (c *carrier) salvageAside(ctx context.Context, cluster, id uint64, keep func(found) error) (packContents, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var r packContents
	var failed error
	sound := make(chan found)
	go func() {
		defer close(sound)
		defer panics.Panic("reading a pack", &failed)
		r, failed = c.live.salvage(ctx, c.catalog, cluster, id, func(f found) error {
			select {
			case sound <- f:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	for {
		select {
		case f, more := <-sound:
			if !more {
				return r, failed
			} else if err := keep(f); err != nil {
				return packContents{}, err
			}
		case <-ctx.Done():
			return packContents{}, ctx.Err()
		}
	}
}

// Lost reads a snapshot, and returns how many parts of rooms it lacks because their packs were damaged, missing, or deleted by a shorter retention.
func Lost(stream io.Reader) (parts uint64, err error) {
	frames := frameReader{in: stream}
	if version, err := frames.version(); err != nil || version != wholeVersion {
		return 0, err
	}
	for {
		frame, err := frames.next()
		if err != nil || len(frame) == 0 {
			return parts, err
		}
		if items := varint.NewReader(frame); items.Uint() == itemLost {
			parts, _ = binary.Uvarint(items.Bytes())
		}
	}
}
