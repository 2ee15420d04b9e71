package episode

import (
	"cmp"
	"slices"
	"sort"

	"example.com/freezeframe/internal/lane/clock"
)

// spans is a set of times, as disjoint spans in order.
type spans []clock.Span

func byStart(a, b clock.Span) int { return cmp.Compare(a.From, b.From) }

func unite(all []clock.Span) spans {
	if len(all) == 0 {
		return nil
	}
	all = slices.Clone(all)
	slices.SortFunc(all, byStart)
	set := spans(all[:0])
	for _, s := range all {
		switch last := len(set) - 1; {
		case s.Empty():
		case last >= 0 && s.From <= set[last].To:
			set[last].To = max(set[last].To, s.To)
		default:
			set = append(set, s)
		}
	}
	if len(set) == 0 {
		return nil
	}
	return slices.Clip(set)
}

// appendSpan adds to a list that will be united. Most spans only prolong the one before.
func appendSpan(all []clock.Span, s clock.Span) []clock.Span {
	if last := len(all) - 1; last >= 0 && !s.Empty() && all[last].From <= s.From && s.From <= all[last].To {
		all[last].To = max(all[last].To, s.To)
		return all
	}
	return append(all, s)
}

// since returns the spans that end after t.
func (set spans) since(t int64) spans {
	return set[sort.Search(len(set), func(i int) bool { return set[i].To > t }):]
}

// at returns the span that holds t, or an empty one.
func (set spans) at(t int64) clock.Span {
	if later := set.since(t); len(later) > 0 && later[0].Contains(t) {
		return later[0]
	}
	return clock.Span{}
}

// Overlap is how many ms of the span are in the set.
func (set spans) Overlap(span clock.Span) int64 {
	// Most sets are empty, and are asked about each report.
	if len(set) == 0 {
		return 0
	}
	return set.overlap(span)
}

func (set spans) overlap(span clock.Span) (ms int64) {
	for _, s := range set.since(span.From) {
		if s.From >= span.To {
			break
		}
		ms += s.Intersect(span).Length()
	}
	return ms
}

func (set spans) widen(ms int64) spans {
	wide := make([]clock.Span, len(set))
	for i, s := range set {
		wide[i] = s.Widen(ms, ms)
	}
	return unite(wide)
}

// Alike reports whether two spans share at least half of the time that they cover.
func Alike(a, b clock.Span) bool { return 2*a.Intersect(b).Length() >= a.Cover(b).Length() }

// share is the part of an amount, spread evenly over whole, that falls in part.
func share(amount int64, whole, part clock.Span) int64 {
	return amount * whole.Intersect(part).Length() / max(1, whole.Length())
}

// bridge fills the gaps of at most the given length.
func (set spans) bridge(ms int64) spans {
	joined := set.widen(ms / 2)
	for i := range joined {
		joined[i] = joined[i].Widen(-ms/2, -ms/2)
	}
	return joined
}

func (set spans) within(other spans) (both spans) {
	for _, a := range set {
		for _, b := range other {
			if a.Overlaps(b) {
				both = append(both, a.Intersect(b))
			}
		}
	}
	return both
}

func (set spans) minus(other spans) spans {
	if len(set) == 0 {
		return nil
	}
	gaps := spans{clock.Always}
	for _, s := range other {
		gaps[len(gaps)-1].To = s.From
		gaps = append(gaps, clock.Span{From: s.To, To: clock.Always.To})
	}
	return set.within(gaps)
}

// appendOutside appends the parts of a span that are not in the set.
func (set spans) appendOutside(all spans, span clock.Span) spans {
	for _, cut := range set.near(span) {
		if span.From < cut.From {
			all = append(all, clock.Span{From: span.From, To: cut.From})
		}
		span.From = cut.To
	}
	if !span.Empty() {
		all = append(all, span)
	}
	return all
}

// near returns those of the spans that overlap another.
func (set spans) near(span clock.Span) spans {
	set = set.since(span.From)
	end := 0
	for end < len(set) && set[end].From < span.To {
		end++
	}
	return set[:end]
}

// Covered is how many ms lie in any of the spans.
func Covered(all []clock.Span) int64 { return unite(all).Overlap(clock.Always) }
