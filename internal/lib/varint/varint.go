// Package varint reads formats made of varints, and of byte strings that follow their length.
// After the first error a Reader gives zeros, so a parser checks once, at the end.
package varint

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed says that bytes are not the fields that their reader expected.
var ErrMalformed = errors.New("the fields are malformed")

// AppendBytes appends b after its length, for Reader.Bytes.
func AppendBytes[T ~string | ~[]byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Signed returns the signed varint whose bytes read as u.
func Signed(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// Reader reads from a slice. The bytes that it returns are not copies.
type Reader struct {
	// A read moves at, and leaves data alone. Writing a slice is several times dearer while the garbage collector runs.
	data   []byte
	at     int
	failed bool
}

// NewReader returns a reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// More reports whether bytes are left, and there has been no error.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Rest returns the bytes that have not been read.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Fail records that a field was wrong in a way that only the parser can tell.
func (r *Reader) Fail() { r.data, r.at, r.failed = nil, 0, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	if at := r.at; uint(at) < uint(len(r.data)) && r.data[at] < 0x80 {
		r.at++
		return uint64(r.data[at])
	}
	value, size := binary.Uvarint(r.Rest())
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.at += size
	return value
}

// UpTo reads an unsigned varint that must not be above limit.
func (r *Reader) UpTo(limit int64) int64 {
	value := r.Uint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int64(value)
}

// Int reads a signed varint.
func (r *Reader) Int() int64 { return Signed(r.Uint()) }

// Take reads size bytes. It returns nil for none.
func (r *Reader) Take(size int) []byte {
	if uint(size) > uint(len(r.data)-r.at) {
		r.Fail()
		return nil
	} else if size == 0 {
		return nil
	}
	taken := r.Rest()[:size:size]
	r.at += size
	return taken
}

// Bytes reads a length and that many bytes.
func (r *Reader) Bytes() []byte { return r.Take(int(r.Uint())) }
