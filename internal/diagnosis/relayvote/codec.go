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
	for _, c := range t.Counts {
		if c[Hit]|c[Dark] == 0 {
			dst = binary.AppendUvarint(dst, uint64(c[Fine])<<1)
			continue
		}
		for _, n := range [...]uint64{uint64(c[Fine])<<1 | 1, uint64(c[Hit]), uint64(c[Dark])} {
			dst = binary.AppendUvarint(dst, n)
		}
	}
	return dst
}

// ReadTally reads what Append wrote, into spare if that has room for the counts. If the bytes are malformed, the reader says so.
func ReadTally(in *varint.Reader, spare []Counts) Tally {
	first := in.UpTo(math.MaxInt64 / 2000)
	head := in.UpTo(int64(len(in.Rest()))<<2 | 3) // a second takes at least a byte
	t := Tally{First: first, Counts: slices.Grow(spare[:0], int(head>>2))[:head>>2], Late: head&1 != 0, Erased: head&2 != 0}
	for i := 0; i < len(t.Counts); i++ {
		if i += readPlain(in, t.Counts[i:]); i == len(t.Counts) {
			break
		}
		fine := in.Uint()
		t.Counts[i] = Counts{Fine: uint32(fine >> 1)}
		if fine&1 != 0 {
			t.Counts[i][Hit], t.Counts[i][Dark] = uint32(in.Uint()), uint32(in.Uint())
		}
	}
	return t
}

// readPlain reads seconds for as long as each has only fine reports and takes one byte, as nearly all do. It returns their number.
func readPlain(in *varint.Reader, counts []Counts) (read int) {
	const longOrTroubled = 0x80 | 1
	for rest := in.Rest(); read < min(len(counts), len(rest)) && rest[read]&longOrTroubled == 0; read++ {
		counts[read] = Counts{Fine: uint32(rest[read] >> 1)}
	}
	in.Take(read)
	return read
}

// Tallies travel in that form, as CBOR would spell out each count.
type Tallies []Tally

// MarshalBinary writes each tally after its room.
func (ts Tallies) MarshalBinary() (out []byte, _ error) {
	for i := range ts {
		out = ts[i].Append(append(out, ts[i].Room[:]...))
	}
	return out, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (ts *Tallies) UnmarshalBinary(b []byte) error {
	*ts = nil
	in := varint.NewReader(b)
	for in.More() {
		room := in.Take(len(RoomID{}))
		t := ReadTally(in, nil)
		copy(t.Room[:], room)
		*ts = append(*ts, t)
	}
	return in.Err()
}
