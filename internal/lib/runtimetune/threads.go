package runtimetune

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// spareThreads are left when all background work and the collector run: one to wait for the network and timers, and one to act on them.
	spareThreads = 2
	// quotaEvery is how often a container's CPU limit is read again, which stops the world. Affinity costs nothing to read.
	quotaEvery = time.Minute
)

var cores atomic.Int64

// Cores is how many cores the process may use. Size work by it, since GOMAXPROCS may be more.
func Cores() int {
	if n := cores.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// KeepSpareThreads holds GOMAXPROCS above what background work can fill on the present cores, until ctx ends.
//
// With every thread busy, Go looks at the network only each 10 ms, and a timer on a thread that is marking the heap waits for
// the end of that. The kernel is quicker to give a core to a thread that has just woken. A GOMAXPROCS in the environment is respected.
func KeepSpareThreads(ctx context.Context, background func(cores int) int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count := func() {
		runtime.SetDefaultGOMAXPROCS()
		cores.Store(int64(runtime.GOMAXPROCS(0)))
		runtime.GOMAXPROCS(threadsFor(background(Cores())))
	}
	allowed, counted := allowedCores(), time.Now()
	count()
	go func() {
		for sleep.For(ctx, time.Second) {
			if now := allowedCores(); now != allowed || time.Since(counted) > quotaEvery {
				allowed, counted = now, time.Now()
				count()
			}
		}
	}()
}

// threadsFor adds the spare threads, and the quarter of all that the collector takes.
func threadsFor(background int) int { return (background + spareThreads) * 4 / 3 }
