package scan

import (
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lib/apierr"
)

// Heeding is a Lane whose asker may stop waiting.
type Heeding interface {
	// GivenUp says why nobody waits for the answer any more, if so.
	GivenUp() error
}

func givenUp(lane Lane) func() error {
	if heeding, is := lane.(Heeding); is {
		return heeding.GivenUp
	}
	return func() error { return nil }
}

// Changing is a Lane that stands still only while an answer is drafted.
type Changing interface {
	// Again runs a reader while the lane stands still once more. It may do so several times, and only the last counts.
	Again(read func() error) error
}

func again(lane Lane, read func() error) error {
	if changing, is := lane.(Changing); is {
		return changing.Again(read)
	}
	return read()
}

// MostGridLines bounds the streams, and the troubled streams on relays, in one lane's answer to a grid. Each takes about
// 2 KB on its way to the asker. It is a meeting of 500 on 150 relays, or a full lane whose viewers all have ids of their own.
const MostGridLines = 150_000

// ErrManyNames refuses a question that would not fit in memory.
var ErrManyNames = apierr.New(apierr.TooLarge, "this room's reports name far more tracks or relays than a room has; "+
	"all viewers must give a track the same id, and a relay the same name. A shorter span may still be answered")

// Ask puts a question to a lane.
func Ask(q *Question, lane Lane) (*Answer, error) {
	a, err := Draft(q, lane)
	if err != nil {
		return nil, err
	}
	return a, a.Finish(givenUp(lane))
}

// sender is what an Uplink is made from.
type sender struct {
	grid timeline.Grid
	Packed
}

// Finish completes a draft, unless its asker has given up. The lane may change meanwhile.
func (a *Answer) Finish(givenUp func() error) (err error) {
	for i := range a.senders {
		if err := givenUp(); err != nil {
			return err
		}
		s := &a.senders[i]
		a.Uplinks = append(a.Uplinks, timeline.UplinkOf(s.grid, &s.Session, s.Rows.Unpack()))
	}
	if a.settle != nil {
		a.Toll, err = a.settle()
	}
	a.senders, a.settle = nil, nil
	return err
}
