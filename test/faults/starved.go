package main

import (
	"context"
	"fmt"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// The harness is never paused or throttled by a fault. So if it wakes late from a nap, the machine had no core for it.
	nap = 10 * time.Millisecond
	// lateBy is far more than a quiet machine's scheduler adds.
	lateBy = 50 * time.Millisecond
	// A machine is starved if it keeps the harness waiting for starvedPercent of a run, or once for starvedAtOnce, which is a quarter of a ticket's time.
	starvedPercent = 2
	starvedAtOnce  = 500 * time.Millisecond
)

// waits is how long the machine kept the harness itself from running.
type waits struct{ run, total, longest time.Duration }

// measureWaits returns once ctx ends.
func measureWaits(ctx context.Context) (w waits) {
	for began := time.Now(); sleep.For(ctx, nap); began = time.Now() {
		w.add(time.Since(began))
	}
	return w
}

func (w *waits) add(napped time.Duration) {
	w.run += napped
	if late := napped - nap; late > lateBy {
		w.total, w.longest = w.total+late, max(w.longest, late)
	}
}

// warning is empty if the machine kept up. It excuses no broken promise, but tells the reader where to look first.
func (w waits) warning() string {
	often, once := 100*w.total > starvedPercent*w.run, w.longest > starvedAtOnce
	if !often && !once {
		return ""
	}
	return fmt.Sprintf("This machine was starved: it kept the harness itself waiting for %.1f of %.0f s, and once for %.1f s. "+
		"That alone can break the promises on time, but no other.\n", w.total.Seconds(), w.run.Seconds(), w.longest.Seconds())
}
