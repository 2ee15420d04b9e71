package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

const (
	// WideLane is over the 1,024 sessions from which a lane keeps its windows as reports arrive.
	WideLane = 1100
	// NarrowLane gives rooms of a few people several lanes.
	NarrowLane = 4
	// settingTakes is how long a changed setting needs to reach the shards. If it needs longer, a keynote has more lanes.
	settingTakes = 700 * time.Millisecond
	// keynoteSize leaves a second lane of a middle size, which stores its windows only when it is sealed.
	// Every other keynote, from the first on, is larger by two more lanes.
	keynoteSize = WideLane + 150
	// replayLength is the ms of reports in a replayed room, and keynoteAge makes all that its verdicts read lie in the past.
	replayLength = 2 * spanLength
	keynoteAge   = 70_000

	// One in stragglerEvery of a keynote's clients delivers in a later wave. Half of the waves come after the allowance.
	stragglerEvery = 8
	waves          = 10
	waveEvery      = time.Second
	stormEvery     = 30 * time.Millisecond
	keynoteRest    = 10 * time.Second
	// keynoteRevenants of its clients are heard of again.
	keynoteRevenants = 30
	// senders is how many clients of a replayed room deliver at a time.
	senders = 24
)

// pastRoom returns a room that is over, so that its script says when each report is delivered.
func (w *Workload) pastRoom(kind string, size int, age int64, rng *rand.Rand) *room {
	now := record.Now()
	start := (now - age) / 1000 * 1000
	// The seed makes the first span's fault the host's, and the second's a relay's.
	return &room{id: fmt.Sprintf("faults-%d-%s-%d", w.Seed, kind, now), seed: rng.Uint64() &^ 3, size: size, start: start, end: start + replayLength}
}

// parcel is some reports of a client in a past room.
type parcel struct {
	*client
	reports []report.Report
}

// backlogs makes all the reports of a past room's clients.
func backlogs(clients []*client) (all []parcel) {
	for _, c := range clients {
		p := parcel{client: c}
		joined, seconds := c.room.stay(c.seat)
		c.begin(joined)
		for seq := range seconds {
			p.reports = append(p.reports, c.make(seq, seq == seconds-1))
		}
		all = append(all, p)
	}
	return all
}

// deliverAll delivers parcels of different clients. Each of a few senders stays with a process that works.
func deliverAll(ctx context.Context, parcels []parcel) {
	var sending sync.WaitGroup
	if len(parcels) == 0 {
		return
	}
	senders := parcels[0].atOnce(senders)
	for sender := range min(senders, len(parcels)) {
		sending.Go(func() {
			for i, turn := sender, parcels[sender].turn; i < len(parcels); i += senders {
				p := parcels[i]
				p.turn = turn
				p.deliver(ctx, batch{Reports: p.reports})
				p.hangUp()
				turn = p.turn
			}
		})
	}
	sending.Wait()
}

func (w *Workload) keynote(ctx context.Context, rng *rand.Rand) {
	r := w.pastRoom("keynote", keynoteSize+2*WideLane*int(w.keynotes.Add(1)%2), keynoteAge, rng)
	w.replay(ctx, r, w.openWide(ctx, r, rng), rng)
}

