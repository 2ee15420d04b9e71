package lane

import (
	"encoding/binary"
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/report"
)

// maxGuessBytes bounds the space set aside for a session because of one large backlog.
const maxGuessBytes = 16 << 10

// Saved is one saved report.
type Saved struct {
	Layout *report.Layout
	Row    []byte
	At     clock.Placement
	Late   bool
	Loose  bool // placed from its neighbours

	// plain says that no track has a sign. Windows then need only dur and hidden, and not the row.
	plain, hidden bool
	dur           uint16
}

// Decode decodes the row into row and returns it. Save has checked that it decodes.
func (s *Saved) Decode(row *report.Row) *report.Row {
	if err := row.Decode(s.Row, s.Layout.Columns); err != nil {
		panic("lane: a saved row does not decode: " + err.Error())
	}
	return row
}

// Stretch is the reports that a lane settled between two seals, whatever their times.
type Stretch struct {
	series  []series // by seat
	ends    clock.Span
	reports int
	windows windows
	seats   seating
	layouts []*report.Layout // that the series name
}

// series packs one session's reports into bytes that the garbage collector need not scan.
type series struct {
	packed []byte
	layout *report.Layout // of the newest
	slot   uint32
	// guess is how many bytes the session put in the stretch before, and so will put in this one.
	guess uint32
}

func (s *series) successor() series {
	return series{slot: s.slot, guess: uint32(min(len(s.packed), maxGuessBytes))}
}

// A packed report is its end, a word of fields, the index of its layout if that has changed, and the row.
const (
	packedLate = 1 << iota
	packedLoose
	packedPlain
	packedHidden
	packedNextLayout

	durShift, durBits   = 5, 11  // holds window.PlainDur
	sizeShift, sizeBits = 16, 17 // holds a row of the most tracks, with every varint padded
	errShift            = 33
	packedHead          = 8 + 8
)

func flagIf(on bool, flag uint64) uint64 {
	if on {
		return flag
	}
	return 0
}

func (s *Stretch) add(seat uint32, saved *Saved) {
	to := &s.series[seat]
	fields := flagIf(saved.Late, packedLate) | flagIf(saved.Loose, packedLoose) | flagIf(saved.plain, packedPlain) |
		flagIf(saved.hidden, packedHidden) | flagIf(to.layout != saved.Layout, packedNextLayout) |
		uint64(saved.dur)<<durShift | uint64(len(saved.Row))<<sizeShift | uint64(saved.At.Err)<<errShift
	if size := packedHead + 4 + len(saved.Row); cap(to.packed)-len(to.packed) < size {
		to.grow(size)
	}
	at := len(to.packed)
	free := to.packed[at:cap(to.packed)]
	binary.LittleEndian.PutUint64(free, uint64(saved.At.End))
	binary.LittleEndian.PutUint64(free[8:], fields)
	size := packedHead
	if to.layout != saved.Layout {
		binary.LittleEndian.PutUint32(free[size:], uint32(len(s.layouts)))
		to.layout, s.layouts, size = saved.Layout, append(s.layouts, saved.Layout), size+4
	}
	to.packed = to.packed[:at+size+copy(free[size:], saved.Row)]
	s.reports++
	s.ends = s.ends.Cover(clock.Instant(saved.At.End))
	s.windows.fellBehind(seat)
}

// grow makes room for a report of some size. It sets little aside, as stretches are most of a node's memory.
func (s *series) grow(size int) {
	const newcomerReports = 8
	room := max(len(s.packed)/2, min(newcomerReports*size, maxGuessBytes))
	if s.packed == nil {
		room = max(room, int(s.guess))
	}
	// Growing from nothing rounds up to what the allocator gives anyway.
	s.packed = append(slices.Grow([]byte(nil), len(s.packed)+room+size), s.packed...)
}

// Ends covers the corrected ends of the stretch's reports. It is empty if there are none.
func (s *Stretch) Ends() clock.Span { return s.ends }

// Reports counts the stretch's reports.
func (s *Stretch) Reports() int { return s.reports }

// Slots is above every slot that has a report in the stretch.
func (s *Stretch) Slots() uint32 { return uint32(len(s.seats)) }

// Each visits one session's reports in the order in which they settled. Their rows never change.
func (s *Stretch) Each(slot uint32, visit func(*Saved)) {
	if slot >= s.Slots() {
		return
	}
	if seat, seated := s.seats.of(slot); seated && len(s.series[seat].packed) > 0 {
		for read, saved := (cursor{}), new(Saved); s.next(&s.series[seat], &read, saved); {
			visit(saved)
		}
	}
}

// cursor is how much of a series has been read, and the layout that holds there.
type cursor struct{ bytes, layout uint32 }

// next reads the report at a cursor, if there is one, and moves the cursor on.
func (s *Stretch) next(from *series, read *cursor, saved *Saved) bool {
	b := from.packed[read.bytes:]
	if len(b) < packedHead {
		return false
	}
	fields, start := binary.LittleEndian.Uint64(b[8:]), packedHead
	if fields&packedNextLayout != 0 {
		read.layout, start = binary.LittleEndian.Uint32(b[start:]), start+4
	}
	end := start + int(fields>>sizeShift&(1<<sizeBits-1))
	saved.Layout, saved.Row, read.bytes = s.layouts[read.layout], b[start:end:end], read.bytes+uint32(end)
	saved.At = clock.Placement{End: int64(binary.LittleEndian.Uint64(b)), Err: int32(fields >> errShift)}
	saved.Late, saved.Loose = fields&packedLate != 0, fields&packedLoose != 0
	saved.plain, saved.hidden, saved.dur = fields&packedPlain != 0, fields&packedHidden != 0, uint16(fields>>durShift&(1<<durBits-1))
	return true
}

// Frozen returns the stretch's reports as they are now, to read while the lane goes on.
func (s *Stretch) Frozen() *Stretch {
	return &Stretch{series: slices.Clone(s.series), seats: slices.Clone(s.seats), layouts: s.layouts, ends: s.ends, reports: s.reports}
}
