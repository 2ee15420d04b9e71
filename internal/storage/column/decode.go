package column

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// maxLayoutBytes is above the size of any valid layout. It bounds what a page may unpack to.
const maxLayoutBytes = 2 * report.MaxTracks * 2 * (report.MaxIDBytes + 8)

// Source gives parts of one block.
type Source interface {
	Size() int
	// Slice returns the bytes from one offset up to another, both within Size. They must stay valid.
	Slice(from, to int) ([]byte, error)
}

// Bytes is a block in memory.
type Bytes []byte

// Size implements Source.
func (b Bytes) Size() int { return len(b) }

// Slice implements Source.
func (b Bytes) Slice(from, to int) ([]byte, error) { return b[from:to], nil }

// page is where some pieces or layouts lie.
type page struct {
	from, to int
	// Its pieces are of slots within these.
	firstSlot, lastSlot uint32
	layouts             [][]byte // once they are needed
}

// knownBytes of layouts are kept from one block for the next. They hold those of a room with a thousand relays.
const knownBytes = 256 << 10

type decoder struct {
	pageCoder
	row     report.Row
	entry   Entry
	current piece
	shapes  map[int64]*shape
	maker   shapeMaker
	// known has, by their bytes, the layouts of this block and of earlier ones, as a ticket's blocks have much the same.
	// columns has their columns by what follows the relay, which is all that it takes to pass over a neighbour. The keys take knownSize.
	known     map[string]*report.Layout
	columns   map[string][]meaning
	knownSize int

	source   Source
	unread   error // why the source gave no layout
	blockEnd int64
	layouts  int64
	// piecePages has only those that are wanted. A keynote's block has thousands, of which a ticket reads one.
	piecePages, layoutPages []page
	// unpacked is the memory of the pages of layouts, of which a gallery's takes 160 KB. With hundreds of relays, neighbours' are on different ones.
	unpacked []byte
}

var decoders = sync.Pool{New: func() any {
	d := &decoder{
		shapes: map[int64]*shape{}, known: map[string]*report.Layout{}, columns: map[string][]meaning{},
		maker: shapeMaker{numbers: map[string]int32{}},
	}
	d.shapeOf = d.shape
	return d
}}

