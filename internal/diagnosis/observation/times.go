package observation

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// seamMs is the widest gap between two reports that follow each other. Each is placed by itself.
const seamMs = 500

// times is a set of moments, as spans that are in order and apart.
type times []clock.Span

func timesOf(spans ...clock.Span) times { return clock.Join(spans, seamMs) }

// within returns the moments that are also in other.
func (t times) within(other times) (both times) {
	for len(t) > 0 && len(other) > 0 {
		if part := t[0].Intersect(other[0]); !part.Empty() {
			both = append(both, part)
		}
		if t[0].To < other[0].To {
			t = t[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// without returns the moments that are not in other.
func (t times) without(other times) times {
	rest := times{clock.Always}
	for _, s := range other {
		rest[len(rest)-1].To = s.From
		rest = append(rest, clock.Span{From: s.To, To: clock.Always.To})
	}
	return t.within(rest)
}

func (t times) longest() (best clock.Span) {
	for _, s := range t {
		if s.Length() > best.Length() {
			best = s
		}
	}
	return best
}

func (t times) totalMs() (sum int64) {
	for _, s := range t {
		sum += s.Length()
	}
	return sum
}

// takenIn returns the seconds of a grid in which somebody took in one of the streams that are wanted.
func takenIn(grid window.Grid, series []window.Series, wanted func(window.Stream) bool) times {
	var seconds []clock.Span
	for _, s := range series {
		if !wanted(s.Stream) {
			continue
		}
		for _, c := range s.Cells {
			from := grid.Origin() + c.Step*1000
			seconds = append(seconds, clock.Span{From: from, To: from + 1000})
		}
	}
	return timesOf(seconds...)
}
