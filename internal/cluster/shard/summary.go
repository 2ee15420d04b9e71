package shard

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/storage/column"
	"example.com/freezeframe/internal/storage/history"
)

// A lane's summary is its windows. A gallery's has its senders' projections before them, as a column block after this byte
// and the block's size. A release that does not know the byte takes it for another version of windows, and rebuilds them.
const (
	withProjections = 0x80
	projectionsHead = 1 + 4
)

// appendSummary appends what is stored beside a stretch's reports, if anything.
func appendSummary(dst []byte, stretch *lane.Stretch) (_ []byte, err error) {
	if stretch.IsGallery() {
		start := len(dst)
		if dst, err = column.Append(append(dst, withProjections, 0, 0, 0, 0), projectionsOf(stretch)); err != nil {
			return nil, err
		}
		binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-projectionsHead))
	} else if !stretch.WorthStoring() {
		return dst, nil
	}
	return stretch.Windows().AppendBinary(dst)
}

// projectionsOf yields all reports of each session that is a gallery's sender in any of them.
func projectionsOf(stretch *lane.Stretch) func(func(column.Series) bool) {
	return func(yield func(column.Series) bool) {
		var projector account.Projector
		var records []column.Record
		for slot, series := range stretch.Sessions() {
			if !slices.ContainsFunc(series, func(s lane.Saved) bool { return lane.InGallery(s.Layout) }) {
				continue
			}
			records = records[:0]
			for i := range series {
				s := &series[i]
				row := projector.Row(account.Row{Layout: s.Layout, Bytes: s.Row})
				records = append(records, column.Record{Layout: row.Layout, Row: row.Bytes, Late: s.Late, Loose: s.Loose, At: s.At})
			}
			if !yield(column.Series{Slot: slot, Records: records}) {
				return
			}
		}
	}
}

// section is a run of another source's bytes.
type section struct {
	of       history.Source
	from, to int
}

func (s section) Size() int { return s.to - s.from }

func (s section) Slice(from, to int) ([]byte, error) { return s.of.Slice(s.from+from, s.from+to) }

// readSummary gives read the two parts of a lane's summary. Either may be empty.
func (s *Shard) readSummary(b history.Block, read func(projections, windows history.Source) error) error {
	return s.store.ReadSummary(b, func(summary history.Source) error {
		head, err := summary.Slice(0, min(summary.Size(), projectionsHead))
		if err != nil {
			return err
		}
		if len(head) < projectionsHead || head[0] != withProjections {
			return read(section{}, summary)
		}
		end := projectionsHead + int(binary.LittleEndian.Uint32(head[1:]))
		if end > summary.Size() {
			return fmt.Errorf("%w: lane %d: a summary is cut short", history.ErrDamaged, b.Lane)
		}
		return read(section{summary, projectionsHead, end}, section{summary, end, summary.Size()})
	})
}
