package workload

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/freezeframe/test/faults/record"
)

const (
	crowdSize = 3000
	// crowdBacklog is the ms of reports that each of a crowd's clients brings along.
	crowdBacklog = spanLength / 2
	// crowdPatience is longer than a gateway puts off a Welcome or keeps a post waiting.
	crowdPatience = 10 * time.Second
	// One in crowdFollowUpEvery of a crowd's deliveries is followed by a ticket.
	crowdFollowUpEvery = 500
	crowdTicketEvery   = 200 * time.Millisecond
)

// OpenSurge registers a flood and a crowd, which last for so long. Their clients all begin when play is called, which returns once they have delivered all.
func (w *Workload) OpenSurge(ctx context.Context, rng *rand.Rand, floodFor, crowdFor time.Duration) (play func()) {
	flood, crowd := w.openFlood(ctx, rng, floodFor), w.openCrowd(ctx, rng, crowdFor)
	return func() {
		var both sync.WaitGroup
		both.Go(flood)
		both.Go(crowd)
		both.Wait()
	}
}

// openCrowd registers a live room of thousands. Agents ask about it until its last verdicts can be final.
func (w *Workload) openCrowd(ctx context.Context, rng *rand.Rand, length time.Duration) (play func()) {
	r := w.pastRoom("crowd", crowdSize, crowdBacklog, rng)
	r.end, r.crowd = r.start+crowdBacklog+length.Milliseconds(), true
	clients := w.openWide(ctx, r, rng)
	if clients == nil {
		return func() {}
	}
	w.replayed.add(r)
	own := rand.New(rand.NewPCG(r.seed, 0))
	return func() {
		w.agents.Go(func() {
			for record.Now() < w.finalAt(r, r.spans()) && sleep(w.live, crowdTicketEvery) {
				q, node := w.pickQuestion(r, own), w.node(own.IntN(1000))
				ask := w.bothRoutes(ctx, r, q)[0]
				if own.IntN(5) == 0 {
					ask = w.otherRoute(ctx, r, q, own)
				}
				w.agents.Go(func() { ask(node) })
			}
		})
		var playing sync.WaitGroup
		for _, c := range clients {
			playing.Go(func() { c.run(ctx, r.start) })
		}
		playing.Wait()
	}
}

// persist delivers a batch as the docs ask of a client: it waits out Retry-After, and stays with a process that is only overloaded.
// The clients of small rooms do neither.
func (c *client) persist(ctx context.Context, attempt func(node string) *record.Event) bool {
	for {
		e := attempt(c.node(c.turn))
		if e.OK() {
			return true
		}
		if e.Status != http.StatusTooManyRequests {
			c.turn++
		}
		seconds, _ := strconv.Atoi(e.RetryAfter) // the checker minds one that is missing
		if !sleep(ctx, time.Duration(seconds)*time.Second+time.Duration(c.rng.Int64N(int64(time.Second)))) {
			return false
		}
	}
}
