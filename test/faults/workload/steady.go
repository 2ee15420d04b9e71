package workload

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A steady room's sessions each send steadyBatch reports after every steadyPause, which is some 1,000 a second in all.
const steadySize, steadyBatch, steadyPause = 100, 5, 500 * time.Millisecond

// OpenSteady registers a room of the last hour, and returns what has its clients report at an even rate for up to five minutes.
// The cluster then has to count just as many reports as were acknowledged.
func (w *Workload) OpenSteady(rng *rand.Rand) (play func(length time.Duration)) {
	r := w.pastRoom("steady", steadySize, floodLength, rng)
	r.end, r.healthy = r.start+floodLength, true
	clients := w.open(w.ctx, r, rng)
	// Each session is registered once more by itself, so that status shows which shard has the room.
	for _, c := range clients {
		w.register(w.ctx, c.turn, r, c.session)
	}
	return func(length time.Duration) {
		var sending sync.WaitGroup
		var acknowledged atomic.Int64
		until := time.Now().Add(length)
		for _, c := range clients {
			sending.Go(func() {
				time.Sleep(time.Duration(c.lag) * time.Millisecond)
				acknowledged.Add(c.flood(w.ctx, until, steadyBatch, steadyPause))
			})
		}
		sending.Wait()
		w.countFlood(w.ctx, r, acknowledged.Load())
	}
}
