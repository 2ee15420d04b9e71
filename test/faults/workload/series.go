package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/test/faults/record"
)

const (
	// A series is so many meetings of the same people under one id. In narrow lanes, the first has more than the 32 from which
	// questions keep to one copy, and the last takes the id past the 256 that one question may read.
	seriesMeetings, seriesSize = 5, 210
	// meetingEvery, in ms, is far more than a verdict reads, so that a question on one meeting passes over the lanes of the others.
	meetingEvery = 20 * 60_000
	// One in unendedEvery of its sessions keeps its last reports until its lane has come to rest.
	unendedEvery      = 7
	seriesTicketEvery = 50 * time.Millisecond
)

// AddSeries adds ids with hundreds of lanes, most of them at rest.
func (w *Workload) AddSeries() {
	w.began = fmt.Sprint(record.Now() - (seriesMeetings+1)*meetingEvery)
	w.keepPlaying(w.ctx, 16, w.series)
}

// series replays the meetings, the last two after the others' verdicts are final. Stragglers then wake some lanes, and a name that is in every meeting is erased.
func (w *Workload) series(ctx context.Context, rng *rand.Rand) {
	first := w.pastRoom("series", seriesSize, seriesMeetings*meetingEvery, rng)
	var meetings list[*room]
	var held []parcel
	asking, stop := context.WithCancel(w.live)
	defer stop()
	w.agents.Go(func() { w.askSeries(ctx, asking, &meetings, rand.New(rand.NewPCG(first.seed, 0))) })
	for _, numbers := range [][]int64{{0, 1, 2}, {3, 4}} {
		var clients []*client
		for _, number := range numbers {
			r := first.repeated(number)
			clients = append(clients, w.joinSingly(ctx, r, rng.IntN(1000))...)
			if ctx.Err() != nil {
				return
			}
			meetings.add(r)
			w.replayed.add(r)
		}
		parcels := backlogs(clients)
		for i, p := range parcels {
			p.stream = nil // Its ack would wait for its batch, which makes the bulk late.
			if kept := len(p.reports) / 2; p.seat%unendedEvery == unendedEvery-1 {
				parcels[i].reports, held = p.reports[:kept], append(held, parcel{p.client, p.reports[kept:]})
			}
		}
		deliverAll(ctx, parcels)
		sleep(w.live, 3*w.Lateness)
	}
	for wave := range slices.Chunk(held, len(held)/seriesMeetings) {
		r := wave[0].room
		calls := w.bothRoutes(ctx, r, r.question(wave[0].seat, 1))
		w.askEverywhere(calls...)
		deliverAll(ctx, wave)
		w.askEverywhere(calls...)
	}
	sleep(w.live, 2*w.Lateness)
	w.eraseFromSeries(ctx, meetings.all(), rng)
}

func (w *Workload) eraseFromSeries(ctx context.Context, meetings []*room, rng *rand.Rand) {
	var calls []asking
	seat := NarrowLane + rng.IntN(seriesSize-NarrowLane)
	for _, r := range meetings {
		calls = append(calls,
			func(node string) *record.Event { return w.freeText(ctx, node, r, seat, r.start) },
			func(node string) *record.Event { return w.stays(ctx, node, r, seat) })
	}
	w.eraseAmid(ctx, meetings[0], participant(seat), calls, rng, shortRest)
	for _, r := range meetings {
		r.censoredAt.Store(meetings[0].censoredAt.Load())
	}
}

// repeated returns one of the meetings of which r is the first.
func (r *room) repeated(number int64) *room {
	if number == 0 {
		return r
	}
	return &room{id: r.id, seed: r.seed + uint64(number), size: r.size, start: r.start + number*meetingEvery, end: r.end + number*meetingEvery, meeting: fmt.Sprint(number, "-")}
}

// joinSingly registers a room's host, and then each viewer by a request of their own. Many are under way at two gateways, which put them together.
func (w *Workload) joinSingly(ctx context.Context, r *room, turn int) []*client {
	w.widening.Lock()
	defer w.widening.Unlock()
	sleep(ctx, settingTakes)
	clients := make([]*client, r.size)
	join := func(seat int) {
		clients[seat] = w.newClient(r, seat, r.session(seat, r.start))
		if tokens := w.register(ctx, turn+seat%2, r, clients[seat].session); tokens != nil {
			clients[seat].token = tokens[0]
		}
	}
	join(0)
	var joining sync.WaitGroup
	for seat := 1; seat < r.size; seat++ {
		joining.Go(func() { join(seat) })
	}
	joining.Wait()
	return clients
}

// askSeries asks about any meeting. Several agents ask for each timeline at one process, which lets them share the work.
func (w *Workload) askSeries(ctx, until context.Context, meetings *list[*room], rng *rand.Rand) {
	for sleep(until, seriesTicketEvery) {
		r := meetings.any(rng)
		if r == nil {
			continue
		}
		seat, node := []int{0, 1, unendedEvery - 1, rng.IntN(r.size)}[rng.IntN(4)], w.node(rng.IntN(1000))
		q := r.question(seat, rng.Int64N(r.spans()))
		switch rng.IntN(10) {
		case 0:
			for range 3 {
				w.agents.Go(func() { w.timeline(ctx, node, r, q, 1000) })
			}
		case 1, 2:
			w.agents.Go(func() { w.freeText(ctx, node, r, seat, r.start) })
		case 3:
			w.agents.Go(func() { w.person(ctx, node, r, q) })
		case 4:
			w.agents.Go(func() { w.allWitnesses(ctx, node, r, q) })
		default:
			w.agents.Go(func() { w.ticket(ctx, node, r, q) })
		}
	}
}
