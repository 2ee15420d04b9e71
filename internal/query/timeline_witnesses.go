package query

import (
	"context"
	"math"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/report"
)

// Seat is what a witness was in the room, and the relay that it was on as the verdict's episode began.
type Seat struct {
	Role  report.Role
	Relay string
}

// Seats returns, by session, where the witnesses of a verdict's own room were. A verdict with no episode has no relays.
func (d *Service) Seats(ctx context.Context, v *verdict.Verdict) (map[string]Seat, error) {
	room, err := d.open(ctx, v.Reading.Room)
	if err != nil {
		return nil, err
	}
	q := &window.Query{}
	if v.Picture != nil {
		relays := []string{v.Picture.Sender.Relay}
		for _, r := range v.Picture.Relays {
			relays = append(relays, r.Relay)
		}
		// A report names the relay at its end, so the rules look a little before the episode. Some joined during it.
		for _, at := range [...]int64{v.Start - report.DefaultDur, v.Start + (v.End-v.Start)/4, v.Start + (v.End-v.Start)/2, v.End - (v.End-v.Start)/4, v.End} {
			for _, relay := range relays {
				q.Attached = append(q.Attached, window.Attached{Relay: relay, At: at, Until: v.Reading.To + readsAfter, Limit: math.MaxInt32})
			}
		}
	}
	answer, err := room.Ask(ctx, &scan.Question{Everyone: true, Windows: q, During: clock.Span{From: v.Reading.From - readsBefore, To: v.Reading.To + readsAfter}})
	if err != nil {
		return nil, err
	}
	seats := make(map[string]Seat, len(answer.People))
	for i := range answer.People {
		seats[answer.People[i].Session] = Seat{Role: answer.People[i].Role}
	}
	if answer.Windows == nil {
		return seats, nil
	}
	for i, attached := range answer.Windows.Attached {
		for _, a := range attached.First {
			if seat := seats[a.Session]; seat.Relay == "" {
				seats[a.Session] = Seat{seat.Role, q.Attached[i].Relay}
			}
		}
	}
	return seats, nil
}
