// Package offline holds recordings in memory, so that the query service can judge them with no cluster.
//
// Reports are kept as binary rows, about a tenth of their JSON. A room is
// deduplicated, placed and windowed only when it is first asked about.
package offline

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

// Options are for experiments. The zero value judges as the cluster does.
type Options struct {
	// LaneSize is the most sessions in a lane. No finding depends on it.
	LaneSize int
	// RawClocks believes each report's own t, to show what clock correction is worth.
	RawClocks bool
	// RelaysLag, if set, keeps the relays' watermarks so many ms behind the End, so that recent incidents are judged as in a live cluster.
	RelaysLag int64
	// PanelFrom, if set, takes the place of panel.From, as it does in a cluster that is built for a test.
	PanelFrom int
}

// defaultLaneSize gives a keynote enough lanes to be built on every core.
const defaultLaneSize = 2048

// Rooms is a query.Rooms in memory. Questions may run together, and so may
// additions, but not one with the other. Adding after a question is fine.
type Rooms struct {
	cohorts cohorts
	options Options
	rooms   map[string]*room
	relays  map[string]*relay
	// exportedTotals is the lines that have the totals of all relays. They may repeat each other.
	exportedTotals []relayvote.Tally
	rows           rowStore
	// The latest end of a report that has time exchanges, and the latest t of any.
	anchoredEnd, claimedEnd int64

	committing sync.Mutex
	batches    sync.Pool
}

type room struct {
	id       string
	sessions []*session // in order of first mention
	byID     map[string]*session
	// keptFrom is the time before which its export may lack reports, or 0.
	keptFrom int64

	building sync.Mutex
	// Both are nil after a change.
	built   lanes
	tallies map[string][]relayvote.Tally // by relay
}

type session struct {
	report.Session
	registered, late bool
	firstSeen        recording.Position
	reports          []entry
	room             *room
	// relay is the last one that it voted on.
	relay string
}

// New returns a set of no rooms.
func New(options Options) *Rooms {
	options.LaneSize = cmp.Or(options.LaneSize, defaultLaneSize)
	rs := &Rooms{options: options, rooms: map[string]*room{}, relays: map[string]*relay{}}
	rs.batches.New = func() any { return rs.newBatch() }
	return rs
}

// Load adds a recording, plain or gzipped. Errors name the file and line.
func (rs *Rooms) Load(ctx context.Context, file string, r io.Reader) error {
	if err := recording.ReadParallel(ctx, file, r, func() recording.Sink { return rs.newBatch() }); err != nil {
		return err
	}
	if len(rs.rooms) == 0 {
		return fmt.Errorf("%s is empty", file)
	}
	var stray *session
	var strayRoom string
	for id, room := range rs.rooms {
		if s := room.unregistered(); s != nil && (stray == nil || s.firstSeen.Line < stray.firstSeen.Line) {
			stray, strayRoom = s, id
		}
	}
	if stray != nil {
		return stray.firstSeen.Wrap(errUnregistered(strayRoom, stray))
	}
	return nil
}

func (r *room) unregistered() *session {
	for _, s := range r.sessions {
		if !s.registered {
			return s
		}
	}
	return nil
}

func errUnregistered(room string, s *session) error {
	return fmt.Errorf(`session %q of room %q has reports, but no line with "type": "session" says whose it is`, s.ID, room)
}

// Add adds one line. Lines may come in any order, and of duplicates the first stands. It keeps nothing of the line.
func (rs *Rooms) Add(line *recording.Line) error {
	if err := line.Validate(); err != nil {
		return err
	}
	b := rs.batches.Get().(*batch)
	defer rs.batches.Put(b)
	b.Prepare(recording.Position{}, line)
	b.Commit()
	return nil
}

// AddSession is Add for a registration.
func (rs *Rooms) AddSession(room string, s *report.Session) error {
	return rs.Add(&recording.Line{Room: room, Session: *s})
}

// AddReport is Add for a report that was not late.
func (rs *Rooms) AddReport(room, session string, r *report.Report) error {
	return rs.Add(&recording.Line{Room: room, IsReport: true, Session: report.Session{ID: session}, Report: *r})
}

func (rs *Rooms) session(roomID, id string, at recording.Position) *session {
	r := rs.rooms[roomID]
	if r == nil {
		r = &room{id: roomID, byID: map[string]*session{}}
		rs.rooms[roomID] = r
	}
	r.built, r.tallies = nil, nil
	s := r.byID[id]
	if s == nil {
		s = &session{Session: report.Session{ID: id}, firstSeen: at, room: r}
		r.byID[id], r.sessions = s, append(r.sessions, s)
	}
	return s
}

func (s *session) register(as *report.Session, late bool) {
	if !s.registered {
		s.Session, s.registered, s.late = *as, true, late
	}
	s.late = s.late && late
	s.JoinedAt, s.LeftAt = cmp.Or(s.JoinedAt, as.JoinedAt), cmp.Or(as.LeftAt, s.LeftAt)
	s.Remark = s.Then(as.Remark)
}

// End is when the latest report ends. It stands for "now" in a recording.
func (rs *Rooms) End() time.Time { return time.UnixMilli(cmp.Or(rs.anchoredEnd, rs.claimedEnd)) }

// PanelFrom makes the rooms a query.Panels.
func (rs *Rooms) PanelFrom() int { return cmp.Or(rs.options.PanelFrom, panel.From) }

// Service returns a query service on these rooms, for which now is their End.
func (rs *Rooms) Service() *query.Service { return query.New(rs, rs.End) }

// Open returns a room as it is now.
func (rs *Rooms) Open(_ context.Context, id string) (query.Room, error) {
	r := rs.rooms[id]
	if r == nil {
		return nil, apierr.New(apierr.UnknownRoom, "There is no room %q in the recording.", id)
	}
	r.building.Lock()
	defer r.building.Unlock()
	if r.built == nil {
		if s := r.unregistered(); s != nil {
			return nil, errUnregistered(id, s)
		}
		r.built = rs.build(r.sessions)
	}
	return r.built, nil
}
