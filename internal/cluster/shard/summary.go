package shard

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/history"
)

// A lane's summary is its windows. A gallery's has its senders' projections before them, as a column block after one of these
// bytes and the block's size. A release that does not know the byte takes it for another version of windows, and rebuilds them.
const (
	withProjections = 0x80
	// withPackedWindows also says that the windows are compressed. History does that only for a small summary, as a
	// keynote's is read in parts. A gallery's is read whole, and grows fiftyfold when its relay fails.
	withPackedWindows = 0x81
	projectionsHead   = 1 + 4

	mostPackedWindows = 16 << 20
)

// Neither can fail with these options.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(history.MaxPackedSummary), zstd.WithEncoderConcurrency(1))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostPackedWindows), zstd.WithDecoderConcurrency(0))
		return d
	})
)

// appendGallerySummary appends what is stored beside a gallery's reports.
func appendGallerySummary(dst []byte, stretch *lane.Stretch, projections column.Writer) (_ []byte, err error) {
	start := len(dst)
	dst = projections.Finish(append(dst, withProjections, 0, 0, 0, 0))
	middle := len(dst)
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(middle-start-projectionsHead))
	if dst, err = stretch.Windows().AppendBinary(dst); err != nil {
		return nil, err
	}
	if size := len(dst) - start; size > history.MaxPackedSummary && size <= mostPackedWindows && !stretch.HasMany() {
		dst[start] = withPackedWindows
		dst = append(dst[:middle], packer().EncodeAll(dst[middle:], nil)...)
	}
	return dst, nil
}

// section is a run of another source's bytes.
type section struct {
	of       history.Source
	from, to int
}

func (s section) Size() int { return s.to - s.from }

func (s section) Slice(from, to int) ([]byte, error) { return s.of.Slice(s.from+from, s.from+to) }

// readSummary gives read the two parts of a lane's summary, as they are stored. Either may be empty.
func (s *Shard) readSummary(b history.Block, read func(projections, windows history.Source, packed bool) error) error {
	return s.store.ReadSummary(b, func(all history.Source) error {
		head, err := all.Slice(0, min(all.Size(), projectionsHead))
		if err != nil {
			return err
		}
		if len(head) < projectionsHead || head[0] != withProjections && head[0] != withPackedWindows {
			return read(section{}, all, false)
		}
		end := projectionsHead + int(binary.LittleEndian.Uint32(head[1:]))
		if end > all.Size() {
			return fmt.Errorf("%w: lane %d: a summary is cut short", history.ErrDamaged, b.Lane)
		}
		return read(section{all, projectionsHead, end}, section{all, end, all.Size()}, head[0] == withPackedWindows)
	})
}

// readWindows gives read a block's stored windows, which may be empty.
func (s *Shard) readWindows(b history.Block, read func(history.Source) error) error {
	return s.readSummary(b, func(_, windows history.Source, packed bool) error {
		if !packed {
			return read(windows)
		}
		stored, err := windows.Slice(0, windows.Size())
		if err != nil {
			return err
		}
		plain, err := unpacker().DecodeAll(stored, nil)
		if err != nil {
			return fmt.Errorf("%w: lane %d: %w", history.ErrDamaged, b.Lane, err)
		}
		return read(column.Bytes(plain))
	})
}

// openWindows keeps whole what had to be unpacked whole.
func openWindows(stored history.Source) (*summary.Set, error) {
	if plain, is := stored.(column.Bytes); is {
		return summary.Decode(plain)
	}
	return summary.Open(stored)
}
