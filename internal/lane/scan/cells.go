package scan

import (
	"cmp"
	"slices"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// cells answers a grid from a lane's counts. A session that reports on the same seconds again and again gets no more say for that,
// and one that floods the grid with names gets none.
func (a *Answer) cells(grid *window.Grid, lane Lane, counts []*summary.Counts) (none window.GridAnswer, _ error) {
	doubtful, vetted, err := window.Vetted(grid, lane)
	if err == nil && !vetted {
		doubtful, vetted, err = window.VettedByPages(grid, lane)
	}
	if err != nil {
		return none, err
	}
	if vetted && len(doubtful) == 0 {
		summed, taken := window.AskOfTotals(grid, lane, counts)
		if taken {
			return summed, nil
		}
		if answer, err := within(grid, counts, nil); err == nil {
			return answer, nil
		}
	}
	sets, err := lane.Windows(grid.WatchingNeed())
	if err != nil {
		return none, err
	}
	var flooding, overlapping []uint32
	if vetted {
		overlapping = grid.OverlappingAmong(sets, doubtful)
	} else {
		flooding, overlapping = grid.Flooding(sets, lane.Roster().Len()), grid.Overlapping(sets, lane.Roster().Len())
	}
	a.Flooded = a.Flooded || len(flooding) > 0
	answer, err := withoutLinesOf(flooding, grid, sets, counts)
	if err != nil && (grid.Crowding == summary.ShowCrowd || grid.Crowding == summary.ShowThinCrowd) {
		if crowd, crowded := grid.Crowd(sets, flooding); crowded {
			return crowd, nil
		}
	}
	if err != nil {
		return none, err
	}
	slots := slices.Concat(flooding, overlapping)
	if len(slots) == 0 {
		return answer, nil
	}
	slices.Sort(slots)
	pruning := grid.Prune(&answer)
	for _, slot := range slices.Compact(slots) {
		if !pruning.Concerns(sets, slot, grid.Reads()) {
			continue
		}
		own, err := countsOf(lane, slot, grid.Reads(), pruning)
		if err = cmp.Or(err, givenUp(lane)()); err != nil {
			return none, err
		}
		if slices.Contains(flooding, slot) {
			pruning.RemoveAll(own)
		} else {
			pruning.Remove(own)
		}
	}
	return pruning.Rest(), nil
}

// withoutLinesOf answers a grid without the lines that only some sessions have. A flood at another time of the same blocks is left out too.
func withoutLinesOf(flooding []uint32, grid *window.Grid, sets []*summary.Set, counts []*summary.Counts) (window.GridAnswer, error) {
	if len(flooding) == 0 {
		if answer, err := within(grid, counts, nil); err == nil {
			return answer, nil
		}
	}
	only := grid.LinesWithout(sets, flooding, MostGridLines)
	if only == nil {
		return window.GridAnswer{}, ErrManyNames
	}
	return within(grid, counts, only)
}

func within(grid *window.Grid, counts []*summary.Counts, only summary.Lines) (window.GridAnswer, error) {
	answer, fits := grid.AskWithin(counts, only, MostGridLines)
	if !fits {
		return answer, ErrManyNames
	}
	return answer, nil
}

// SessionCounter is a Lane that can count one session's reports without holding them, so that a flood fails nobody's question.
type SessionCounter interface {
	// CountsOf returns the counts of a pruning's sets of the session's reports, with all that end in a span.
	CountsOf(slot uint32, ends clock.Span, pruning *summary.Pruning) ([]*summary.Counts, error)
}

func countsOf(lane Lane, slot uint32, ends clock.Span, pruning *summary.Pruning) ([]*summary.Counts, error) {
	if counter, is := lane.(SessionCounter); is {
		return counter.CountsOf(slot, ends, pruning)
	}
	rows, err := lane.Reports(slot, ends)
	set := pruning.NewSet()
	var row report.Row
	for i := 0; i < len(rows) && err == nil; i++ {
		if err = row.Decode(rows[i].Bytes, rows[i].Layout.Columns); err == nil {
			set.Add(0, rows[i].At, rows[i].Layout, &row)
		}
	}
	return []*summary.Counts{&set.Counts}, err
}