// replay has a storm of tickets race with waves of stragglers, in a past room with faults that hit everyone.
// Between two waves no report is in flight, so the checker knows exactly what each answer there must be.
func (w *Workload) replay(ctx context.Context, r *room, clients []*client, rng *rand.Rand) {
	if clients == nil {
		return
	}
	w.replayed.add(r)
	var bulk, stragglers []parcel
	for _, p := range backlogs(clients) {
		if p.seat%16 != 1 { // a stream's ack waits for its batch, which would make the bulk late
			p.stream = nil
		}
		kept := len(p.reports)
		if rng.IntN(stragglerEvery) == 0 {
			kept = rng.IntN(kept)
			stragglers = append(stragglers, parcel{p.client, p.reports[kept:]})
		}
		bulk = append(bulk, parcel{p.client, p.reports[:kept]})
	}
	rng.Shuffle(len(stragglers), func(i, j int) { stragglers[i], stragglers[j] = stragglers[j], stragglers[i] })

	storming, stop := context.WithCancel(w.live)
	defer stop()
	stormRng := rand.New(rand.NewPCG(r.seed, 0))
	w.agents.Go(func() { w.storm(ctx, storming, r, stormRng) })
	deliverAll(ctx, bulk)
	for i, wave := range slices.Collect(slices.Chunk(stragglers, len(stragglers)/waves+1)) {
		if i == waves/2 {
			sleep(w.live, w.Lateness)
		}
		sleep(w.live, waveEvery)
		// A straggler is the one who complains.
		joined, _ := r.stay(wave[0].seat)
		calls := slices.Concat(w.bothRoutes(ctx, r, r.question(1, rng.Int64N(r.spans()))), w.bothRoutes(ctx, r, r.question(wave[0].seat, (joined-r.start)/spanLength))[:1])
		w.askEverywhere(calls...)
		w.follow(ctx, i, r, r.question(wave[0].seat, (joined-r.start)/spanLength))
		// One more is registered only now, though they were there all along. Every other one was thrown out in the end.
		seat := r.size + i
		joined, seconds := r.stay(seat)
		session := r.session(seat, joined)
		if i%2 == 0 && !w.Upgrading.Load() {
			session.LeftAt = joined + (seconds+1)*1000
			if !w.DropsRemarks.Load() {
				session.LeftReason = "PARTICIPANT_REMOVED"
			}
		}
		newcomer := w.newClient(r, seat, session)
		if tokens := w.register(ctx, newcomer.turn, r, newcomer.session); tokens != nil {
			newcomer.token = tokens[0]
			wave = slices.Concat(wave, backlogs([]*client{newcomer}))
			calls = append(calls, func(node string) *record.Event { return w.freeText(ctx, node, r, seat, joined) })
		}
		deliverAll(ctx, wave)
		w.askEverywhere(calls...)
	}
	stop()
	w.export(ctx, w.node(rng.IntN(1000)), r)
	for _, seat := range rng.Perm(len(clients))[:min(keynoteRevenants, len(clients))] {
		clients[seat].depart()
	}
	sleep(w.live, keynoteRest)
}

// ExportKeynote exports the latest large room twice at every process, all together, and returns why any export was neither whole nor refused.
func (w *Workload) ExportKeynote(ctx context.Context) error {
	for _, r := range slices.Backward(w.replayed.all()) {
		if r.size < keynoteSize {
			continue
		}
		var failures list[error]
		export := func(node string) *record.Event {
			e := w.export(ctx, node, r)
			if e.Status == 0 {
				failures.add(fmt.Errorf("%s at %s: %s", r.id, node, e.Error))
			}
			return e
		}
		w.askEverywhere(export, export)
		return errors.Join(failures.all()...)
	}
	return nil
}

// openWide opens a room with large lanes.
func (w *Workload) openWide(ctx context.Context, r *room, rng *rand.Rand) []*client {
	w.widening.Lock()
	defer w.widening.Unlock()
	w.setLaneSize(ctx, WideLane, rng)
	defer w.setLaneSize(ctx, NarrowLane, rng)
	sleep(ctx, settingTakes)
	r.wide = true
	return w.open(ctx, r, rng)
}

func (w *Workload) setLaneSize(ctx context.Context, size int, rng *rand.Rand) {
	if turn := rng.IntN(1000); !w.Upgrading.Load() {
		w.insist(ctx, &turn, func(node string) bool {
			e := &record.Event{Kind: record.Setting, Node: node}
			w.call(ctx, e, ticketPatience, w.OperatorKey, fmt.Sprint("/v1/settings?lane_size=", size), struct{}{}, func([]byte) error { return nil })
			return w.note(e).OK()
		})
	}
}

// storm asks nearly the same thing again and again: a few people, and spans a second or two apart.
func (w *Workload) storm(ctx, until context.Context, r *room, rng *rand.Rand) {
	seats := []int{0, 1, 2, troubledEvery - 1, longFreezeSeat, WideLane - 1, WideLane, speakerSeat, r.size - 1, rng.IntN(r.size)}
	for sleep(until, stormEvery) {
		seat := seats[rng.IntN(len(seats))] % r.size
		joined, seconds := r.stay(seat)
		q, node := r.question(seat, (joined-r.start)/spanLength+rng.Int64N(seconds*1000/spanLength)), w.node(rng.IntN(1000))
		q.From, q.To = q.From+1000*rng.Int64N(3), q.To+1000*rng.Int64N(2)
		ask := w.bothRoutes(ctx, r, q)[0]
		if rng.IntN(5) == 0 {
			ask = w.otherRoute(ctx, r, q, rng)
		} else if rng.IntN(4) == 0 { // in mid-second, yet clear of any report's end
			q.From, q.To = q.From+900, q.To+100
			ask = w.bothRoutes(ctx, r, q)[0]
		}
		w.agents.Go(func() { ask(node) })
	}
}
