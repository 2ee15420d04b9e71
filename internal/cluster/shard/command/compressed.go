package command

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"
)

// KindCompressedReports is a Reports command whose body is one S2 block.
const KindCompressedReports Kind = 9

// maxReportsBytes is far above what a front puts in one command.
const maxReportsBytes = 32 << 20

var errInflated = errors.New("the reports are too large")

// Compress appends a Reports command in its compressed form, with its neighbouring rows packed into runs.
func Compress(buf, reports []byte) []byte {
	const header = 2
	p := packers.Get().(*packer)
	defer packers.Put(p)
	body := p.pack(reports[header:])
	buf = append(slices.Grow(buf, header+s2.MaxEncodedLen(len(body))), Version, byte(KindCompressedReports))
	return buf[:len(buf)+len(s2.Encode(buf[len(buf):cap(buf)], body))]
}

// Decompress returns the body of the Reports command, given that of its compressed form. It uses buf's memory if that is enough.
func Decompress(buf, body []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(body); err == nil && size > maxReportsBytes {
		return nil, errInflated
	}
	return s2.Decode(buf[:cap(buf)], body)
}

// IsCompressed reports whether an entry is a compressed Reports command, or holds one.
func IsCompressed(entry []byte) bool {
	if len(entry) < 2 {
		return false
	}
	kind := Kind(entry[1])
	if kind == KindDelivery {
		_, kind, _ = SplitDelivery(entry[2:])
	}
	return kind == KindCompressedReports || Kind(entry[1]) == KindBundle && anyBundled(entry, IsCompressed)
}
