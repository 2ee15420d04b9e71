package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// A pack is its magic and version, a section with the latest commit in it, and then an extent for each lane:
// a section with the index, and the blocks in pages, as in a segment. A section is a size, a checksum and so many bytes.
const (
	packMagic   = "freezeframe pack\n\x01"
	sectionHead = 4 + 4
)

var errPack = errors.New("the pack is malformed, or fails its checksum")

func appendSection(dst, content []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(content)))
	return append(binary.LittleEndian.AppendUint32(dst, crc32.Checksum(content, castagnoli)), content...)
}

func packHead(lastCommit uint64) []byte {
	return appendSection([]byte(packMagic), binary.AppendUvarint(nil, lastCommit))
}

// appendIndex lists one lane's blocks, which are in order of commit.
func appendIndex(dst []byte, blocks []stored) []byte {
	dst = binary.AppendUvarint(dst, blocks[0].Lane)
	var last Block
	for _, b := range blocks {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, b.Index-last.Index), b.Ends.To-last.Ends.To)
		for _, v := range [...]int64{b.Ends.Length(), int64(b.Reports), int64(b.rowBytes), int64(b.summaryBytes)} {
			dst = binary.AppendUvarint(dst, uint64(v))
		}
		last = b.Block
	}
	return dst
}

// parseIndex returns the extent that an index at an offset of a pack describes, and its blocks.
func parseIndex(index []byte, pack uint64, offset int64) (x extent, blocks []stored, err error) {
	f := varint.NewReader(index)
	x = extent{lane: f.Uint(), pack: pack, offset: offset, indexBytes: int64(len(index)), sum: crc32.Checksum(index, castagnoli)}
	b := stored{Block: Block{Lane: x.lane, Archived: true}, pack: pack}
	for f.More() {
		b.Index += f.Uint()
		b.Ends.To += f.Int()
		b.Ends.From = b.Ends.To - f.UpTo(clock.Always.Length())
		b.Reports, b.rowBytes, b.summaryBytes = int(f.UpTo(maxPartBytes)), int(f.UpTo(maxPartBytes)), int(f.UpTo(maxPartBytes))
		b.offset = offset + x.indexBytes + x.blockBytes
		x.ends, x.blockBytes = x.ends.Cover(b.Ends), x.blockBytes+int64(pagedBytes(b.contentBytes()))
		blocks = append(blocks, b)
	}
	if f.Err() != nil || len(blocks) == 0 {
		return x, nil, errPack
	}
	return x, blocks, nil
}

// found is an extent as a reading of the whole pack found it.
type found struct {
	extent
	blocks []stored
	// contents has each block's, if they were asked for.
	contents [][]byte
	// sound says that every page has passed its checksum, and blank that an erasure has overwritten them all.
	sound, blank bool
	// givenUp says that it is of commits which the log has lost in a vouch.
	givenUp bool
}

// packReader goes through a pack from its start. Its errors are errPack, or those of its source.
type packReader struct {
	in       *bufio.Reader
	id       uint64
	at, size int64
	buffer   []byte
}

func newPackReader(in io.Reader, id uint64, size int64) *packReader {
	return &packReader{in: bufio.NewReaderSize(in, 256<<10), id: id, size: size}
}

// take returns bytes that are valid until the next call.
func (r *packReader) take(size int64) ([]byte, error) {
	if size > r.size-r.at {
		return nil, errPack
	}
	r.at, r.buffer = r.at+size, slices.Grow(r.buffer[:0], int(size))[:size]
	_, err := io.ReadFull(r.in, r.buffer)
	return r.buffer, err
}

func (r *packReader) section() ([]byte, error) {
	head, err := r.take(sectionHead)
	if err != nil {
		return nil, err
	}
	sum := binary.LittleEndian.Uint32(head[4:])
	content, err := r.take(int64(binary.LittleEndian.Uint32(head)))
	if err == nil && crc32.Checksum(content, castagnoli) != sum {
		err = errPack
	}
	return content, err
}

// head returns the latest commit that the pack has blocks of.
func (r *packReader) head() (lastCommit uint64, err error) {
	magic, err := r.take(int64(len(packMagic)))
	if err != nil {
		return 0, err
	} else if string(magic) != packMagic {
		return 0, fmt.Errorf("%w, or has a version that this release cannot read", errPack)
	}
	content, err := r.section()
	lastCommit, _ = binary.Uvarint(content)
	return lastCommit, err
}

// extents reads the rest. With errPack it also returns those that come before the damage.
// If keep is not nil, it is given each that is sound, with its contents.
func (r *packReader) extents(keep func(found) error) (all []found, err error) {
	for r.at < r.size {
		index, err := r.section()
		if err != nil {
			return all, err
		}
		f, err := r.extent(index, keep)
		if err != nil {
			return all, err
		}
		all = append(all, f)
	}
	return all, nil
}

// extentsAt is extents for those that a catalog has, in order of offset. It leaves out any whose index is damaged or cut off.
func (r *packReader) extentsAt(known []extent, keep func(found) error) (all []found, _ error) {
	for _, x := range known {
		if x.offset < r.at || x.offset+x.indexBytes+x.blockBytes > r.size {
			continue
		}
		if _, err := io.CopyN(io.Discard, r.in, x.offset-r.at); err != nil {
			return all, err
		}
		r.at = x.offset
		index, err := r.take(x.indexBytes)
		if err != nil {
			return all, err
		} else if crc32.Checksum(index, castagnoli) != x.sum {
			continue
		}
		f, err := r.extent(index, keep)
		if err != nil {
			return all, err
		}
		all = append(all, f)
	}
	return all, nil
}

// extent reads the blocks of the index that has just been taken.
func (r *packReader) extent(index []byte, keep func(found) error) (f found, err error) {
	f.sound, f.blank = true, true
	f.extent, f.blocks, err = parseIndex(index, r.id, r.at-int64(len(index)))
	if err != nil {
		return f, err
	}
	for _, b := range f.blocks {
		paged, err := r.take(int64(pagedBytes(b.contentBytes())))
		if err != nil {
			return f, err
		}
		f.blank = f.blank && isBlank(paged)
		content, err := b.unpage(paged, 0)
		f.sound = f.sound && err == nil
		if keep != nil {
			f.contents = append(f.contents, bytes.Clone(content))
		}
	}
	if keep != nil && f.sound {
		err = keep(f)
	}
	f.contents = nil
	return f, err
}

func isBlank(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
