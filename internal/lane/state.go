package lane

import (
	"errors"
	"maps"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/report"
)

// State is a lane, but for its roster, its stretches and the records of the departed, as plain values to store.
type State struct {
	_                                       struct{} `cbor:",toarray"`
	Watermark, LogTime, Opening, Registered int64
	LateReports                             []int64
	LateSeconds                             []lateSecond
	LateSessions                            []lateSession
	Layouts                                 [][]byte
	// Sessions has the records of the Seated.
	Seated   int
	Sessions []byte
	// Silent is how many of the departed hold the watermark.
	Silent  int
	Slots   int
	Lengths Lengths
}

// Lengths is the sizes of the lists that are Stored.
type Lengths struct {
	_                struct{} `cbor:",toarray"`
	Roster, Departed int
}

// Lengths returns the sizes that the lane's lists have once all is stored.
func (l *Lane) Lengths() Lengths {
	return Lengths{Roster: l.enrolled.Len(), Departed: l.departed.trail.Len()}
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
	moved     map[uint32]int64
	remarks   []report.Remark // by seat, or nil if there are none
	// Roster and Departed are what is new in the lists that are Stored.
	Roster, Departed Tail
}

// Snapshot must follow Seal, with no change between. It does little but copy memory, as the whole shard waits for it.
func (l *Lane) Snapshot() *Snapshot {
	c := &Snapshot{
		state: State{
			Watermark: l.watermark, LogTime: l.logTime, Opening: l.opening, Registered: l.registered,
			LateReports: l.lateReports.ends, LateSeconds: l.lateReports.seconds, LateSessions: l.lateSessions,
			Seated: len(l.sessions), Silent: l.silent, Slots: len(l.seats), Lengths: l.Lengths(),
		},
		sessions: slices.Clone(l.sessions), frontiers: slices.Clone(l.frontiers), moved: maps.Clone(l.moved),
		Roster: l.enrolled.sealed, Departed: l.departed.trail.sealed,
	}
	for seat := range c.sessions {
		s := &c.sessions[seat]
		if l.roster.Remarked() {
			c.remarks = append(c.remarks, l.roster.Remark(l.numberOf(uint32(seat))))
		}
		if s.ledger.Gaps() > 0 {
			s.ledger = s.ledger.Clone()
		}
		if s.loose != nil {
			s.loose = &loose{Stamps: slices.Clone(s.loose.Stamps), Waiting: slices.Clone(s.loose.Waiting), Fixed: s.loose.Fixed}
		}
	}
	return c
}

// State returns the snapshot as values to store.
func (c *Snapshot) State() *State {
	const usualBytes = 32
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
	out := coder{data: make([]byte, 0, usualBytes*len(c.sessions))}
	for seat := range c.sessions {
		r := record{session: c.sessions[seat], frontier: c.frontiers[seat], moved: c.moved[c.sessions[seat].slot]}
		if c.remarks != nil {
			r.remark = c.remarks[seat]
		}
		if r.form != nil {
			r.layout = number(r.form.outline)
		}
		if r.loose.waiting() > 0 {
			r.ledger.Ends = r.loose.Fixed
		}
		for i := range r.loose.waiting() {
			w := &r.loose.Waiting[i]
			r.waiting = append(r.waiting, waitingState{Seq: w.Seq, Layout: number(w.form.outline), Row: w.Row, At: w.At, Late: w.Late})
		}
		out.framed(&r, state.LogTime)
	}
	state.Sessions = out.data
	return &state
}

var errState = errors.New("a lane's state is malformed, or does not fit its lists")

// Restore returns the whole lane that had this state and these lists, with nothing in its open stretch. It keeps them.
func Restore(state *State, stored Stored) (*Lane, error) {
	sessions, err := roster.Restore(stored.Roster, state.Slots)
	if err != nil || uint(state.Seated) > uint(state.Slots) || state.Lengths != (Lengths{Roster: len(stored.Roster), Departed: len(stored.Departed)}) {
		return nil, errState
	}
	l := New(state.Watermark, state.Opening)
	l.logTime, l.lateReports, l.lateSessions = state.LogTime, lateReports{slices.Clip(state.LateReports), state.LateSeconds}, slices.Clip(state.LateSessions)
	l.roster, l.enrolled, l.registered, l.silent = sessions, TrailAfter(len(stored.Roster)), state.Registered, state.Silent
	if state.Slots > 0 {
		l.joined = sessions.Stay(uint32(state.Slots - 1)).JoinedAt
	}
	const unfilled = 1<<32 - 1
	l.seats = slices.Repeat(seating{unfilled}, state.Slots)
	d := l.departed
	if !d.restore(stored.Departed, sessions, func(slot, number uint32) { l.seats[slot] = unseated + number }) ||
		!l.restoreSeated(state) || slices.Contains(l.seats, unfilled) {
		return nil, errState
	}
	l.open.seats, d.trail, d.count, d.void = l.seats, TrailAfter(len(stored.Departed)), len(d.offsets), len(d.offsets)+state.Seated-state.Slots
	return l, nil
}
