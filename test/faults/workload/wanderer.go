package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/freezeframe/test/faults/record"
)

const (
	// A wanderer visits so many rooms, which lie on different shards.
	wandererRooms = 4
	// wandererSeat gives a name that nobody in any other room has. So does any seat that is a multiple of names further on.
	wandererSeat, names = 4000, 4096
	wandererRest        = 8 * time.Second
)

// wanderer has one person visit several calls, and then erases their name in all rooms with one request, while agents ask.
func (w *Workload) wanderer(ctx context.Context, rng *rand.Rand) {
	if !sleep(w.live, wandererRest) || w.Upgrading.Load() {
		return
	}
	seat := wandererSeat + names*int(record.Now()/1000%100_000)
	var rooms []*room
	var calls []asking
	for i := range wandererRooms {
		r := w.pastRoom(fmt.Sprintf("visited%c", 'a'+i), askedSeats, keynoteAge, rng)
		r.guest = seat
		clients := w.open(ctx, r, rng)
		if clients == nil {
			return
		}
		deliverAll(ctx, backlogs(clients))
		rooms, calls = append(rooms, r), append(calls,
			func(node string) *record.Event { return w.freeText(ctx, node, r, seat, r.start) },
			func(node string) *record.Event { return w.names(ctx, node, r) },
			func(node string) *record.Event { return w.stays(ctx, node, r, seat) })
	}
	w.amid(ctx, calls, rng, wandererRest, func(node string) bool {
		call := &record.Event{Kind: record.Erase, Node: node, Question: record.Question{Participant: participant(seat)}}
		w.call(ctx, call, ticketPatience, w.OperatorKey, "/v1/people/"+participant(seat)+"/name", nil, func([]byte) error { return nil })
		// To the checker, it is an erasure in each of the rooms.
		for _, r := range rooms {
			e := *call
			e.Room = r.id
			r.censoredAt.Store(e.End)
			w.note(&e)
		}
		return settled(call)
	})
	for _, r := range rooms {
		w.replayed.add(r)
		w.races.add(&race{Workload: w, room: r, guest: r.session(seat, r.start)})
	}
}
