package varint

import "encoding/binary"

// AppendInts appends numbers that are not negative.
func AppendInts(dst []byte, numbers ...int) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// Below reads an index into so many things.
func (r *Reader) Below(limit int) uint32 {
	if limit <= 0 {
		r.Fail()
	}
	return uint32(r.UpTo(int64(limit) - 1))
}

// Count reads a number of things that follow, and that each take at least a byte.
func (r *Reader) Count() int { return int(r.UpTo(int64(max(0, len(r.Rest())-1)))) }

// Texts reads a count and so many byte strings, into one allocation.
func (r *Reader) Texts() []string {
	texts := make([]string, r.Count())
	ahead := *r
	for range texts {
		ahead.Bytes()
	}
	size := len(r.Rest())
	all := string(r.Rest()[:size-len(ahead.Rest())])
	for i := range texts {
		length := len(r.Bytes())
		end := size - len(r.Rest())
		texts[i] = all[end-length : end]
	}
	return texts
}
