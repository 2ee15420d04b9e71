package history

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A summary is compressed in chunks, so that a reader unpacks little beyond the bytes that it asks for. A ticket on a
// keynote reads a quarter of each of hundreds of summaries. docs/formats/history.md has the bytes.

// A summary that is not empty starts with one of these.
const (
	summaryPlain = iota
	// summaryOneFrame is written only by releases up to 3.1.0, for at most 64 KiB.
	summaryOneFrame
	summaryInChunks
)

// Packing is a way to compress a section of a summary. Each is right for any bytes, and small for some.
type Packing uint8

const (
	// AsIs is for bytes that are compressed already.
	AsIs Packing = iota
	// AsBytes is zstd.
	AsBytes
	// AsRecords is for records of eight bytes. It puts all their first bytes together, then all their second, and so on.
	// The fastest level of zstd then does about as well as its default does otherwise, or far better, in a fraction of the time.
	AsRecords

	packingBits = 2
	planeCount  = 8 // one for each byte of a record
	// Records are looked up, and the rest is mostly read whole.
	recordsChunkBytes = 16 << 10
	mostChunkBytes    = 64 << 10
)

// Section is some of a summary's bytes. A reader gets the sections end to end.
type Section struct {
	Bytes   []byte
	Packing Packing
}

var packer = sync.OnceValue(func() *zstd.Encoder {
	// It cannot fail with these options.
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(mostChunkBytes), zstd.WithEncoderConcurrency(2))
	return e
})

// chunkSpace is the memory in which one summary is packed or unpacked.
type chunkSpace struct{ table, chunks, planes []byte }

var chunkSpaces = sync.Pool{New: func() any { return new(chunkSpace) }}

func appendSummary(dst []byte, sections ...Section) []byte {
	space := chunkSpaces.Get().(*chunkSpace)
	defer chunkSpaces.Put(space)
	space.table, space.chunks = space.table[:0], space.chunks[:0]
	size := 0
	for _, s := range sections {
		size += len(s.Bytes)
		chunkBytes := mostChunkBytes
		if s.Packing == AsRecords {
			chunkBytes = recordsChunkBytes
		}
		for chunk := range slices.Chunk(s.Bytes, chunkBytes) {
			space.add(chunk, s.Packing)
		}
	}
	switch {
	case size == 0:
	case len(space.table)+len(space.chunks) < size:
		dst = binary.AppendUvarint(append(dst, summaryInChunks), uint64(len(space.table)))
		dst = append(append(dst, space.table...), space.chunks...)
	default:
		dst = append(dst, summaryPlain)
		for _, s := range sections {
			dst = append(dst, s.Bytes...)
		}
	}
	return dst
}

// add packs a chunk, or keeps it as it is if that is no larger.
func (s *chunkSpace) add(chunk []byte, packing Packing) {
	start := len(s.chunks)
	switch packing {
	case AsIs:
	case AsBytes:
		s.chunks = packer().EncodeAll(chunk, s.chunks)
	case AsRecords:
		s.planes = slices.Grow(s.planes[:0], len(chunk))[:len(chunk)]
		splitRecords(s.planes, chunk)
		s.chunks = packer().EncodeAll(s.planes, s.chunks)
	}
	if packing == AsIs || len(s.chunks)-start >= len(chunk) {
		s.chunks, packing = append(s.chunks[:start], chunk...), AsIs
	}
	s.table = binary.AppendUvarint(s.table, uint64(len(chunk))<<packingBits|uint64(packing))
	s.table = binary.AppendUvarint(s.table, uint64(len(s.chunks)-start))
}

// splitRecords fills planes with each record's first byte, then with each one's second, and so on. What is left over stays at the end.
func splitRecords(planes, records []byte) {
	n := len(records) / planeCount
	for i := range n {
		r := (*[planeCount]byte)(records[i*planeCount:])
		planes[i], planes[n+i], planes[2*n+i], planes[3*n+i] = r[0], r[1], r[2], r[3]
		planes[4*n+i], planes[5*n+i], planes[6*n+i], planes[7*n+i] = r[4], r[5], r[6], r[7]
	}
	copy(planes[n*planeCount:], records[n*planeCount:])
}

// joinRecords undoes splitRecords.
func joinRecords(records, planes []byte) {
	n := len(records) / planeCount
	for i := range n {
		r := (*[planeCount]byte)(records[i*planeCount:])
		r[0], r[1], r[2], r[3] = planes[i], planes[n+i], planes[2*n+i], planes[3*n+i]
		r[4], r[5], r[6], r[7] = planes[4*n+i], planes[5*n+i], planes[6*n+i], planes[7*n+i]
	}
	copy(records[n*planeCount:], planes[n*planeCount:])
}
