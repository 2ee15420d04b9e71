package httpapi

import (
	"sync"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

func TestAStandingFloodWaitsLittleAndABurstIsStillTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const cost = 10 * time.Millisecond
		g := newGate("tickets", admission{turns: 2, queue: 100, shortQueue: 5, wait: 1300 * time.Millisecond})
		var mu sync.Mutex
		offer := func(count int, gap time.Duration) (done int, lastWait time.Duration) {
			var callers sync.WaitGroup
			for range count {
				callers.Go(func() {
					began := time.Now()
					if g.pass(t.Context(), "keynote", func() error { time.Sleep(cost); return nil }) == nil {
						mu.Lock()
						defer mu.Unlock()
						done, lastWait = done+1, time.Since(began)
					}
				})
				time.Sleep(gap)
			}
			callers.Wait()
			return done, lastWait
		}
		if done, wait := offer(2000, cost/4); done < 500 || wait > 6*cost {
			t.Errorf("in 5 s of four times its capacity it did %d, the last after %v", done, wait)
		}
		if done, _ := offer(100, 0); done != 100 {
			t.Errorf("of a burst afterwards it did %d", done)
		}
	})
}
