package history

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/internal/storage/column"
)

var errSummary = errors.New("the summary is malformed, or has an unknown coding")

var unpacker = sync.OnceValue(func() *zstd.Decoder {
	// It cannot fail with these options.
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*mostChunkBytes), zstd.WithDecoderConcurrency(0))
	return d
})

// ReadSummary lets read take parts of the block's summary, which is empty if it has none. Only the chunks
// that hold those parts are read. The parts may be kept, but the Source may not.
func (s *Store) ReadSummary(b Block, read func(Source) error) error {
	return s.withBlock(b, func(r *blockReader) error {
		if r.summaryBytes == 0 {
			return read(column.Bytes(nil))
		}
		coding, err := r.Slice(r.rowBytes, r.rowBytes+1)
		if err != nil {
			return err
		}
		switch stored := (storedSummary{r}); coding[0] {
		case summaryPlain:
			return read(stored)
		case summaryOneFrame:
			return stored.readFrame(read)
		case summaryInChunks:
			return stored.readChunks(read)
		}
		return r.damaged(errSummary)
	})
}

// storedSummary is what follows a summary's first byte.
type storedSummary struct{ block *blockReader }

func (s storedSummary) Size() int { return s.block.summaryBytes - 1 }

func (s storedSummary) Slice(from, to int) ([]byte, error) {
	start := s.block.rowBytes + 1
	return s.block.Slice(start+from, start+to)
}

func (s storedSummary) readFrame(read func(Source) error) error {
	packed, err := s.Slice(0, s.Size())
	if err != nil {
		return err
	}
	plain, err := unpacker().DecodeAll(packed, nil)
	if err != nil {
		return s.block.damaged(err)
	}
	return read(column.Bytes(plain))
}

func (s storedSummary) readChunks(read func(Source) error) error {
	front, err := s.Slice(0, min(s.Size(), binary.MaxVarintLen32))
	if err != nil {
		return err
	}
	tableBytes, at := varint.At(front, 0)
	if at > len(front) || tableBytes > uint64(s.Size()-at) {
		return s.block.damaged(errSummary)
	}
	table, err := s.Slice(at, at+int(tableBytes))
	if err != nil {
		return err
	}
	summary := chunkedSummary{stored: s, space: chunkSpaces.Get().(*chunkSpace)}
	defer chunkSpaces.Put(summary.space)
	in := varint.NewReader(table)
	at += len(table)
	for in.More() {
		code, storedBytes := int(in.UpTo(mostChunkBytes<<packingBits|int64(AsRecords))), int(in.UpTo(mostChunkBytes))
		c := chunk{summary.size, summary.size + code>>packingBits, at, at + storedBytes, Packing(code % (1 << packingBits))}
		summary.chunks, summary.size, at = append(summary.chunks, c), c.to, c.storedTo
	}
	if in.Err() != nil || at != s.Size() || summary.size > maxPartBytes {
		return s.block.damaged(errSummary)
	}
	return read(&summary)
}

// chunk says which of a summary's bytes are stored where.
type chunk struct {
	from, to, storedFrom, storedTo int
	packing                        Packing
}

// chunkedSummary is a Source that unpacks chunks as they are needed.
type chunkedSummary struct {
	stored storedSummary
	chunks []chunk
	size   int
	space  *chunkSpace
	// held is the chunk that was unpacked last, into plain.
	held  *chunk
	plain []byte
}

func (s *chunkedSummary) Size() int { return s.size }

// Slice returns a copy, so that a reader who keeps a few bytes does not keep their whole chunk.
func (s *chunkedSummary) Slice(from, to int) ([]byte, error) {
	needed := s.chunks
	for len(needed) > 0 && needed[0].to <= from {
		needed = needed[1:]
	}
	for len(needed) > 0 && needed[len(needed)-1].from >= to {
		needed = needed[:len(needed)-1]
	}
	if len(needed) > 1 {
		// The block's reader holds what it read last, so this makes one read of the disk or the archive serve them all.
		if _, err := s.stored.Slice(needed[0].storedFrom, needed[len(needed)-1].storedTo); err != nil {
			return nil, err
		}
	}
	part := make([]byte, 0, to-from)
	for i := range needed {
		c := &needed[i]
		if err := s.hold(c); err != nil {
			return nil, err
		}
		part = append(part, s.plain[max(from, c.from)-c.from:min(to, c.to)-c.from]...)
	}
	return part, nil
}

func (s *chunkedSummary) hold(c *chunk) (err error) {
	if s.held == c {
		return nil
	}
	s.held = nil
	s.plain, err = s.stored.Slice(c.storedFrom, c.storedTo)
	if err != nil {
		return err
	}
	if c.packing != AsIs {
		s.plain, err = unpacker().DecodeAll(s.plain, s.space.planes[:0])
		s.space.planes = s.plain
	}
	if err != nil || len(s.plain) != c.to-c.from || c.packing > AsRecords {
		return s.stored.block.damaged(errors.Join(errSummary, err))
	}
	if c.packing == AsRecords {
		s.space.chunks = slices.Grow(s.space.chunks[:0], len(s.plain))[:len(s.plain)]
		joinRecords(s.space.chunks, s.plain)
		s.plain = s.space.chunks
	}
	s.held = c
	return nil
}
