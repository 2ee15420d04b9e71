package window

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/varint"
)

// formatVersion changes with the bytes, and with what package symptom reads from a report.
const formatVersion = 1

var (
	// ErrVersion says that other rules wrote the set. The caller can rebuild it from the reports.
	ErrVersion = errors.New("the windows were written by another version of the rules")
	// ErrDamaged says that the bytes are not a set.
	ErrDamaged = errors.New("the windows are damaged")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// sections are the parts of a decoded set that most questions do not need.
type sections struct {
	arrivals []byte
	reports  int
	size     int
}

// AppendBinary appends the set in the format of docs/formats/windows.md.
func (s *Set) AppendBinary(dst []byte) ([]byte, error) {
	dst = s.appendCounts(dst)
	start := len(dst)
	dst = s.hurts.append(s.marks.append(s.watching.append(appendSpan(dst, s.told))))
	if s.sealed != nil {
		dst = appendBytes(dst, s.sealed.arrivals)
	} else {
		dst = appendBytes(dst, s.open.arrivals.append(nil))
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli)), nil
}

// Decode reads a set's names, and leaves the rest until a question needs it. It keeps b.
func Decode(b []byte) (*Set, error) {
	counts, err := DecodeCounts(b, Seconds)
	if err != nil {
		return nil, err
	}
	start, end := CountsSize(b, Seconds), len(b)-crc32.Size
	if end < start || crc32.Checksum(b[start:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, ErrDamaged
	}
	r := reader{data: b[start:end]}
	s := &Set{Counts: *counts, told: r.span(), sealed: &sections{size: len(b)}}
	s.watching.read(&r, len(s.shapes))
	s.marks.read(&r, len(s.streams))
	s.hurts.read(&r, len(s.streams))
	s.sealed.arrivals = r.bytes()
	if r.failed || r.more() {
		return nil, ErrDamaged
	}
	eachSecond(s.sealed.arrivals, func(_ int64, reports int, _ []byte) { s.sealed.reports += reports })
	return s, nil
}

func appendSpan(dst []byte, span clock.Span) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, span.From), span.To-span.From)
}

func appendBytes[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// reader reads varints. After a failure it is empty, and gives zeros.
// It moves an index and not a slice, as each store of a pointer costs a write barrier while the collector runs.
type reader struct {
	data   []byte
	at     int
	failed bool
}

func (r *reader) left() int { return len(r.data) - r.at }

func (r *reader) more() bool { return r.at < len(r.data) }

func (r *reader) fail() { r.at, r.failed = len(r.data), true }

func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

func (r *reader) uvarint() (v uint64) {
	if v, r.at = varint.At(r.data, r.at); r.at > len(r.data) {
		r.fail()
	}
	return v
}

func (r *reader) varint() int64 { return unzigzag(r.uvarint()) }

func (r *reader) span() clock.Span {
	from := r.varint()
	return clock.Span{From: from, To: from + r.varint()}
}

func (r *reader) below(limit int) uint32 {
	v := r.uvarint()
	if v >= uint64(limit) {
		r.fail()
		return 0
	}
	return uint32(v)
}

// count reads a number of things that each take at least a byte.
func (r *reader) count() int { return int(r.below(max(1, r.left()))) }

func (r *reader) bytes() []byte {
	n := r.count()
	if n > r.left() {
		r.fail()
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}
