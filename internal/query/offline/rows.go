package offline

import (
	"sync"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/diagnosis/relaysign"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// entry is one report. It has no pointers, so the garbage collector skips millions of them.
type entry struct {
	end     int64 // with err, the placement, once the room is built
	second  int64 // to which it is dated
	err     int32
	seq     int32
	layout  uint32
	page    uint32
	offset  uint32
	size    uint16
	late    bool
	anchors bool
	// told says that a line gave the placement.
	told bool
	sign relayvote.Sign
	// It votes in so many seconds, of which the first is so many after its own.
	votes, firstVote int8
	harm             relaysign.Harm
	strained         bool
	vanished         bool
	// mark is of what the report received, and sendingMark of what it sent.
	mark, sendingMark cohort.Flags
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

type knownLayout struct {
	*report.Layout
	number             uint32
	votes, unconnected bool
}

func (s *rowStore) intern(encoded []byte) knownLayout {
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
	return knownLayout{s.layouts[number], number, relaysign.Votes(s.layouts[number]), relaysign.Unconnected(s.layouts[number])}
}

// batch is a recording.Sink. Prepare does all that needs no shared state.
type batch struct {
	rooms   *Rooms
	lines   []prepared
	rows    []byte
	layouts map[string]knownLayout
	layout  []byte
	row     report.Row
}

type prepared struct {
	at            recording.Position
	room, session string
	// Without either, entry is a report, on this relay if it has a sign.
	registration *report.Session
	keptFrom     int64
	evidence     *recording.Evidence
	relay        string
	entry        entry
}

func (rs *Rooms) newBatch() *batch { return &batch{rooms: rs, layouts: map[string]knownLayout{}} }

func (b *batch) Prepare(at recording.Position, line *recording.Line) {
	p := prepared{at: at, room: line.Room, session: line.Session.ID, entry: entry{late: line.Late}}
	switch {
	case line.Evidence != nil:
		p.evidence = line.Evidence
	case line.IsReport:
		p.relay = b.encode(&p.entry, &line.Report).Shape.Relay
		if at := line.Placed; at != nil && !p.entry.anchors {
			p.entry.end, p.entry.err, p.entry.told = at.End, at.Err, true
		}
	default:
		p.registration, p.keptFrom = new(line.Session), line.KeptFrom
	}
	b.lines = append(b.lines, p)
}

func (b *batch) encode(e *entry, r *report.Report) *report.Layout {
	b.layout = report.AppendLayout(b.layout[:0], r)
	layout, known := b.layouts[string(b.layout)]
	if !known {
		layout = b.rooms.rows.intern(b.layout)
		b.layouts[layout.Encoded] = layout
	}
	e.layout = layout.number
	b.row.Set(r)
	start := len(b.rows)
	b.rows = b.row.Append(b.rows)
	e.seq, e.size, e.end = int32(r.Seq), uint16(len(b.rows)-start), r.T
	stamp := clock.StampOf(&b.row.Head)
	if stamp.Anchored {
		e.end, e.anchors = stamp.Own.End, true
	}
	e.sign = relayvote.NoSign
	if layout.votes {
		e.sign, e.harm = relaysign.Of(layout.Layout, &b.row)
		e.vanished = relaysign.Vanished(layout.Layout, &b.row, nil)
		e.mark = relaysign.CohortFlags(layout.Layout, &b.row, e.sign)
	}
	if layout.unconnected && relaysign.Overdue(&stamp) {
		e.sign = relayvote.Dark
	}
	e.sendingMark = relaysign.SendingFlags(layout.Layout, &b.row)
	e.second, e.strained = relaysign.Second(&stamp), relaysign.Strained(layout.Layout, &b.row)
	if e.sign != relayvote.NoSign {
		votes := relaysign.Seconds(&stamp)
		e.votes, e.firstVote = int8(votes.Len()), int8(votes.First-e.second) //nolint:gosec // only a report of a few seconds has a sign
	}
	return layout.Layout
}

func (b *batch) Commit() {
	rs, rows := b.rooms, b.rows
	rs.committing.Lock()
	defer rs.committing.Unlock()
	rs.cohorts.marks = nil
	for i := range b.lines {
		p := &b.lines[i]
		if p.evidence != nil {
			rs.addEvidence(p.evidence)
			continue
		}
		s := rs.session(p.room, p.session, p.at)
		if p.registration != nil {
			s.register(p.registration, p.entry.late)
			s.room.keptFrom = max(s.room.keptFrom, p.keptFrom)
			continue
		}
		rs.rows.put(&p.entry, rows[:p.entry.size])
		rows = rows[p.entry.size:]
		s.reports = append(s.reports, p.entry)
		if p.entry.sign != relayvote.NoSign && p.relay != s.relay && p.relay != "" {
			s.relay, rs.relay(p.relay).rooms[s.room] = p.relay, true
		}
		rs.claimedEnd = max(rs.claimedEnd, p.entry.end)
		if p.entry.anchors {
			rs.anchoredEnd = max(rs.anchoredEnd, p.entry.end)
		}
	}
	b.lines, b.rows = b.lines[:0], b.rows[:0]
}
