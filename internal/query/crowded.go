package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/apierr"
)

// thinned is a room that asks for a crowded grid again, without the sessions that have made it so. See summary.Crowding.
type thinned struct{ Room }

func (t thinned) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	if q.Crowd == nil && (q.Windows == nil || len(q.Windows.Grids) == 0) {
		return t.Room.Ask(ctx, q)
	}
	a, err := t.Room.Ask(ctx, q)
	if apierr.Is(err, apierr.TooLarge) {
		a, err = t.Room.Ask(ctx, withCrowding(q, func(*window.Grid) summary.Crowding { return summary.ShowCrowd }))
	}
	if err != nil {
		return nil, err
	}
	var crowded []*window.Grid
	for grid, cells := range gridsOf(q, a) {
		if grid.Crowded(cells) {
			crowded = append(crowded, grid)
		}
	}
	if len(crowded) == 0 {
		return a, nil
	}
	return t.Room.Ask(ctx, withCrowding(q, func(grid *window.Grid) (usual summary.Crowding) {
		if slices.Contains(crowded, grid) {
			return summary.ThinCrowd
		}
		return usual
	}))
}

// withCrowding returns a copy of a question. choose is given the original's grids.
func withCrowding(q *scan.Question, choose func(*window.Grid) summary.Crowding) *scan.Question {
	again := *q
	if q.Crowd != nil {
		again.Crowd = new(*q.Crowd)
		again.Crowd.Cells.Crowding = choose(&q.Crowd.Cells)
	}
	if q.Windows != nil {
		again.Windows = new(*q.Windows)
		again.Windows.Grids = slices.Clone(q.Windows.Grids)
		for i := range again.Windows.Grids {
			again.Windows.Grids[i].Crowding = choose(&q.Windows.Grids[i])
		}
	}
	return &again
}
