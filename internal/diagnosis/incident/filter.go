package incident

import (
	"slices"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// Filter chooses a page of incidents, newest first. All but Span and Limit may be left out.
type Filter struct {
	// Span is a time that they must overlap.
	Span clock.Span
	Side verdict.Side
	// Room is that of their sender, and Relay the one that they blame.
	Room, Relay string
	ID          string
	Open        bool
	// After is the last of the page before. Only its start and id are read.
	After *Incident
	Limit int
}

// Takes reports whether an incident belongs on the page, or a later one.
func (f *Filter) Takes(i *Incident) bool {
	// A field that is left empty asks for nothing.
	ofSide, ofRoom, ofID := f.Side == "" || i.Side == f.Side, f.Room == "" || i.Room == f.Room, f.ID == "" || i.ID == f.ID
	ofRelay := f.Relay == "" || i.Side == verdict.Relay && i.Culprit == f.Relay
	matches := ofSide && ofRoom && ofID && ofRelay
	inTime := i.Span().Overlaps(f.Span) && (!f.Open || i.End == 0)
	return matches && inTime && (f.After == nil || Newest(*f.After, *i) < 0)
}

// Page sorts what several parts have found, and keeps the first.
func (f *Filter) Page(found []Incident) []Incident {
	slices.SortFunc(found, Newest)
	return found[:min(len(found), f.Limit)]
}

// List is a page of incidents, and what it lacks.
type List struct {
	Incidents []Incident
	// MissingShards are those that were out of reach, in order.
	MissingShards []uint32
	// ExpiredBefore is set if the span that was asked for begins before it. Incidents that began earlier may have expired.
	ExpiredBefore int64
}
