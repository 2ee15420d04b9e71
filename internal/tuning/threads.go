package tuning

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	// A process that has used under calmShare of a core for calmSeconds gets one thread, until a second in which it uses busyShare.
	calmShare, busyShare = 0.3, 0.5
	calmSeconds          = 5
)

// SpareThreads runs Go code on one thread for as long as that is mostly idle, until ctx ends. With more, each goroutine
// that wakes also wakes a thread to look for work. It suits a process that does nothing in parallel for a caller who waits.
func SpareThreads(ctx context.Context) {
	all, used := runtime.GOMAXPROCS(0), cpuTime()
	defer runtime.GOMAXPROCS(all)
	var calm calmness
	for at := time.Now(); ; {
		// On the second, when the process wakes anyway.
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second - time.Duration(time.Now().Nanosecond())):
		}
		now, total := time.Now(), cpuTime()
		if calm.note(float64(total-used) / float64(now.Sub(at))) {
			runtime.GOMAXPROCS(1)
		} else {
			runtime.GOMAXPROCS(all)
		}
		at, used = now, total
	}
}

// calmness counts calm seconds in a row.
type calmness int

// note takes the share of a core that a second used, and says whether one thread will do.
func (c *calmness) note(share float64) bool {
	switch {
	case share >= busyShare, share >= calmShare && *c < calmSeconds:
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
