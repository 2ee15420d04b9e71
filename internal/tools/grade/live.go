package grade

import (
	"context"
	"fmt"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/sim/live"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// Live plays the rooms to a cluster until all their reports are saved, and grades its verdicts.
func Live(ctx context.Context, api *apiclient.Client, scenarios []*scenario.Scenario) (*Sheet, error) {
	var rooms []*scenario.Scenario
	for _, s := range scenarios {
		rooms = append(rooms, s.Rooms()...)
	}
	player := live.New(api)
	for _, room := range rooms {
		player.Add(room.Room, room.People)
	}
	if err := player.Play(ctx); err != nil {
		return nil, err
	}
	s := new(Sheet)
	for _, room := range rooms {
		for _, c := range room.Cases {
			t := c.Ticket
			v, err := api.Verdict(ctx, t.Room, t.Participant, clock.Span{From: t.From, To: t.To}, apiclient.Options{})
			if err != nil {
				return nil, fmt.Errorf("asking about %s in room %s: %w", t.Participant, t.Room, err)
			}
			s.Mark(c, v)
		}
	}
	return s, nil
}
