package column

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"example.com/freezeframe/internal/varint"
	"example.com/freezeframe/report"
)

type encoder struct {
	pageCoder
	row     report.Row
	current piece
	order   []Series
	// Buffers for the parts of the block.
	header, body, plain, packed []byte

	shapes    []*shape
	byEncoded map[string]*shape
	tracks    channels
}

var encoders = sync.Pool{New: func() any { return &encoder{byEncoded: map[string]*shape{}, tracks: channels{}} }}

// Append appends the block that holds the series. It fails only if a row does not fit its layout.
func Append(dst []byte, series []Series) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	return e.block(dst, series, priors())
}

func (e *encoder) block(dst []byte, series []Series, from *model) ([]byte, error) {
	defer e.forget()
	for _, s := range series {
		for records := range slices.Chunk(s.Records, pieceRows) {
			e.order = append(e.order, Series{s.Slot, records})
		}
	}
	slices.SortStableFunc(e.order, func(a, b Series) int { return cmp.Compare(a.Slot, b.Slot) })

	e.header, e.body = e.header[:0], e.body[:0]
	var end int64
	if len(e.order) > 0 {
		end = e.order[0].Records[0].At.End
	}
	pages, slot := 0, uint32(0)
	for left := e.order; len(left) > 0; pages++ {
		goesOn := pages > 0 && left[0].Slot == e.slot
		e.header, slot = binary.AppendUvarint(e.header, uint64(left[0].Slot-slot)<<1|one(goesOn)), left[0].Slot
		e.startWriting()
		e.startPage(from, slot, end)
		for ; len(left) > 0 && e.cells < pageCells; left = left[1:] {
			if err := e.load(left[0]); err != nil {
				return dst, fmt.Errorf("slot %d: %w", left[0].Slot, err)
			}
			e.next(true, left[0].Slot)
			e.piece(&e.current)
		}
		e.next(false, 0)
		e.addPage(e.finish())
	}
	for page := range slices.Chunk(e.shapes, layoutsPerPage) {
		e.plain = e.plain[:0]
		for _, s := range page {
			e.plain = varint.AppendBytes(e.plain, s.layout.Encoded)
		}
		e.packed = s2.EncodeBetter(e.packed[:cap(e.packed)], e.plain)
		e.addPage(e.packed)
	}
	front := binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(e.plain[:0], end), uint64(pages)), uint64(len(e.shapes)))
	dst = binary.AppendUvarint(append(dst, version), uint64(len(front)+len(e.header)))
	return append(append(append(dst, front...), e.header...), e.body...), nil
}

func (e *encoder) addPage(page []byte) {
	e.header, e.body = binary.AppendUvarint(e.header, uint64(len(page))), append(e.body, page...)
}

func (e *encoder) forget() {
	clear(e.byEncoded)
	clear(e.tracks)
	clear(e.order)
	e.order, e.shapes = e.order[:0], e.shapes[:0]
}

func (e *encoder) intern(layout *report.Layout) *shape {
	s := e.byEncoded[layout.Encoded]
	if s == nil {
		s = newShape(layout, len(e.shapes), e.tracks)
		e.shapes, e.byEncoded[layout.Encoded] = append(e.shapes, s), s
	}
	return s
}

// load turns a series into the current piece.
func (e *encoder) load(s Series) error {
	p := &e.current
	p.reset(s.Slot, len(s.Records))
	var at cursor
	for first := 0; first < p.rows; {
		r, layout := p.addRun(), s.Records[first].Layout
		for first+r.rows < p.rows && s.Records[first+r.rows].Layout == layout {
			r.rows++
		}
		r.shape, r.values = e.intern(layout), e.allot(r.rows*layout.Columns)
		for i := range r.rows {
			record := &s.Records[first+i]
			if err := e.row.Decode(record.Row, layout.Columns); err != nil {
				return err
			}
			p.setHead(first+i, &at, &e.row.Head, record)
			r.set(i, e.row.Values)
		}
		first += r.rows
	}
	return nil
}
