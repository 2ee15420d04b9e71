package query

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
)

// Viewers counts those who were in a room with a sender as their incident began, whether or not they watched that sender.
func Viewers(ctx context.Context, rooms Rooms, i *incident.Incident) (int, error) {
	room, err := rooms.Open(ctx, i.Room)
	if err != nil {
		return 0, err
	}
	grid, err := timeline.NewGrid(clock.Span{From: i.Start - 1000, To: i.Start + 1000}, 0)
	if err != nil {
		return 0, err
	}
	answer, err := room.Ask(ctx, &scan.Question{Crowd: &scan.CrowdQuestion{Grid: grid, Cells: grid.Cells(false), Census: true}})
	if err != nil || answer.Census == nil {
		return 0, err
	}
	return max(0, slices.Max(answer.Census.Present)-1), nil
}
