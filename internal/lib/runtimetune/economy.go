package runtimetune

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// A process that has used under calmShare of a core for calmSeconds gets one thread, until a second in which it uses busyShare.
	calmShare, busyShare = 0.3, 0.5
	calmSeconds          = 5
	// A second that ends lateBy or more is busy too. On a contended machine a process gets little of a core, however much it wants.
	lateBy = 50 * time.Millisecond
)

// Economize runs a process on one thread for as long as it is mostly idle, until ctx ends.
// With more threads, each goroutine that wakes also wakes one to look for work.
// It suits a process that does nothing in parallel for a caller who waits.
func Economize(ctx context.Context) {
	threads := runtime.GOMAXPROCS(0)
	sparing, used := false, cpuTime()
	var calm calmness
	for at := time.Now(); ; {
		// On the second, when the process wakes anyway.
		due := time.Now()
		due = due.Add(time.Second - time.Duration(due.Nanosecond()))
		if !sleep.For(ctx, time.Until(due)) {
			return
		}
		runtime.Gosched() // a timer's goroutine jumps the run queue
		now, total := time.Now(), cpuTime()
		spare := calm.note(float64(total-used)/float64(now.Sub(at)), now.Sub(due))
		if spare && !sparing {
			runtime.GOMAXPROCS(1)
		} else if sparing && !spare {
			runtime.GOMAXPROCS(threads)
		}
		at, used, sparing = now, total, spare
	}
}

// calmness counts calm seconds in a row.
type calmness int

// note takes the share of a core that a second used and how late it ended, and says whether one thread will do.
func (c *calmness) note(share float64, late time.Duration) bool {
	switch {
	case share >= busyShare, late >= lateBy, share >= calmShare && *c < calmSeconds:
		*c = 0
	case *c < calmSeconds:
		*c++
	}
	return *c == calmSeconds
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