// Read visits the reports of the given slots, or of all if slots is nil: by
// slot, and each session's in the order in which they were given.
func Read(source Source, slots []uint32, visit func(*Entry) error) error {
	d := decoders.Get().(*decoder)
	defer d.release()
	if !slices.IsSorted(slots) {
		slots = slices.Sorted(slices.Values(slots))
	}
	if err := d.open(source, slots); err != nil {
		return err
	}
	wanted := func(low, high uint32) bool {
		i, _ := slices.BinarySearch(slots, low)
		return slots == nil || i < len(slots) && slots[i] <= high
	}
	for _, pg := range d.piecePages {
		stream, err := source.Slice(pg.from, pg.to)
		if err != nil {
			return err
		}
		d.startReading(stream)
		d.startPage(priors(), pg.firstSlot, d.blockEnd)
		for d.next(false, 0) && wanted(d.slot, pg.lastSlot) {
			d.failed = d.cells >= longPageCells
			d.piece(&d.current)
			if d.failed {
				return cmp.Or(d.unread, ErrMalformed)
			}
			if wanted(d.slot, d.slot) {
				if err := d.visit(visit); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (d *decoder) release() {
	clear(d.shapes)
	clear(d.layoutPages)
	if d.knownSize > knownBytes {
		clear(d.known)
		clear(d.columns)
		d.maker.reset()
		d.knownSize = 0
	}
	d.source, d.unread, d.bytes = nil, nil, nil
	d.piecePages, d.layoutPages, d.unpacked = d.piecePages[:0], d.layoutPages[:0], d.unpacked[:0]
	decoders.Put(d)
}

func (d *decoder) open(source Source, slots []uint32) error {
	size := source.Size()
	front, err := source.Slice(0, min(size, 1+binary.MaxVarintLen32))
	if err != nil {
		return err
	}
	c := varint.NewReader(front)
	known := c.UpTo(fineVersion) >= firstVersion
	length := int(c.UpTo(int64(size)))
	at := len(front) - len(c.Rest()) + length
	if !known || c.Err() != nil || at > size {
		return ErrMalformed
	}
	index, err := source.Slice(at-length, at)
	if err != nil {
		return err
	}
	c = varint.NewReader(index)
	d.source, d.blockEnd = source, c.Int()
	split := int(c.UpTo(int64(length)))
	d.layouts = c.UpTo(int64(length) * layoutsPerPage)
	at = d.findPieces(c, split, slots, at, size)
	for range (d.layouts + layoutsPerPage - 1) / layoutsPerPage {
		from := at
		at += int(c.UpTo(int64(size - at)))
		d.layoutPages = append(d.layoutPages, page{from: from, to: at})
	}
	if c.Err() != nil || at != size {
		return ErrMalformed
	}
	return nil
}

// findPieces reads the index of so many pages of pieces, of which the first starts at an offset, and returns where the last ends.
func (d *decoder) findPieces(index *varint.Reader, pages int, slots []uint32, at, size int) int {
	entries, read := index.Rest(), 0
	var before page
	// A page's last slot follows from the next one's first.
	takeBefore := func(lastSlot uint32) {
		for len(slots) > 0 && slots[0] < before.firstSlot {
			slots = slots[1:]
		}
		if slots == nil || len(slots) > 0 && slots[0] <= lastSlot {
			before.lastSlot = lastSlot
			d.piecePages = append(d.piecePages, before)
		}
	}
	for i := 0; i < pages; i++ {
		if slots != nil && read < len(entries) {
			passed, slot, bytes := passOver(entries[read:], pages-1-i, before.firstSlot, slots)
			i, read, before.firstSlot, at = i+passed, read+usualEntryBytes*passed, slot, at+bytes
			if passed > 0 {
				before.from, before.to = at-usualLength(entries[read-usualEntryBytes:]), at
			}
		}
		var step, length uint64
		step, read = varint.At(entries, read)
		length, read = varint.At(entries, read)
		if step>>1 > uint64(^before.firstSlot) || at > size || length > uint64(size-at) {
			index.Fail()
			return at
		}
		first, goesOn := before.firstSlot+uint32(step>>1), step&1 != 0
		if i > 0 {
			takeBefore(first - uint32(one(!goesOn)))
		}
		before.from, before.to, before.firstSlot = at, at+int(length), first
		at = before.to
	}
	if pages > 0 {
		takeBefore(^uint32(0))
	}
	index.Take(read)
	return at
}

// usualEntryBytes is what nearly all of the thousands of entries in a crowd's index take: a step of one byte, and a length of two.
const usualEntryBytes = 3

func usualLength(entry []byte) int { return int(entry[1]&0x7f) | int(entry[2])<<7 }

// passOver counts up to so many usual entries whose pages begin before all of the slots, given where the page before them does.
// It also returns where the last of them begins, and their pages' length.
func passOver(entries []byte, most int, slot uint32, slots []uint32) (passed int, last uint32, bytes int) {
	at, until := uint64(slot), uint64(math.MaxUint32)
	if len(slots) > 0 {
		until = uint64(slots[0])
	}
	for ; passed < most && len(entries) >= usualEntryBytes; entries = entries[usualEntryBytes:] {
		next := at + uint64(entries[0]>>1)
		if entries[0]|^entries[1]|entries[2] >= 0x80 || next >= until {
			break
		}
		passed, at, bytes = passed+1, next, bytes+usualLength(entries)
	}
	return passed, uint32(at), bytes
}

func (d *decoder) shape(id int64) *shape {
	if s := d.shapes[id]; s != nil || id < 0 || id >= d.layouts {
		return s
	}
	pg := &d.layoutPages[id/layoutsPerPage]
	if pg.layouts == nil {
		var packed []byte
		packed, d.unread = d.source.Slice(pg.from, pg.to)
		if d.unread != nil {
			return nil
		}
		size, err := s2.DecodedLen(packed)
		if err != nil || size > layoutsPerPage*maxLayoutBytes {
			return nil
		}
		plain, err := s2.Decode(d.space(size), packed)
		if err != nil {
			return nil
		}
		// A layout that is cut short is left empty, and does not parse.
		c := varint.NewReader(plain)
		pg.layouts = make([][]byte, layoutsPerPage)
		for i := range pg.layouts {
			pg.layouts[i] = c.Take(int(c.UpTo(maxLayoutBytes)))
		}
	}
	s := &shape{encoded: pg.layouts[id%layoutsPerPage]}
	tracks := afterRelay(s.encoded)
	var met bool
	if s.columns, met = d.columns[string(tracks)]; !met {
		if !d.parse(s) {
			return nil
		}
		s.columns = d.maker.make(s.layout, int(id)).columns
		d.columns[string(tracks)], d.knownSize = s.columns, d.knownSize+len(tracks)
	}
	d.shapes[id] = s
	return s
}

// afterRelay returns a layout's bytes without the relay's name, with which they begin.
func afterRelay(layout []byte) []byte {
	c := varint.NewReader(layout)
	c.Take(int(c.UpTo(maxLayoutBytes)))
	return c.Rest()
}

// parse gives a shape its layout, and reports whether that is valid.
func (d *decoder) parse(s *shape) bool {
	if s.layout = d.known[string(s.encoded)]; s.layout == nil {
		layout, err := report.ParseLayout(s.encoded)
		if err != nil {
			return false
		}
		s.layout, d.known[layout.Encoded], d.knownSize = layout, layout, d.knownSize+len(s.encoded)
	}
	return true
}

// space returns memory for a page of layouts, which is left alone until the decoder is released.
func (d *decoder) space(size int) []byte {
	const mostSpare = 1 << 20
	if cap(d.unpacked)-len(d.unpacked) < size {
		d.unpacked = make([]byte, 0, max(size, min(2*cap(d.unpacked), mostSpare)))
	}
	used := len(d.unpacked)
	d.unpacked = d.unpacked[:used+size]
	return d.unpacked[used : used+size : used+size]
}

func (d *decoder) visit(visit func(*Entry) error) error {
	p, row, fine := &d.current, 0, d.current.fine
	var at cursor
	for n := range p.runs {
		r := &p.runs[n]
		if r.shape.layout == nil && !d.parse(r.shape) {
			return ErrMalformed
		}
		for i := range r.rows {
			d.entry.Slot, d.entry.Layout, d.entry.Row = d.slot, r.shape.layout, &d.row
			if !p.getHead(row, &at, &d.entry) {
				return ErrMalformed
			}
			d.row.Values = sized(d.row.Values, len(r.shape.columns))
			r.get(i, d.row.Values)
			for ; len(fine) > 0 && fine[0].row == row; fine = fine[1:] {
				if !fine[0].restore(&d.row) {
					return ErrMalformed
				}
			}
			if err := visit(&d.entry); err != nil {
				return err
			}
			row++
		}
	}
	return nil
}
