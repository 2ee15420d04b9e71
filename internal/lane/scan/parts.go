package scan

import (
	"reflect"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
)

// Accounted returns the participants whose accounts the question asks for, in a list of its own.
func (q *Question) Accounted() []string {
	if q.Accounts == nil {
		return nil
	}
	return slices.Clone(q.Accounts.Participants)
}

// OnlyAccountsAndWindows reports whether the question asks for nothing else, beside the count of late reports.
// It names the parts that are allowed, so that a part which is added later is not overlooked.
func (q *Question) OnlyAccountsAndWindows() bool {
	rest := *q
	rest.Accounts, rest.Projected, rest.Whole, rest.Sessions = nil, false, "", nil
	rest.Windows, rest.Panel, rest.Late = nil, false, nil
	return reflect.ValueOf(&rest).Elem().IsZero()
}

// OnlyPeopleAndTotals reports whether the question asks for nothing but a few people's sessions, and for how many reports there are.
// No lane needs its windows or an index of names for that.
func (q *Question) OnlyPeopleAndTotals() bool {
	rest := *q
	rest.People, rest.During, rest.Hurry, rest.Reported = nil, clock.Span{}, false, false
	rest.Coverage, rest.Saved, rest.Stamps = nil, nil, false
	return q.Windows == nil && q.Accounts == nil && rest.OnlyAccountsAndWindows()
}

// IsCensus reports whether the question is a first round, which finds out a judgement's status.
// A verdict's counts the coverage. An incident's has nothing but the count of late reports.
func (q *Question) IsCensus() bool {
	return q.Late != nil && (q.Coverage != nil || q.Accounts == nil && q.Windows == nil && q.OnlyAccountsAndWindows())
}

// EverybodysWindows returns the time for which the question reads the windows of all of a lane's sessions.
func (q *Question) EverybodysWindows() (ends clock.Span) {
	if q.Windows != nil && !q.Panel {
		ends = q.Windows.Reads()
	}
	if q.Crowd != nil {
		ends = ends.Cover(q.Crowd.Cells.Reads())
	}
	if q.Toll != nil {
		ends = ends.Cover(q.Toll.Need().Ends)
	}
	return ends
}
