package offline

import (
	"sync"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// entry is one report. It has no pointers, so the garbage collector skips millions of them.
type entry struct {
	end     int64 // with err, the placement, once the room is built
	err     int32
	seq     int32
	layout  uint32
	page    uint32
	offset  uint32
	size    uint16
	late    bool
	anchors bool
}

const pageBytes = 1 << 20

// rowStore holds the bytes of rows in pages that never move, and each layout once.
type rowStore struct {
	pages [][]byte

	interning sync.Mutex
	layouts   []*report.Layout
	numbers   map[string]uint32
}

func (s *rowStore) put(e *entry, row []byte) {
	last := len(s.pages) - 1
	if last < 0 || len(s.pages[last])+len(row) > cap(s.pages[last]) {
		// The first pages are small, as a grader makes thousands of small recordings.
		size := max(len(row), pageBytes>>max(0, 5-len(s.pages)))
		s.pages, last = append(s.pages, make([]byte, 0, size)), last+1
	}
	e.page, e.offset = uint32(last), uint32(len(s.pages[last]))
	s.pages[last] = append(s.pages[last], row...)
}

func (s *rowStore) bytes(e *entry) []byte { return s.pages[e.page][e.offset:][:e.size] }

// decode reads back a row that this package encoded from a valid report.
func (s *rowStore) decode(e *entry, row *report.Row) *report.Layout {
	layout := s.layouts[e.layout]
	mustHold(row.Decode(s.bytes(e), layout.Columns))
	return layout
}

func mustHold(err error) {
	if err != nil {
		panic("offline: a valid report did not survive its binary form: " + err.Error())
	}
}

func (s *rowStore) intern(encoded []byte) (number uint32, key string) {
	s.interning.Lock()
	defer s.interning.Unlock()
	number, known := s.numbers[string(encoded)]
	if !known {
		layout, err := report.ParseLayout(encoded)
		mustHold(err)
		if s.numbers == nil {
			s.numbers = map[string]uint32{}
		}
		number = uint32(len(s.layouts))
		s.layouts, s.numbers[layout.Encoded] = append(s.layouts, layout), number
	}
	return number, s.layouts[number].Encoded
}

// batch is a recording.Sink. Prepare does all that needs no shared state.
type batch struct {
	rooms   *Rooms
	lines   []prepared
	rows    []byte
	layouts map[string]uint32
	layout  []byte
	row     report.Row
}

type prepared struct {
	at            recording.Position
	room, session string
	registration  *report.Session // or else entry is a report
	entry         entry
}

func (rs *Rooms) newBatch() *batch { return &batch{rooms: rs, layouts: map[string]uint32{}} }

func (b *batch) Prepare(at recording.Position, line *recording.Line) {
	p := prepared{at: at, room: line.Room, session: line.Session.ID, entry: entry{late: line.Late}}
	if line.IsReport {
		b.encode(&p.entry, &line.Report)
	} else {
		p.registration = new(line.Session)
	}
	b.lines = append(b.lines, p)
}

func (b *batch) encode(e *entry, r *report.Report) {
	b.layout = report.AppendLayout(b.layout[:0], r)
	var known bool
	if e.layout, known = b.layouts[string(b.layout)]; !known {
		var key string
		e.layout, key = b.rooms.rows.intern(b.layout)
		b.layouts[key] = e.layout
	}
	b.row.Set(r)
	start := len(b.rows)
	b.rows = b.row.Append(b.rows)
	e.seq, e.size, e.end = int32(r.Seq), uint16(len(b.rows)-start), r.T
	if stamp := clock.StampOf(&b.row.Head); stamp.Anchored {
		e.end, e.anchors = stamp.Own.End, true
	}
}

func (b *batch) Commit() {
	rs, rows := b.rooms, b.rows
	rs.committing.Lock()
	defer rs.committing.Unlock()
	for i := range b.lines {
		p := &b.lines[i]
		s := rs.session(p.room, p.session, p.at)
		if p.registration != nil {
			s.register(p.registration, p.entry.late)
			continue
		}
		rs.rows.put(&p.entry, rows[:p.entry.size])
		rows = rows[p.entry.size:]
		s.reports = append(s.reports, p.entry)
		if rs.claimedEnd = max(rs.claimedEnd, p.entry.end); p.entry.anchors {
			rs.anchoredEnd = max(rs.anchoredEnd, p.entry.end)
		}
	}
	b.lines, b.rows = b.lines[:0], b.rows[:0]
}
