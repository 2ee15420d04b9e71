package history

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/freezeframe/internal/storage/column"
)

// MaxPackedSummary is the size above which a summary is stored as it is. Only the
// largest lanes have such summaries. Theirs cost the least for each report, and a
// first ticket on a keynote would wait for hundreds of them to be unpacked.
const MaxPackedSummary = 64 << 10

// A summary that is not empty starts with one of these.
const (
	summaryPlain = iota
	summaryPacked
)

// Neither can fail with these options.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(MaxPackedSummary), zstd.WithEncoderConcurrency(2))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MaxPackedSummary), zstd.WithDecoderConcurrency(0))
		return d
	})
)

func appendSummary(dst, summary []byte) []byte {
	if len(summary) == 0 {
		return dst
	}
	if len(summary) <= MaxPackedSummary {
		if packed := packer().EncodeAll(summary, append(dst, summaryPacked)); len(packed)-len(dst) <= len(summary) {
			return packed
		}
	}
	return append(append(dst, summaryPlain), summary...)
}

// ReadSummary lets read take parts of the block's summary, which is empty if it has none. Of a
// large one, only the pages of those parts are read. The parts may be kept, but the Source may not.
func (s *Store) ReadSummary(b Block, read func(Source) error) error {
	return s.withBlock(b, func(r *blockReader) error {
		if r.summaryBytes == 0 {
			return read(column.Bytes(nil))
		}
		coding, err := r.Slice(r.rowBytes, r.rowBytes+1)
		if err != nil {
			return err
		}
		stored := summaryParts{r}
		if coding[0] == summaryPlain {
			return read(stored)
		} else if coding[0] != summaryPacked {
			return r.damaged(errors.New("the summary has an unknown coding"))
		}
		packed, err := stored.Slice(0, stored.Size())
		if err != nil {
			return err
		}
		plain, err := unpacker().DecodeAll(packed, nil)
		if err != nil {
			return r.damaged(err)
		}
		return read(column.Bytes(plain))
	})
}

// summaryParts is what follows a summary's first byte.
type summaryParts struct{ block *blockReader }

func (p summaryParts) Size() int { return p.block.summaryBytes - 1 }

func (p summaryParts) Slice(from, to int) ([]byte, error) {
	start := p.block.rowBytes + 1
	return p.block.Slice(start+from, start+to)
}
