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
	_                                    struct{} `cbor:",toarray"`
	Watermark, Tide, Opening, Registered int64
	LateReports                          []int64
	LateSeconds                          []lateSecond
	LateSessions                         []lateSession
	Layouts                              [][]byte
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
	l.wake()
	d := l.departed
	c := &Snapshot{
		state: State{
			Watermark: l.watermark, Tide: l.tide, Opening: l.opening, Registered: l.registered,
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
		r := record{session: c.sessions[seat], frontier: c.frontiers[seat]}
		if r.form != nil {
			r.layout = number(r.form.layout)
		}
		for i := range r.loose.waiting() {
			w := &r.loose.Waiting[i]
			r.waiting = append(r.waiting, waitingState{Seq: w.Seq, Layout: number(w.Layout), Row: w.Row, At: w.At, Late: w.Late})
		}
		out.framed(&r, state.Tide)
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
	l.roster, l.registered, l.silent = sessions, state.Registered, state.Silent
	if uint(state.Seated) > uint(l.roster.Len()) || uint(state.DepartedBytes) > uint(len(departed)) {
		return nil, errState
	}
	const unfilled = 1<<32 - 1
	l.seats = slices.Repeat(seating{unfilled}, l.roster.Len())
	if !l.restoreDeparted(departed[:state.DepartedBytes]) || !l.restoreSeated(state) || slices.Contains(l.seats, unfilled) {
		return nil, errState
	}
	l.open.seats, l.departed.void = l.seats, len(l.departed.offsets)+state.Seated-len(l.seats)
	return l, nil
}
