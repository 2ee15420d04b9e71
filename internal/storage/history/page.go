package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
)

// A block is stored in pages that each end in a checksum, so that a part can be checked without the rest.
const (
	pageBytes     = 4096
	checksumBytes = 4
	maxPartBytes  = 1<<31 - 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// stored is a block and its place. Its content is its rows and then its summary.
type stored struct {
	Block
	rowBytes, summaryBytes int
	// segment is 0 for a block that is read from its pack, and for one that a catch-up has yet to fetch.
	segment uint64
	offset  int64
	// pack is 0 unless the archive has been found to hold the block.
	pack uint64
}

func (b *stored) contentBytes() int { return b.rowBytes + b.summaryBytes }

func pagedBytes(content int) int { return content + (content+pageBytes-1)/pageBytes*checksumBytes }

// checksum depends on which page of which block this is, so that bytes in the wrong place fail too.
func (b *stored) checksum(page int, content []byte) uint32 {
	const mix = 0x9e3779b97f4a7c15
	seed := ((b.Lane*mix+b.Index)*mix + uint64(page) + 1) * mix
	return crc32.Update(uint32(seed>>32), castagnoli, content)
}

func (b *stored) appendPages(dst, content []byte) []byte {
	page := 0
	for part := range slices.Chunk(content, pageBytes) {
		dst = binary.LittleEndian.AppendUint32(append(dst, part...), b.checksum(page, part))
		page++
	}
	return dst
}

// unpage checks pages, from the one with a number on, and returns their content in the same memory.
func (b *stored) unpage(paged []byte, page int) ([]byte, error) {
	content := paged[:0]
	for part := range slices.Chunk(paged, pageBytes+checksumBytes) {
		end := len(part) - checksumBytes
		if b.checksum(page, part[:end]) != binary.LittleEndian.Uint32(part[end:]) {
			return nil, fmt.Errorf("page %d fails its checksum", page)
		}
		content = append(content, part[:end]...)
		page++
	}
	return content, nil
}

// blockReader reads and checks parts of one block. As a column.Source it gives the rows.
type blockReader struct {
	stored
	file io.ReaderAt
	// The content that was read last, and where it starts.
	held   []byte
	heldAt int
}

func (r *blockReader) Size() int { return r.rowBytes }

func (r *blockReader) Slice(from, to int) ([]byte, error) {
	if from == to {
		return nil, nil
	}
	if from < r.heldAt || to > r.heldAt+len(r.held) {
		if err := r.fetch(nil, from/pageBytes, min((to+pageBytes-1)/pageBytes*pageBytes, r.contentBytes())); err != nil {
			return nil, err
		}
	}
	return r.held[from-r.heldAt : to-r.heldAt : to-r.heldAt], nil
}

// fetch reads the content from the start of a page, into space if that is large enough.
func (r *blockReader) fetch(space []byte, page, to int) error {
	from := page * pageBytes
	paged := slices.Grow(space[:0], pagedBytes(to-from))[:pagedBytes(to-from)]
	if n, err := r.file.ReadAt(paged, r.offset+int64(pagedBytes(from))); n < len(paged) {
		if !errors.Is(err, ErrArchive) && (errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)) {
			return r.damaged(err)
		}
		return err
	}
	content, err := r.unpage(paged, page)
	if err != nil {
		return r.damaged(err)
	}
	r.held, r.heldAt = content, from
	return nil
}

// whole returns all the content, in space if that is large enough.
func (r *blockReader) whole(space []byte) ([]byte, error) {
	if err := r.fetch(space, 0, r.contentBytes()); err != nil {
		return space, err
	}
	return r.held, nil
}

func (r *blockReader) damaged(cause error) error {
	if pack, archived := r.file.(*packFile); archived {
		return pack.failed(fmt.Errorf("the block of lane %d at offset %d: %w", r.Lane, r.offset, cause))
	}
	return fmt.Errorf("%w: the block of lane %d at offset %d of segment %d: %w", ErrDamaged, r.Lane, r.offset, r.segment, cause)
}
