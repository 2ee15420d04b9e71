package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/mix"
	"example.com/freezeframe/internal/tools/sim/world"
)

const smallSeats, smallSeconds, peakRelays = 30_000, 420, 300

// newWideFeed returns the wide mix with no keynote. It has the peak's relays, so a room meets a failure as seldom as it does there.
func newWideFeed() (*feed, error) {
	m, err := mix.New(mix.Config{Seed: *seed, Start: opening, Length: 2 * time.Hour, Seats: smallSeats, Wide: true, Relays: peakRelays})
	if err != nil {
		return nil, err
	}
	return feedOf(m), nil
}

// timeSmallRooms asks the wide mix's own tickets, each as the first on its room, as nearly all are at the peak.
func timeSmallRooms(dir string, t *table) error {
	f, err := newWideFeed()
	if err != nil {
		return err
	}
	r, err := fill(dir, f, smallSeconds, 1, 4, *laneSize, nil)
	if err != nil {
		return err
	}
	defer r.close()
	byShape, asked := map[string][]mix.Ticket{}, map[string]bool{}
	for n := range int64(20 * *shapeTickets) {
		if ticket := f.Ticket(n, world.Span{From: opening + 60_000, To: r.now}); !asked[ticket.Room] {
			shape := shapeOf(f.Mix, ticket.Room)
			byShape[shape], asked[ticket.Room] = append(byShape[shape], ticket), true
		}
	}
	for i, shape := range slices.Sorted(maps.Keys(byShape)) {
		tickets := byShape[shape]
		summary, _, err := r.series(fmt.Sprint("small-", i), len(tickets), func(d *query.Service, i int) (*verdict.Verdict, error) {
			ticket := &tickets[i]
			return d.Verdict(context.Background(), ticket.Room, ticket.Participant, clock.Span{From: ticket.From, To: ticket.To}, query.Options{})
		})
		if err != nil {
			return err
		}
		t.note("%d first tickets on %s: %s.", len(tickets), shape, summary)
	}
	r.close()
	stored, err := r.diskBytes()
	t.note("The mix's reports take %.2f bytes each.", float64(stored)/float64(r.reports()))
	if err != nil {
		return err
	}
	return r.checkAnswers(t, newWideFeed)
}

func shapeOf(m *mix.Mix, id string) string {
	room := m.Room(0)
	for i := 1; room.ID != id; i++ {
		room = m.Room(i)
	}
	switch {
	case room.Size >= 25 && len(room.Stage) >= room.Size:
		return "galleries"
	case room.Size < 10:
		return "rooms of under 10"
	case room.Size < 50:
		return "rooms of 10 to 49"
	case room.Size < 128:
		return "rooms of 50 to 127"
	}
	return "larger rooms"
}
