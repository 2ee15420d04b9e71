//go:build !linux

package cpuspeed

import (
	"time"

	"example.com/freezeframe/internal/lib/runtimetune"
)

var start = time.Now()

func readCounters() counters { return counters{} }

// cpuTime takes the process to be always at work, so that its speed is 1 on this system.
func cpuTime() time.Duration { return time.Since(start) * time.Duration(runtimetune.Cores()) }
