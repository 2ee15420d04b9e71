package relayvote

import (
	"encoding/binary"
	"math"
	"slices"

	"example.com/freezeframe/internal/lib/varint"
)

// Append appends the tally's binary form, without its room. A second with only fine reports mostly takes a byte.
func (t *Tally) Append(dst []byte) []byte {
	head := uint64(len(t.Counts)) << 2
	if t.Late {
		head |= 1
	}
	if t.Erased {
		head |= 2
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(t.First)), head)
	for i := range t.Counts {
		c := &t.Counts[i]
		if c[Hit]|c[Dark] == 0 {
			dst = binary.AppendUvarint(dst, uint64(c[Fine])<<1)
		} else {
			dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c[Fine])<<1|1), uint64(c[Hit])), uint64(c[Dark]))
		}
	}
	return dst
}

// ReadTally reads what Append wrote, into spare if that has room for the counts. If the bytes are malformed, the reader says so.
func ReadTally(in *varint.Reader, spare []Counts) Tally {
	return readTally(in, func(seconds int) []Counts { return slices.Grow(spare[:0], seconds)[:seconds] })
}

func readTally(in *varint.Reader, roomFor func(seconds int) []Counts) Tally {
	first := in.UpTo(math.MaxInt64 / 2000)
	head := in.UpTo(int64(len(in.Rest()))<<2 | 3) // a second takes at least a byte
	t := Tally{First: first, Counts: roomFor(int(head >> 2)), Late: head&1 != 0, Erased: head&2 != 0}
	rest, at := in.Rest(), 0
	for i := range t.Counts {
		var fine, hit, dark uint64
		if fine, at = varint.At(rest, at); fine&1 != 0 {
			hit, at = varint.At(rest, at)
			dark, at = varint.At(rest, at)
		}
		c := &t.Counts[i]
		c[Fine], c[Hit], c[Dark] = uint32(fine>>1), uint32(hit), uint32(dark)
	}
	in.Take(at) // it fails if the seconds ran past the end
	return t
}

// Tallies travel in that form, as CBOR would spell out each count.
type Tallies []Tally

// MarshalBinary writes each tally after its room.
func (ts Tallies) MarshalBinary() ([]byte, error) {
	// A total's second takes two bytes from four rooms on.
	const headBytes, secondBytes = len(RoomID{}) + 7, 2
	size := 0
	for i := range ts {
		size += headBytes + secondBytes*len(ts[i].Counts)
	}
	out := make([]byte, 0, size)
	for i := range ts {
		out = ts[i].Append(append(out, ts[i].Room[:]...))
	}
	return out, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (ts *Tallies) UnmarshalBinary(b []byte) error {
	*ts = nil
	in := varint.NewReader(b)
	var slab Slab
	for in.More() {
		room := in.Take(len(RoomID{}))
		t := readTally(in, slab.Take)
		if len(*ts) == cap(*ts) {
			*ts = slices.Grow(*ts, len(*ts)) // append would grow a long list by only a quarter
		}
		copy(t.Room[:], room)
		*ts = append(*ts, t)
	}
	return in.Err()
}
