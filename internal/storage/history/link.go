package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/freezeframe/internal/storage/objectstore"
)

// errAhead means that a pack holds a commit that this copy has not made yet.
var errAhead = errors.New("the pack is ahead of this copy")

// packContents is what a pack was found to hold.
type packContents struct {
	extents    []found
	size       int64
	version    string
	lastCommit uint64
	// damage is what is wrong with the pack, if anything. Unless complete, that has hidden some extents.
	damage   error
	complete bool
}

// isOf reports whether a reading is complete, and has the size and the head of a pack.
func (r *packContents) isOf(p pack) bool {
	return r.complete && r.size == p.size && (r.lastCommit == p.lastCommit || p.lastCommit == 0)
}

// readPack reads all of a pack, with keep as in packReader.extents. It fails only if the archive does not answer, or with errAhead.
// A pack that the catalog has is never ahead, though it may be of commits that a vouch has given up.
func (s *Store) readPack(ctx context.Context, cluster, id uint64, keep func(found) error) (packContents, error) {
	return s.readPackUpTo(ctx, cluster, id, s.packs.Load().byID[id].lastCommit, keep)
}

// readPackUpTo does not take a pack for ahead whose latest commit is one that the caller allows.
func (s *Store) readPackUpTo(ctx context.Context, cluster, id, allowed uint64, keep func(found) error) (r packContents, err error) {
	key := s.packKey(cluster, id)
	info, body, err := s.archive.objects.Get(ctx, key)
	if err == nil {
		defer body.Close()
		in := newPackReader(body, id, info.Size)
		r.lastCommit, err = in.head()
		if err == nil && r.lastCommit > s.Index() && r.lastCommit != allowed {
			return r, errAhead
		} else if err == nil {
			r.extents, err = in.extents(keep)
		}
	}
	r.size, r.version, r.complete = info.Size, info.Version, err == nil
	if r.complete && slices.ContainsFunc(r.extents, func(f found) bool { return !f.sound && !f.blank }) {
		err = errPack
	}
	if errors.Is(err, errPack) {
		r.damage, err = fmt.Errorf("%s: %w", key, err), nil
	} else if errors.Is(err, objectstore.ErrNotFound) {
		r.damage, err = fmt.Errorf("%s: %w", key, err), s.confirmLost(ctx, cluster, id)
	}
	return r, err
}

