package scan

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// A question on the panel gets the answer of a room that has no other sessions. So it does not matter which lanes hold them.
// A lane that has only the panel's answers as usual, and a mixed one answers from windows that are made of their reports alone.

// Mixed is a Lane that can have both sessions of the panel and others.
type Mixed interface {
	// PanelWindows is Windows, for the reports of the slots in the roster's Panel alone. Its sets are whole.
	PanelWindows(ends clock.Span) ([]*summary.Set, error)
}

var errNotMixed = errors.New("this kind of lane cannot answer for the panel alone")

// panelOf returns a lane whose windows and counts are the panel's.
func panelOf(lane Lane) Lane {
	if r := lane.Roster(); len(r.Panel()) == r.Len() {
		return lane
	}
	return narrowed{lane}
}

// narrowed has none of the quicker ways of its Lane, as what those keep is of everybody.
type narrowed struct{ Lane }

func (n narrowed) Windows(need *summary.Need) ([]*summary.Set, error) { return n.sets(need.Ends) }

func (n narrowed) Counts(ends clock.Span, _ summary.Detail) ([]*summary.Counts, error) {
	sets, err := n.sets(ends)
	return summary.CountsOf(sets), err
}

func (n narrowed) sets(ends clock.Span) ([]*summary.Set, error) {
	if ends.Empty() || len(n.Roster().Panel()) == 0 {
		return nil, nil
	}
	mixed, is := n.Lane.(Mixed)
	if !is {
		return nil, errNotMixed
	}
	return mixed.PanelWindows(ends)
}

// Of returns one participant's.
func (as Accounts) Of(participant string) Accounts {
	return slices.DeleteFunc(slices.Clone(as), func(a Packed) bool { return a.Session.Participant != participant })
}
