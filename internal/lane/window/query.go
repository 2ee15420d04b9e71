package window

import (
	"cmp"
	"slices"
	"sort"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/report"
)

// Stream is one sender's track.
type Stream struct {
	From  string
	Track string
	Kind  report.Kind
}

// Compare orders streams by sender, track and kind.
func (s Stream) Compare(o Stream) int {
	return cmp.Or(cmp.Compare(s.From, o.From), cmp.Compare(s.Track, o.Track), cmp.Compare(s.Kind, o.Kind))
}

// Query is a batch of questions to one lane.
type Query struct {
	Grids    []Grid     `cbor:",omitempty"`
	Probes   []Probe    `cbor:",omitempty"`
	Moments  []Moment   `cbor:",omitempty"`
	Attached []Attached `cbor:",omitempty"`
}

// Extended reports whether the query has a part that a node of release 1.0.0 would pass over in silence.
// The asker must then check that Answer.Extended counts every lane.
func (q *Query) Extended() bool {
	return len(q.Attached) > 0 || slices.ContainsFunc(q.Probes, func(p Probe) bool { return p.Slideshow })
}

// Answer answers each question of a Query, at the same index. Answers of
// disjoint lanes merge into the answer of their union, in any order.
type Answer struct {
	Grids    []GridAnswer     `cbor:",omitempty"`
	Probes   []ProbeAnswer    `cbor:",omitempty"`
	Moments  []MomentAnswer   `cbor:",omitempty"`
	Attached []AttachedAnswer `cbor:",omitempty"`
	// Extended counts the lanes that understood a query which is Extended.
	Extended int `cbor:",omitempty"`
}

// Reads returns the span of report ends that the answer depends on.
func (q *Query) Reads() clock.Span {
	var ends clock.Span
	for i := range q.Grids {
		ends = ends.Cover(q.Grids[i].Reads())
	}
	for i := range q.Probes {
		ends = ends.Cover(q.Probes[i].reads())
	}
	for i := range q.Moments {
		ends = ends.Cover(q.Moments[i].reads())
	}
	for i := range q.Attached {
		ends = ends.Cover(q.Attached[i].reads())
	}
	return ends
}

// Ask answers a query from a lane's sets, which must hold every report that ends in q.Reads(). The memo may be nil.
func Ask(q *Query, r *roster.Roster, sets []*Set, memo *Memo) *Answer {
	a := &Answer{}
	for i := range q.Grids {
		a.Grids = append(a.Grids, q.Grids[i].Ask(CountsOf(sets)))
	}
	for i := range q.Probes {
		a.Probes = append(a.Probes, q.Probes[i].ask(r, sets, memo))
	}
	for i := range q.Moments {
		a.Moments = append(a.Moments, q.Moments[i].ask(r, sets))
	}
	for i := range q.Attached {
		a.Attached = append(a.Attached, q.Attached[i].ask(r, sets))
	}
	if q.Extended() {
		a.Extended = 1
	}
	return a
}

func within(sets []*Set, ends clock.Span) []*Set {
	var found []*Set
	for _, s := range sets {
		if s.ends.Overlaps(ends) {
			found = append(found, s)
		}
	}
	return found
}

// Merge adds another lane's answer to the same query. It neither changes b nor keeps a part of it that it will change.
func (a *Answer) Merge(b *Answer) {
	a.Grids = mergeEach(a.Grids, b.Grids, (*GridAnswer).Merge)
	a.Probes = mergeEach(a.Probes, b.Probes, (*ProbeAnswer).merge)
	a.Moments = mergeEach(a.Moments, b.Moments, (*MomentAnswer).merge)
	a.Attached = mergeEach(a.Attached, b.Attached, (*AttachedAnswer).merge)
	a.Extended += b.Extended
}

func mergeEach[T any](into, from []T, merge func(a, b *T)) []T {
	for i := range from {
		if i == len(into) {
			into = append(into, *new(T))
		}
		merge(&into[i], &from[i])
	}
	return into
}

func sortBy[T any](list []T, compare func(a, b *T) int) {
	// Pointers to copies would move each one to the heap.
	sort.Slice(list, func(i, j int) bool { return compare(&list[i], &list[j]) < 0 })
}
