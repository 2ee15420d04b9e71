package varint

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
)

func FuzzAtReadsWhatAReaderDoes(f *testing.F) {
	data := AppendBytes(binary.AppendUvarint(nil, math.MaxUint64), "anna")
	for size := range len(data) + 1 {
		f.Add(data[:size])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		number, at := At(b, 0)
		field, at := BytesAt(b, at)
		r := NewReader(b)
		wantNumber, wantField := r.Uint(), r.Bytes()
		// A Reader also refuses bits beyond the 64th, which At drops.
		if r.Err() == nil && (number != wantNumber || !bytes.Equal(field, wantField) || at != len(b)-len(r.Rest())) ||
			r.Err() != nil && len(b) < binary.MaxVarintLen64 && at <= len(b) {
			t.Fatalf("read %d and %q up to %d; want %d and %q: %v", number, field, at, wantNumber, wantField, r.Err())
		}
	})
}
