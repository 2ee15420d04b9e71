package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment is the unit of freeing and of rewriting, so it holds a bounded size and stretch of time.
const (
	segmentBytes   = 64 << 20
	segmentAppends = 16
)

// segment is what the catalog knows of one file of blocks.
type segment struct {
	size int64
	// due is a time of expiry before which the segment need not be looked at.
	due int64
	// dropped counts the blocks that were erased but are still in the file.
	dropped uint64
}

// batch is blocks on their way into a segment. Their offsets count from its start.
type batch struct {
	blocks []stored
	paged  []byte
}

func (b *batch) add(block stored, content []byte) {
	block.offset = int64(len(b.paged))
	if need := pagedBytes(len(content)); cap(b.paged)-len(b.paged) < need {
		b.paged = slices.Grow(b.paged, max(need, len(b.paged))) // append would add only a quarter, and so copy five times
	}
	b.blocks, b.paged = append(b.blocks, block), block.appendPages(b.paged, content)
}

// write appends the batch to a segment, durably, and adds the records that name it to e.
// A retry overwrites what a failed write left, since the segment's size has not moved.
func (s *Store) write(id uint64, b *batch, e edit) (segment, error) {
	seg, exists := s.segments[id]
	var file vfs.File
	var err error
	if exists {
		file, err = s.fs.OpenReadWrite(s.segmentPath(id), vfs.WriteCategoryUnspecified)
	} else {
		seg.due = b.blocks[0].Ends.To
		file, err = s.fs.Create(s.segmentPath(id), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return seg, err
	}
	if _, err = file.WriteAt(b.paged, seg.size); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil && !exists {
		err = syncDir(s.fs, s.dir)
	}
	if err != nil {
		return seg, err
	}
	for _, block := range b.blocks {
		block.segment, block.offset = id, seg.size+block.offset
		e[string(block.key())] = block.value()
		seg.due = min(seg.due, block.Ends.To)
	}
	e[string(binary.BigEndian.AppendUint64(numberKey(contentsPrefix, id), uint64(seg.size)))] = appendContents(nil, b.blocks)
	seg.size += int64(len(b.paged))
	return seg, nil
}

// contents lists the blocks that were ever written to a segment, and the keys of that list.
func (c *catalog) contents(id uint64) (blocks []Block, keys []string, err error) {
	err = c.scan(numberKey(contentsPrefix, id), func(key, value []byte) error {
		keys = append(keys, string(key))
		blocks, err = parseContents(blocks, value)
		return err
	})
	return blocks, keys, err
}

// places finds the blocks of a segment that have neither expired nor been dropped, in the order of the file.
// In the order of their keys, a lane's blocks are neighbours, which makes finding them ten times cheaper.
func (s *Store) places(id uint64) (places []stored, err error) {
	blocks, _, err := s.catalog.contents(id)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for _, b := range blocks {
		if b.Ends.To > s.expired.Load() {
			keys = append(keys, b.key())
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	err = s.catalog.iterate([]byte{blockPrefix}, func(it *pebble.Iterator) error {
		for _, key := range keys {
			if !it.SeekGE(key) {
				break
			} else if !bytes.Equal(it.Key(), key) {
				continue
			}
			value, err := it.ValueAndErr()
			if err != nil {
				return err
			}
			at, err := parseBlock(key, value)
			if err != nil {
				return err
			}
			places = append(places, at)
		}
		return nil
	})
	slices.SortFunc(places, func(a, b stored) int { return cmp.Compare(a.offset, b.offset) })
	return places, err
}

// eachBlock reads and checks the blocks that places finds. The content is valid only during the visit.
func (s *Store) eachBlock(id uint64, visit func(b stored, content []byte) error) error {
	places, err := s.places(id)
	if err != nil {
		return err
	}
	file, err := s.fs.Open(s.segmentPath(id))
	if err != nil {
		return damagedIfMissing(err)
	}
	defer func() { _ = file.Close() }()
	var space []byte
	for _, at := range places {
		space = slices.Grow(space[:0], pagedBytes(at.contentBytes()))
		r := blockReader{stored: at, file: file}
		if err := r.fetch(space, 0, at.contentBytes()); err != nil {
			return err
		}
		if err := visit(at, r.held); err != nil {
			return err
		}
	}
	return nil
}
