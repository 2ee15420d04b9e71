package scan

import (
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
)

// A question on the panel gets the answer of a room that has no other sessions. So it does not matter which lanes hold them.
// A lane that has only the panel's answers as usual. A mixed one answers as a smaller lane, with a roster of those sessions
// and windows that are made of their reports alone.

// Mixed is a Lane that can have both sessions of the panel and others.
type Mixed interface {
	// PanelWindows is Windows for the panel's reports, under their slots in its own roster. Its sets are whole.
	PanelWindows(ends clock.Span) ([]*summary.Set, error)
}

// MixedCaching is a Mixed lane that is a window.Caching for its panel too.
type MixedCaching interface {
	window.Caching
	window.Unlocking
	// PanelOutline is Outline for PanelWindows.
	PanelOutline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool)
}

var errNotMixed = errors.New("this kind of lane cannot answer for the panel alone")

// panelOf returns a lane that has only the panel's sessions, as far as a question on windows can tell.
func panelOf(lane Lane) Lane {
	picked := lane.Roster().Panel()
	if len(picked.Slots) == lane.Roster().Len() {
		return lane
	}
	n := narrowed{lane, picked.Slots, picked.Roster()}
	if caching, is := lane.(MixedCaching); is {
		return narrowedCaching{n, caching}
	}
	return n
}

// narrowed has none of the quicker ways of its Lane, as what those keep is of everybody.
type narrowed struct {
	Lane
	slots  []uint32
	roster *roster.Roster
}

func (n narrowed) Roster() *roster.Roster { return n.roster }

func (n narrowed) Reports(slot uint32, ends clock.Span) (account.Rows, error) {
	return n.Lane.Reports(n.slots[slot], ends)
}

func (n narrowed) Windows(need *summary.Need) ([]*summary.Set, error) { return n.sets(need.Ends) }

func (n narrowed) Counts(ends clock.Span, _ summary.Detail) ([]*summary.Counts, error) {
	sets, err := n.sets(ends)
	return summary.CountsOf(sets), err
}

func (n narrowed) sets(ends clock.Span) ([]*summary.Set, error) {
	if ends.Empty() || len(n.slots) == 0 {
		return nil, nil
	}
	mixed, is := n.Lane.(Mixed)
	if !is {
		return nil, errNotMixed
	}
	return mixed.PanelWindows(ends)
}

// narrowedCaching shares no raster with its lane, as those go by the roster.
type narrowedCaching struct {
	narrowed
	MixedCaching
}

func (n narrowedCaching) Outline(ends clock.Span) (stored []uint64, unsealed []*summary.Set, known bool) {
	return n.PanelOutline(ends)
}

// Of returns one participant's.
func (as Accounts) Of(participant string) Accounts {
	return slices.DeleteFunc(slices.Clone(as), func(a Packed) bool { return a.Session.Participant != participant })
}
