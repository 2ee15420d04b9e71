package lane

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/core/clock"
	"example.com/freezeframe/internal/core/roster"
	"example.com/freezeframe/report"
)

// State is a lane, but for its roster, its stretches and the records of the departed, as plain values to store.
type State struct {
	_                        struct{} `cbor:",toarray"`
	Watermark, Tide, Opening int64
	LateReports              []int64
	LateSeconds              []lateSecond
	LateSessions             []lateSession
	Layouts                  [][]byte
	// Sessions has the records of the Seated.
	Seated   int
	Sessions []byte
	// DepartedBytes is the length of the other records, and Silent how many of those hold the watermark.
	DepartedBytes, Silent int
}

type waitingState struct {
	_      struct{} `cbor:",toarray"`
	Seq    int64
	Layout int64
	Row    []byte
	At     clock.Placement
	Late   bool
}

// Snapshot is a lane at one moment. It stays as it is when the lane changes.
type Snapshot struct {
	state     State
	sessions  []session
	frontiers []int64
	departed  []byte
	kept      int
}

// Snapshot does little but copy memory, as the whole shard waits for it.
func (l *Lane) Snapshot() *Snapshot {
	d := l.departed
	c := &Snapshot{
		state: State{
			Watermark: l.watermark, Tide: l.tide, Opening: l.opening,
			LateReports: l.lateReports.ends, LateSeconds: l.lateReports.seconds, LateSessions: l.lateSessions,
			Seated: len(l.sessions), DepartedBytes: len(d.records), Silent: l.silent,
		},
		sessions: slices.Clone(l.sessions), frontiers: slices.Clone(l.frontiers), departed: slices.Clip(d.records), kept: d.kept,
	}
	for seat := range c.sessions {
		s := &c.sessions[seat]
		if s.ledger.Gaps() > 0 {
			s.ledger = s.ledger.Clone()
		}
		if s.loose != nil {
			s.loose = &loose{Stamps: slices.Clone(s.loose.Stamps), Waiting: slices.Clone(s.loose.Waiting)}
		}
	}
	return c
}

// Departed returns the records of the departed, and how many of their bytes the lane's last Seal left as they were.
func (c *Snapshot) Departed() (records []byte, kept int) { return c.departed, c.kept }

// State returns the snapshot as values to store.
func (c *Snapshot) State() *State {
	const usualBytes = 28
	state, numbers := c.state, map[*report.Layout]int64{}
	number := func(layout *report.Layout) int64 {
		n, known := numbers[layout]
		if !known {
			state.Layouts = append(state.Layouts, []byte(layout.Encoded))
			n = int64(len(state.Layouts))
			numbers[layout] = n
		}
		return n
	}
	out, before := coder{data: make([]byte, 0, usualBytes*len(c.sessions))}, new(session)
	for seat := range c.sessions {
		r := record{session: c.sessions[seat], frontier: c.frontiers[seat]}
		if r.form != nil {
			r.layout = number(r.form.layout)
		}
		for i := range r.loose.waiting() {
			w := &r.loose.Waiting[i]
			r.waiting = append(r.waiting, waitingState{Seq: w.Seq, Layout: number(w.Layout), Row: w.Row, At: w.At, Late: w.Late})
		}
		out.record(&r, before.slot, before.heard)
		before = &c.sessions[seat]
	}
	state.Sessions = out.data
	return &state
}

var errState = errors.New("a lane's state is malformed, or does not fit its roster")

// Restore returns the lane that had this roster, state and records, with nothing in its open stretch.
// It keeps them, and ignores what follows the records.
func Restore(sessions *roster.Roster, state *State, departed []byte) (*Lane, error) {
	l := New(state.Watermark, state.Opening)
	l.tide, l.lateReports, l.lateSessions = state.Tide, lateReports{slices.Clip(state.LateReports), state.LateSeconds}, slices.Clip(state.LateSessions)
	l.roster = sessions
	if uint(state.Seated) > uint(l.roster.Len()) || uint(state.DepartedBytes) > uint(len(departed)) {
		return nil, errState
	}
	const unfilled = 1<<32 - 1
	l.seats = slices.Repeat(seating{unfilled}, l.roster.Len())
	if !l.restoreDeparted(departed[:state.DepartedBytes], state.Silent) || !l.restoreSeated(state) || slices.Contains(l.seats, unfilled) {
		return nil, errState
	}
	l.open.seats, l.departed.void = l.seats, len(l.departed.offsets)+len(l.sessions)-len(l.seats)
	return l, nil
}

func (l *Lane) restoreDeparted(records []byte, silent int) (ok bool) {
	d := l.departed
	d.records, l.silent, d.kept, d.sealed = slices.Clip(records), silent, len(records), len(records)
	for in := (coder{reading: true, data: records}); in.at < len(records); {
		d.offsets = append(d.offsets, uint32(in.at))
		slot := in.skipFramed()
		if in.failed || uint64(slot) >= uint64(len(l.seats)) {
			return false
		}
		l.seats[slot] = unseated + uint32(len(d.offsets)-1)
	}
	return true
}

func (l *Lane) restoreSeated(state *State) (ok bool) {
	named := []*form{nil}
	for _, encoded := range state.Layouts {
		known, err := l.forms.intern(encoded)
		if err != nil {
			return false
		}
		named = append(named, known)
	}
	l.sessions, l.frontiers, l.open.newest = make([]session, state.Seated), make([]int64, state.Seated), make([]position, state.Seated)
	l.irregular = make([]bool, state.Seated)
	in, before := coder{reading: true, data: state.Sessions}, new(session)
	for seat := range l.sessions {
		var r record
		in.record(&r, before.slot, before.heard)
		if in.failed || int(r.slot) >= len(l.seats) || uint64(r.layout) >= uint64(len(named)) {
			return false
		}
		for _, w := range r.waiting {
			if uint64(w.Layout-1) >= uint64(len(state.Layouts)) {
				return false
			}
			saved := Saved{Layout: named[w.Layout].layout, Row: w.Row, At: w.At, Late: w.Late, Loose: true}
			r.loose.Waiting = append(r.loose.Waiting, waiting{w.Seq, named[w.Layout], saved})
		}
		r.form, before = named[r.layout], &l.sessions[seat]
		l.sessions[seat], l.seats[r.slot] = r.session, uint32(seat)
		l.setFrontier(uint32(seat), r.frontier)
		l.waiting += len(r.waiting)
	}
	return true
}
