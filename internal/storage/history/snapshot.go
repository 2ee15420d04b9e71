package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lib/varint"
)

// A snapshot is its magic and version, then frames of items, then an empty frame.
const (
	snapshotMagic = "freezeframe history\n"
	frameBytes    = 256 << 10
	frameHead     = 4 + 4 // length and checksum

	itemState   = 't'
	itemValue   = 'v'
	itemSegment = 's' // the blocks that follow expire together
	itemBlock   = 'b'
)

// frozen is a read-only store made of hard links, which later changes leave alone.
type frozen struct{ *Store }

func (s *Store) freeze() (frozen, error) {
	v := &Store{fs: s.fs}
	err := s.change(func() error {
		if v.dir != "" { // from a first attempt
			if err := s.fs.RemoveAll(v.dir); err != nil {
				return err
			}
		}
		s.snapshots++
		v.dir, v.segments = s.fs.PathJoin(s.dir, numbered(snapshotName, s.snapshots)), maps.Clone(s.segments)
		v.index.Store(s.Index())
		v.expired.Store(s.expired.Load())
		if err := s.fs.MkdirAll(v.dir, 0o700); err != nil {
			return err
		}
		for id := range s.segments {
			if err := vfs.LinkOrCopy(s.fs, s.segmentPath(id), v.segmentPath(id)); err != nil {
				return damagedIfMissing(err)
			}
		}
		return s.catalog.use(func(e *engine) error {
			if err := e.db.Checkpoint(s.fs.PathJoin(v.dir, catalogDir)); err != nil {
				return classifyOpen(err)
			}
			return nil
		})
	})
	if err == nil {
		v.catalog, err = openCatalog(s.fs.PathJoin(v.dir, catalogDir), s.catalog.opt, true)
	}
	if err == nil {
		if err = v.checkFrozen(); err != nil {
			v.catalog.close()
		}
	}
	if err != nil && v.dir != "" {
		err = errors.Join(err, s.fs.RemoveAll(v.dir))
	}
	return frozen{v}, err
}

// checkFrozen catches a catalog whose manifest, read afresh from the disk, ends too early.
func (s *Store) checkFrozen() error {
	state, err := s.catalog.get(stateKey)
	if index, _ := binary.Uvarint(state); err == nil && index != s.Index() {
		return fmt.Errorf("%w: the catalog ends at commit %d, but %d was made", ErrDamaged, index, s.Index())
	}
	return err
}

func (v frozen) discard() error {
	v.catalog.close()
	return v.fs.RemoveAll(v.dir)
}

func (v frozen) eachSegment(visit func(id uint64) error) error {
	for _, id := range slices.Sorted(maps.Keys(v.segments)) {
		if err := visit(id); err != nil {
			return err
		}
	}
	return nil
}

// Snapshot streams the store as of its last commit, for Restore. Commits go on
// meanwhile. The stream must be closed. Reading it fails with ErrDamaged on damage.
func (s *Store) Snapshot() (index uint64, stream io.ReadCloser, err error) {
	v, err := s.freeze()
	if err != nil {
		return 0, nil, fmt.Errorf("snapshot history: %w", err)
	}
	r, w := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		err := v.stream(&frameWriter{out: w})
		_ = w.CloseWithError(errors.Join(err, v.discard()))
	}()
	return v.Index(), &snapshotStream{r, done}, nil
}

type snapshotStream struct {
	*io.PipeReader
	done chan struct{}
}

func (s *snapshotStream) Close() error {
	err := s.PipeReader.Close()
	<-s.done
	return err
}

func (v frozen) stream(w *frameWriter) error {
	if _, err := w.out.Write(append([]byte(snapshotMagic), formatVersion)); err != nil {
		return err
	}
	if err := w.item(itemState, appendState(nil, v.Index(), v.expired.Load())); err != nil {
		return err
	}
	if err := v.Scan(nil, func(key, value []byte) error { return w.item(itemValue, key, value) }); err != nil {
		return err
	}
	err := v.eachSegment(func(id uint64) error {
		if err := w.item(itemSegment); err != nil {
			return err
		}
		return v.eachBlock(id, func(b stored, content []byte) error {
			b.segment, b.offset = 0, 0
			return w.item(itemBlock, b.key(), b.value(), content)
		})
	})
	if err == nil && len(w.frame) > 0 {
		err = w.flush()
	}
	if err != nil {
		return err
	}
	return w.flush()
}

// frameWriter's checksums each cover the whole stream so far, so frames cannot be lost or swapped.
type frameWriter struct {
	out      io.Writer
	frame    []byte
	checksum uint32
}

func (w *frameWriter) item(kind byte, parts ...[]byte) error {
	w.frame = append(w.frame, kind)
	for _, part := range parts {
		w.frame = varint.AppendBytes(w.frame, part)
	}
	if len(w.frame) < frameBytes {
		return nil
	}
	return w.flush()
}

func (w *frameWriter) flush() error {
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(w.frame)))
	w.checksum = crc32.Update(crc32.Update(w.checksum, castagnoli, head), castagnoli, w.frame)
	_, err := w.out.Write(binary.LittleEndian.AppendUint32(head, w.checksum))
	// An empty write to a pipe would wait for a read that never comes.
	if err == nil && len(w.frame) > 0 {
		_, err = w.out.Write(w.frame)
	}
	w.frame = w.frame[:0]
	return err
}

type frameReader struct {
	in       io.Reader
	buffer   bytes.Buffer
	checksum uint32
}

// read grows its buffer only as bytes come, so a damaged length cannot exhaust memory.
func (r *frameReader) read(size int64) ([]byte, error) {
	r.buffer.Reset()
	_, err := io.CopyN(&r.buffer, r.in, size)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: the snapshot is cut short", ErrDamaged)
	}
	return r.buffer.Bytes(), err
}

func (r *frameReader) next() ([]byte, error) {
	head, err := r.read(frameHead)
	if err != nil {
		return nil, err
	}
	size, want := binary.LittleEndian.Uint32(head), binary.LittleEndian.Uint32(head[4:])
	r.checksum = crc32.Update(r.checksum, castagnoli, head[:4])
	frame, err := r.read(int64(size))
	if err != nil {
		return nil, err
	}
	if r.checksum = crc32.Update(r.checksum, castagnoli, frame); r.checksum != want {
		return nil, fmt.Errorf("%w: the snapshot fails its checksum", ErrDamaged)
	}
	return frame, nil
}
