package scan

import (
	"cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// cells answers a grid from a lane's counts. A session that reports on the same seconds again and again gets no more say for that.
func cells(q *Question, grid *window.Grid, lane Lane, counts []*summary.Counts) (window.GridAnswer, error) {
	answer, fits := grid.AskWithin(counts, mostGridLines)
	if !fits {
		return answer, ErrManyNames
	} else if q.FromRelease2 {
		return answer, nil
	}
	sets, err := lane.Windows(grid.WatchingNeed())
	if err != nil {
		return answer, err
	}
	slots := grid.Overlapping(sets, lane.Roster().Len())
	if len(slots) == 0 {
		return answer, nil
	}
	pruning := grid.Prune(&answer)
	for _, slot := range slots {
		if !pruning.Concerns(sets, slot, grid.Reads()) {
			continue
		}
		own, err := countsOf(lane, slot, grid.Reads(), pruning)
		if err = cmp.Or(err, givenUp(lane)()); err != nil {
			return answer, err
		}
		pruning.Remove(own)
	}
	return pruning.Rest(), nil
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
