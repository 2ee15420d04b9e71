package clock

import (
	"cmp"
	"slices"
)

// Span is the corrected times from From up to but not including To, in Unix milliseconds.
type Span struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// Always is the span of every time that a report can be placed at.
var Always = Span{From: -1 << 60, To: 1 << 60}

// Contains reports whether t lies in the span.
func (s Span) Contains(t int64) bool { return s.From <= t && t < s.To }

// Empty reports whether the span holds no time.
func (s Span) Empty() bool { return s.From >= s.To }

// Length is the span's length in milliseconds.
func (s Span) Length() int64 { return max(0, s.To-s.From) }

// Intersect returns the time that both spans hold, which may be empty.
func (s Span) Intersect(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Overlaps reports whether the spans share any time.
func (s Span) Overlaps(o Span) bool { return !s.Intersect(o).Empty() }

// Widen returns the span with more time before and after it.
func (s Span) Widen(before, after int64) Span { return Span{s.From - before, s.To + after} }

// Cover returns the smallest span that holds both.
func (s Span) Cover(o Span) Span {
	switch {
	case s.Empty():
		return o
	case o.Empty():
		return s
	}
	return Span{min(s.From, o.From), max(s.To, o.To)}
}

// Instant is the span that holds t alone.
func Instant(t int64) Span { return Span{t, t + 1} }

// Join sorts some spans in place, and returns them with those that are up to a gap apart made one.
func Join(spans []Span, gap int64) (joined []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To+gap {
			joined[last] = joined[last].Cover(s)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