// salvage is readPack for a caller who wants all the blocks that can be had. Past a damaged head or index,
// it goes on at the offsets that a catalog has for the extents that are read from the archive.
func (s *Store) salvage(ctx context.Context, c *catalog, cluster, id uint64, keep func(found) error) (packContents, error) {
	r, err := s.readPack(ctx, cluster, id, keep)
	if err != nil || r.complete || r.size == 0 {
		return r, err
	}
	var behind []extent
	err = c.eachExtent([]byte{extentPrefix}, func(x extent) error {
		if n := len(r.extents); x.pack == id && x.state == remote && (n == 0 || x.offset > r.extents[n-1].offset) {
			behind = append(behind, x)
		}
		return nil
	})
	if err != nil || len(behind) == 0 {
		return r, err
	}
	slices.SortFunc(behind, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	info, body, err := s.archive.objects.Get(ctx, s.packKey(cluster, id))
	if err != nil {
		return r, err
	}
	defer body.Close()
	more, err := newPackReader(body, id, info.Size).extentsAt(behind, keep)
	r.extents = append(r.extents, more...)
	return r, err
}

// link records a new pack, and marks the blocks of this copy that it has been found to hold.
func (s *Store) link(cluster, id uint64, r *packContents, now int64) error {
	return s.change(func() error {
		dropped, err := s.catalog.droppedLanes()
		if err != nil {
			return err
		}
		e, p := edit{string(lastPackKey): lastPackValue(id, archiveHome{cluster: cluster})}, pack{cluster: cluster, size: r.size, lastCommit: r.lastCommit, due: s.expired.Load(), linked: now}
		if !r.complete {
			p.due = now + strayTime // another copy may have read more of it
		}
		own, err := s.copiesOf(r.extents)
		if err != nil {
			return err
		}
		for _, f := range r.extents {
			p.due = max(p.due, f.ends.To)
			copies, same := s.match(&f, own, 0)
			gone, err := s.wasDropped(&f, dropped[f.lane])
			switch {
			case err != nil:
				return err
			case f.blank:
				continue
			case f.givenUp:
				f.state = erased
				e[string(numberKey(droppedPrefix, f.lane))] = dropped[f.lane].awaitingErasure(&f.extent).value()
			case gone:
				f.state = dropped[f.lane].stateOf(&f.extent)
			case f.sound && same:
				f.state = mirrored
				for _, b := range copies {
					b.pack = id
					e[string(b.key())] = b.value()
				}
			}
			e[string(f.key())] = f.value()
		}
		e[string(numberKey(packPrefix, id))] = p.value()
		if err := s.apply(e, s.Index(), nil); err != nil {
			return err
		}
		s.moveMark()
		return nil
	})
}

// wasDropped reports whether an extent went with the drop of its lane, which is zero if there was none.
//
// A lane may go on after a drop, and this copy then has its later blocks. If it has none, a later extent is of commits
// that a vouch has given up, whose indexes say nothing of what came first.
func (s *Store) wasDropped(f *found, d droppedLane) (bool, error) {
	if d.index == 0 || d.index > f.blocks[0].Index {
		return d.index != 0, nil
	}
	var local bool
	remote, err := s.walkLane(f.lane, func(it *pebble.Iterator) error {
		local = it.First()
		return it.Error()
	})
	return !local && len(remote) == 0, err
}

// copiesOf looks up the blocks of some extents among those in segments.
func (s *Store) copiesOf(extents []found) (map[string]stored, error) {
	var keys [][]byte
	for _, f := range extents {
		for _, b := range f.blocks {
			keys = append(keys, b.key())
		}
	}
	copies := make(map[string]stored, len(keys))
	return copies, s.catalog.lookUp(keys, func(b stored) { copies[string(b.key())] = b })
}

// match returns this copy's blocks of an extent that are marked with a pack, and whether those are all that have not expired.
//
// A block holds what its lane took in since the copy's commit before. So of two copies' blocks of one commit,
// one holds all that the other does, and if they have as many reports they have the same.
func (s *Store) match(f *found, own map[string]stored, pack uint64) (copies []stored, all bool) {
	all = true
	for _, b := range f.blocks {
		if mine, has := own[string(b.key())]; has && mine.pack == pack && mine.same(&b) {
			copies = append(copies, mine)
		} else if b.Ends.To > s.expired.Load() {
			all = false
		}
	}
	return copies, all
}

// release takes a pack's blocks off this copy's disk, as far as a fresh reading has found them whole.
// The others lose their mark, and so go into a later pack.
func (s *Store) release(id uint64, r *packContents) error {
	// A reader who misses a block in the segments must by then find it in the archive, so these are two edits.
	var leaving []found
	err := s.change(func() (err error) {
		leaving, err = s.turnRemote(id, r)
		return err
	})
	if err != nil {
		return err
	}
	changed := map[uint64]segment{}
	err = s.change(func() error {
		own, err := s.copiesOf(leaving)
		if err != nil {
			return err
		}
		clear(changed)
		e, p := edit{}, s.packs.Load().byID[id]
		for _, b := range own {
			if b.pack == id {
				s.forget(&b, e, changed)
			}
		}
		p.linked = 0
		e[string(numberKey(packPrefix, id))] = p.value()
		return s.apply(e, s.Index(), changed)
	})
	for _, segment := range slices.Sorted(maps.Keys(changed)) {
		if err == nil {
			err = s.change(func() error { return s.freeIfSparse(segment) })
		}
	}
	return err
}

// turnRemote has the sound extents of a pack read from the archive from now on, and returns them.
func (s *Store) turnRemote(id uint64, r *packContents) (leaving []found, err error) {
	e, changed, sound := edit{}, map[uint64]segment{}, map[uint64]*found{}
	visit := func(x extent) error {
		if x.pack != id || x.state != mirrored && x.state != remote {
			return nil
		}
		if f := sound[x.lane]; f != nil && f.offset == x.offset && f.sum == x.sum {
			x.state, leaving = remote, append(leaving, *f)
		} else if x.state == mirrored {
			x.state = unused
			if err := s.unmark(&x, e, changed); err != nil {
				return err
			}
		}
		e[string(x.key())] = x.value()
		return nil
	}
	for i := range r.extents {
		if f := &r.extents[i]; f.sound {
			sound[f.lane] = f
		}
	}
	if r.isOf(s.packs.Load().byID[id]) {
		for i := 0; err == nil && i < len(r.extents); i++ {
			err = s.catalog.eachExtent(r.extents[i].key(), visit)
		}
	} else {
		// The pack no longer says which lanes it had.
		err = s.catalog.eachExtent([]byte{extentPrefix}, visit)
	}
	if err != nil {
		return nil, err
	}
	return leaving, s.apply(e, s.Index(), changed)
}

// unmark puts an extent's blocks back among those that the archive lacks.
func (s *Store) unmark(x *extent, e edit, changed map[uint64]segment) error {
	return s.catalog.eachBlockOf(x.lane, func(b stored) error {
		if b.pack == x.pack {
			seg := s.segmentIn(changed, b.segment)
			b.pack, seg.archived = 0, min(seg.archived, b.offset)
			e[string(b.key())], changed[b.segment] = b.value(), seg
		}
		return nil
	})
}

// freeIfSparse frees a segment of which less than a quarter is still in use.
func (s *Store) freeIfSparse(id uint64) error {
	blocks, err := s.places(id)
	var used int64
	for _, b := range blocks {
		used += int64(pagedBytes(b.contentBytes()))
	}
	if err != nil || 4*used >= s.segments[id].size {
		return err
	}
	return s.rewrite(id)
}

// same reports whether two records are of one block, wherever each lies.
func (b *stored) same(other *stored) bool {
	return bytes.Equal(b.key(), other.key()) && b.Ends == other.Ends && b.Reports == other.Reports &&
		b.rowBytes == other.rowBytes && b.summaryBytes == other.summaryBytes
}
