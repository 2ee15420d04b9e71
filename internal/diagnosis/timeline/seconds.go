package timeline

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
)

// Seconds is the answer to a grid of one-second steps, kept so that a search for shared episodes need not ask again.
type Seconds struct {
	span   clock.Span
	series []window.Series
	// starved has the senders whose own reports show a fault.
	starved []string
}

// NewSeconds keeps the series of a grid of one-second steps and of all senders.
func NewSeconds(asked *window.Grid, series []window.Series) *Seconds {
	return &Seconds{span: clock.Span{From: asked.Origin(), To: asked.Span.To}, series: series}
}

// Among returns the seconds for a search that knows its senders' reports.
func (s Seconds) Among(senders []Uplink) *Seconds {
	s.starved = nil
	for i := range senders {
		if len(senders[i].Starved) > 0 {
			s.starved = append(s.starved, senders[i].Participant)
		}
	}
	return &s
}

// Surging answers a grid that lies within the seconds, with only the series in which a shared episode can show.
func (s *Seconds) Surging(g *window.Grid) (_ window.GridAnswer, known bool) {
	if g.StepSeconds > 1 || len(g.From) > 0 || s.span.Cover(g.Span) != s.span {
		return window.GridAnswer{}, false
	}
	first, end := (g.Origin()-s.span.From)/second, (g.Span.To-s.span.From+second-1)/second
	var surging []window.Series
	for _, series := range s.series {
		cells := between(series.Cells, first, end)
		if !slices.Contains(s.starved, series.From) && !slices.ContainsFunc(cells, func(c window.Cell) bool { return rules.MayHoldSurge(c, 1) }) {
			continue
		}
		series.Cells = slices.Clone(cells)
		for i := range cells {
			series.Cells[i].Step -= first
		}
		surging = append(surging, series)
	}
	return summary.NewGridAnswer(surging), true
}

// between returns the cells of the steps from first up to but not including end.
func between(cells []window.Cell, first, end int64) []window.Cell {
	index := func(step int64) int {
		i, _ := slices.BinarySearchFunc(cells, step, func(c window.Cell, step int64) int { return cmp.Compare(c.Step, step) })
		return i
	}
	return cells[index(first):index(max(first, end))]
}
