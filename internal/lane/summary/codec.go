package summary

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync/atomic"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
)

// FormatVersion changes with the bytes, and with what package symptom reads from a report.
const FormatVersion = 2

var (
	// ErrVersion says that other rules wrote the set. The caller can rebuild it from the reports.
	ErrVersion = errors.New("the windows were written by another version of the rules")
	// ErrDamaged says that the bytes are not a set.
	ErrDamaged = errors.New("the windows are damaged")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// sections is what only a stored set has.
type sections struct {
	// seconds has, for each second, how many reports ended in it and how many bytes of ends say when.
	seconds []byte
	ends    part
	reports int
	// whole says that all of the set was read. Size is the bytes that are held.
	whole bool
	size  atomic.Int64
}

// wholeBytes is the size up to which a set is read at once. History unpacks those whole anyway.
const wholeBytes = 64 << 10

const contentsSizeBytes = 4

func (s *Set) lists() [3]*Intervals { return [...]*Intervals{&s.Watching, &s.Marks, &s.Hurts} }

// AppendBinary appends the set in the format of docs/formats/windows.md. It must be whole.
func (s *Set) AppendBinary(dst []byte) ([]byte, error) {
	dst = s.appendCounts(dst)
	start := len(dst)
	dst = appendSpan(append(dst, make([]byte, contentsSizeBytes)...), s.Covers)
	var parts [][]byte
	for _, list := range s.lists() {
		dst, parts = list.append(dst, parts)
	}
	var seconds, ends []byte
	if s.sealed != nil {
		seconds, ends = s.sealed.seconds, s.sealed.ends.Bytes()
	} else {
		seconds, ends = s.open.arrivals.encode()
	}
	dst = varint.AppendInts(varint.AppendBytes(dst, seconds), len(ends))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start+crc32.Size))
	dst = appendChecksum(dst, start)
	start = len(dst)
	for _, part := range append(parts, ends) {
		dst = append(dst, part...)
	}
	return appendChecksum(dst, start), nil
}

func appendChecksum(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func checksummed(b []byte) bool {
	end := len(b) - crc32.Size
	return end >= 0 && crc32.Checksum(b[:end], castagnoli) == binary.LittleEndian.Uint32(b[end:])
}

// inMemory is a Stored.
type inMemory []byte

func (b inMemory) Size() int { return len(b) }

func (b inMemory) Slice(from, to int) ([]byte, error) { return b[from:to], nil }

// Decode reads a whole set. It keeps b.
func Decode(b []byte) (*Set, error) {
	s, partsFrom, err := open(inMemory(b), Seconds)
	if err != nil {
		return nil, err
	}
	if !checksummed(b[partsFrom:]) {
		return nil, ErrDamaged
	}
	for _, list := range s.lists() {
		for i := range list.Buckets {
			p := &list.Buckets[i].part
			p.hold(b[p.from:p.to])
		}
	}
	s.sealed.ends.hold(b[s.sealed.ends.from:s.sealed.ends.to])
	s.sealed.whole = true
	s.sealed.size.Store(int64(len(b)))
	return s, nil
}

// Open reads a small set whole. Of a large one it reads the names and the table of contents, and leaves the rest to Fetch.
func Open(stored Stored) (*Set, error) {
	if stored.Size() > wholeBytes {
		s, _, err := open(stored, Tens)
		return s, err
	}
	b, err := stored.Slice(0, stored.Size())
	if err != nil {
		return nil, err
	}
	return Decode(b)
}

// Decoded reports whether the set was read from its stored form. It then never changes, and needs no lane's lock.
func (s *Set) Decoded() bool { return s.sealed != nil }

// Whole reports whether the set has all its parts, and Counts that serve any grid.
func (s *Set) Whole() bool { return s.sealed == nil || s.sealed.whole }

func open(stored Stored, detail Detail) (s *Set, partsFrom int, err error) {
	// After a failure it gives nothing.
	slice := func(from, length int) (b []byte) {
		from = min(from, stored.Size())
		if err == nil {
			b, err = stored.Slice(from, min(from+length, stored.Size()))
		}
		return b
	}
	head := slice(0, HeadBytes)
	front, start := slice(0, CountsSize(head, detail)), CountsSize(head, Seconds)
	contents := slice(start, contentsSizeBytes)
	if len(contents) == contentsSizeBytes {
		contents = slice(start, int(binary.LittleEndian.Uint32(contents)))
	}
	if err != nil {
		return nil, 0, err
	}
	counts, err := DecodeCounts(front, detail)
	if err != nil {
		return nil, 0, err
	}
	if len(contents) < contentsSizeBytes+crc32.Size || !checksummed(contents) {
		return nil, 0, ErrDamaged
	}
	r, partsFrom := varint.NewReader(contents[contentsSizeBytes:len(contents)-crc32.Size]), start+len(contents)
	s = &Set{Counts: *counts, Covers: readSpan(r), sealed: new(sections)}
	s.Keep()
	at := partsFrom
	place := func(p *part) {
		p.from, at = at, at+int(r.Below(stored.Size()))
		p.to = at
	}
	s.Watching.read(r, len(s.Shapes), place)
	s.Marks.read(r, len(s.Streams), place)
	s.Hurts.read(r, len(s.Streams), place)
	s.sealed.seconds = r.Bytes()
	place(&s.sealed.ends)
	if r.Err() != nil || r.More() || at+crc32.Size != stored.Size() || !s.sealed.sumSeconds() {
		return nil, 0, ErrDamaged
	}
	s.sealed.size.Store(int64(len(front) + len(contents) + 2*storedPageBytes))
	return s, partsFrom, nil
}

func appendSpan(dst []byte, span clock.Span) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, span.From), span.To-span.From)
}

func readSpan(r *varint.Reader) clock.Span {
	from := r.Int()
	return clock.Span{From: from, To: from + r.Int()}
}
