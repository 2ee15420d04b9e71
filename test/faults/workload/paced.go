package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/record"
)

// At the default allowance, a verdict is final so long after its span's end. The first and the last are the promised ones.
const (
	healthyFinalWithin = 45 * time.Second
	// crashedFinalWithin is for a room with a crashed client whose gateway is well. It has the same 3 s to spare as a healthy room.
	crashedFinalWithin = 165 * time.Second
	AnyFinalWithin     = 5 * time.Minute
)

const (
	// pace is the most healthy reports that a client gathers in one message.
	pace        = 10
	pacedLength = 9 * spanLength
	// A paced client crashes after so many reports.
	crashAfter = 25
)

// PlayBesideChurn plays the rooms that have no session at an edge that dies, and a fleet, which must wait for those that do. It returns once all are final, or overdue.
func (w *Workload) PlayBesideChurn(steadyEdge string) {
	ctx, rng := w.ctx, rand.New(rand.NewPCG(w.Seed, 1<<35))
	w.keepPlaying(ctx, 6, w.linkedRoom)
	var waiting sync.WaitGroup
	defer waiting.Wait()

	f := w.newFleet("", (record.Now()/1000+2)*1000, rng)
	waiting.Go(func() { w.playFleet(ctx, f, rand.New(rand.NewPCG(f.rooms[0].seed, 1))) })
	waiting.Go(func() { w.expectFinal(ctx, f.rooms[0], relaySpan, AnyFinalWithin) })

	healthy, clients := w.openPaced(ctx, rng)
	for _, c := range clients {
		c.home = steadyEdge
		waiting.Go(func() { c.stayPaced(ctx) })
	}
	for span := range healthy.spans() {
		waiting.Go(func() { w.expectFinal(ctx, healthy, span, healthyFinalWithin) })
	}
	w.CrashAt(steadyEdge, rng)(crashedFinalWithin)
}

// CrashAt plays a paced room of which one client reports at an edge, and returns when that client has crashed with the reports that it had gathered.
// await expects a final in some time. The reports then turn up after all, so that the checker can see that they had had their allowance.
func (w *Workload) CrashAt(edge string, rng *rand.Rand) (await func(within time.Duration)) {
	ctx := w.ctx
	r, clients := w.openPaced(ctx, rng)
	if clients == nil {
		return func(time.Duration) {}
	}
	crasher := clients[len(clients)-1]
	for _, c := range clients[:len(clients)-1] {
		c.home = w.node(0)
		w.clients.Go(func() { c.stayPaced(ctx) })
	}
	crasher.home = edge
	lost := crasher.gather(ctx, crashAfter)
	crasher.hangUp()
	return func(within time.Duration) {
		w.expectFinal(ctx, r, 1, within)
		crasher.home = ""
		deliverAll(ctx, []parcel{{crasher, lost}})
	}
}

func (w *Workload) openPaced(ctx context.Context, rng *rand.Rand) (*room, []*client) {
	r := w.pastRoom(fmt.Sprintf("paced%x", rng.Uint32()), NarrowLane, 0, rng)
	r.end, r.healthy = r.start+pacedLength, true // A verdict on an episode in so small a room would read other rooms, and wait for them.
	defer w.replayed.add(r)
	return r, w.open(ctx, r, rng)
}

func (c *client) stayPaced(ctx context.Context) {
	deliverAll(ctx, []parcel{{c, c.gather(ctx, pacedLength/1000)}})
}

// gather makes so many reports by the clock, and sends them at the pace. It returns its last batch unsent.
func (c *client) gather(ctx context.Context, count int64) (held []report.Report) {
	c.begin(c.room.start)
	for seq := range count {
		end := c.firstEnd + seq*1000
		sleep(ctx, time.Until(time.UnixMilli(end)))
		last := seq == count-1
		held = append(held, c.make(seq, last))
		if !last && (seq+int64(c.seat))%pace == 0 {
			c.deliver(ctx, batch{Reports: held})
			held = nil
		}
	}
	return held
}

// expectFinal asks about a span from its end on. A ticket that is asked later than some time after that must not be provisional.
func (w *Workload) expectFinal(ctx context.Context, r *room, span int64, within time.Duration) {
	q := r.question(1, span)
	sleep(ctx, time.Until(time.UnixMilli(q.To)))
	for sleep(ctx, time.Second/2) {
		e := w.ticket(ctx, w.node(0), r, q)
		what := fmt.Sprintf("%+v, %d ms after its end", q, e.Start-q.To)
		switch {
		case e.OK() && e.Verdict.Status != "provisional":
			w.Record.Look(record.Timely, what, nil)
			return
		case e.Start > q.To+within.Milliseconds():
			w.Record.Look(record.Timely, what, fmt.Errorf("it is not final: %s %s", e.Verdict.Status, e.Error))
			return
		}
	}
}
