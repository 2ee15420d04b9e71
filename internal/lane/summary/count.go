package summary

import (
	"example.com/freezeframe/internal/lane/clock"
)

// Reports counts all of the set's reports.
func (s *Set) Reports() int {
	if s.sealed == nil {
		return s.open.arrivals.reports
	}
	return s.sealed.reports
}

// Count returns how many of the sets' reports end in the span.
func Count(sets []*Set, span clock.Span) int {
	n := 0
	for _, s := range Within(sets, span) {
		switch {
		case s.sealed == nil:
			n += s.open.arrivals.count(span)
		case s.endsWithin(span):
			n += s.sealed.reports
		default:
			n += s.sealed.count(span)
		}
	}
	return n
}

func (s *Set) endsWithin(span clock.Span) bool { return s.Ends.Intersect(span) == s.Ends }

// secondOf rounds down, also before 1970, where a wild clock can place a report.
func secondOf(ms int64) int64 {
	if ms < 0 {
		return (ms - 999) / 1000
	}
	return ms / 1000
}

func spanOf(second int64) clock.Span { return clock.Span{From: second * 1000, To: second*1000 + 1000} }

// Ends counts reports by their ends, and is far cheaper to keep than a Set. The zero value has none.
type Ends struct{ arrivals arrivals }

// Add counts a report.
func (e *Ends) Add(end int64) { e.arrivals.add(end) }

// Count returns how many end in the span.
func (e *Ends) Count(span clock.Span) int { return e.arrivals.count(span) }
