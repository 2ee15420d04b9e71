package history

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/storage/objectstore"
)

// A pack is deleted and rewritten whole, so it holds a bounded size and stretch of time.
const (
	packBytes = 256 << 20
	// packTime, in ms, is between the medians of its first and last segment.
	packTime = 3_600_000
)

// backlog is the oldest blocks that the archive lacks, up to one pack.
type backlog struct {
	blocks []stored
	// full says that more are waiting.
	full bool
}

// backlogBytes may also count blocks that a pack has taken since the last call of backlog.
func (s *Store) backlogBytes() (size int64, err error) {
	_, err = s.segmentsWhere(func(_ uint64, seg segment) (bool, error) {
		size += seg.size - seg.archived
		return false, nil
	})
	return size, err
}

// backlog leaves out blocks that end far in the future, which would keep a pack from expiring. They stay on the disks.
func (s *Store) backlog(now int64) (b backlog, err error) {
	ids, err := s.segmentsWhere(func(_ uint64, seg segment) (bool, error) { return seg.archived < seg.size, nil })
	var size int
	var first int64
	for i := 0; err == nil && i < len(ids); i++ {
		var waiting []stored
		if waiting, err = s.unarchived(ids[i], now+strayTime); len(waiting) == 0 {
			continue
		}
		middle := waiting[len(waiting)/2].Ends.To
		if len(b.blocks) == 0 {
			first = middle
		} else if b.full = size >= packBytes || max(middle-first, first-middle) > packTime; b.full {
			break
		}
		for _, block := range waiting {
			size += pagedBytes(block.contentBytes())
		}
		b.blocks = append(b.blocks, waiting...)
	}
	return b, err
}

// unarchived returns a segment's blocks that end by a time and are in no pack, and notes where they start.
func (s *Store) unarchived(id uint64, horizon int64) (blocks []stored, err error) {
	err = s.change(func() error {
		seg, exists := s.segments[id]
		if blocks, err = s.places(id); err != nil || !exists {
			return err
		}
		blocks = slices.DeleteFunc(blocks, func(b stored) bool { return b.pack != 0 || b.Ends.To > horizon })
		before := seg.archived
		if seg.archived = seg.size; len(blocks) > 0 {
			seg.archived = blocks[0].offset
		}
		if seg.archived == before {
			return nil
		}
		return s.apply(edit{}, s.Index(), map[uint64]segment{id: seg})
	})
	return blocks, err
}

// upload writes blocks as the pack with a key. If another copy has written that, it fails with objectstore.ErrConflict.
func (s *Store) upload(ctx context.Context, key string, blocks []stored) error {
	slices.SortFunc(blocks, func(a, b stored) int { return cmp.Or(cmp.Compare(a.Lane, b.Lane), cmp.Compare(a.Index, b.Index)) })
	files := map[uint64]vfs.File{}
	defer func() {
		for file := range maps.Values(files) {
			_ = file.Close()
		}
	}()
	var lanes [][]stored
	var lastCommit uint64
	var size int64
	for start, i := 0, 0; i < len(blocks); i++ {
		b := &blocks[i]
		if files[b.segment] == nil {
			// If an erasure has rewritten the segment since, the next round finds the blocks again.
			file, err := s.fs.Open(s.segmentPath(b.segment))
			if err != nil {
				return err
			}
			files[b.segment] = file
		}
		lastCommit, size = max(lastCommit, b.Index), size+int64(pagedBytes(b.contentBytes()))
		if i+1 == len(blocks) || blocks[i+1].Lane != b.Lane {
			lanes, size = append(lanes, blocks[start:i+1]), size+sectionHead+int64(len(appendIndex(nil, blocks[start:i+1])))
			start = i + 1
		}
	}
	head := packHead(lastCommit)
	return s.put(ctx, key, objectstore.Absent, size+int64(len(head)), func(out io.Writer) error {
		return s.writePack(bufio.NewWriterSize(out, chunkBytes), head, lanes, files)
	})
}

func (s *Store) writePack(out *bufio.Writer, head []byte, lanes [][]stored, files map[uint64]vfs.File) error {
	_, err := out.Write(head)
	var space, paged []byte
	for _, blocks := range lanes {
		if err == nil {
			_, err = out.Write(appendSection(nil, appendIndex(nil, blocks)))
		}
		for i := 0; err == nil && i < len(blocks); i++ {
			r := blockReader{stored: blocks[i], file: files[blocks[i].segment]}
			if space, err = r.whole(space); err != nil {
				return s.noteDamage(r.segment, err)
			}
			paged = r.appendPages(paged[:0], space)
			_, err = out.Write(paged)
		}
	}
	return errors.Join(err, out.Flush())
}

// put stores what write produces, which must be of the given size.
func (s *Store) put(ctx context.Context, key, version string, size int64, write func(io.Writer) error) error {
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(w)
		_ = w.CloseWithError(err)
		written <- err
	}()
	err := s.archive.objects.Put(ctx, key, version, size, r)
	_ = r.Close()
	if cause := <-written; cause != nil && !errors.Is(cause, io.ErrClosedPipe) {
		return cause
	}
	return err
}
