// Package cpuspeed measures how much of the CPU that it wants a process gets from its machine.
//
// A speed of 1 means all of it, however busy the process keeps its own cores. It falls when something else
// has them: a neighbour on the machine, the host of a virtual one, a container's quota, or a signal that stops the process.
package cpuspeed

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/runtimetune"
)

const (
	// nap is well under the 100 ms in which a container's quota is dealt out.
	nap = 25 * time.Millisecond
	// napSlack is how late a nap may end on a machine with cores to spare.
	napSlack = 2 * time.Millisecond
	// A Speed is made of so many samples, each over sampleTime. A pause or a burst beside the process spoils only some.
	samples, sampleTime = 7, 2 * time.Second
)

// Speed is a process's over the last 14 seconds. It is zero until so many have been measured.
type Speed struct {
	// Best and Median are of its samples. A process's best is compared with the others' medians: under a load
	// that all share, those fall well before it does, and rise well after.
	Best, Median float64
}

// Meter measures the speed of this process.
type Meter struct{ latest atomic.Pointer[Speed] }

// Start returns a meter that runs until ctx ends.
func Start(ctx context.Context) *Meter {
	m := new(Meter)
	m.latest.Store(new(Speed))
	go m.run(ctx)
	return m
}

// Speed returns the latest. That of a nil meter is zero.
func (m *Meter) Speed() Speed {
	if m == nil {
		return Speed{}
	}
	return *m.latest.Load()
}

func (m *Meter) run(ctx context.Context) {
	var recent []float64
	for before := readCounters(); ctx.Err() == nil; {
		s := watch()
		after := readCounters()
		s.addKernels(before, after)
		before = after
		if recent = append(recent, s.speed()); len(recent) == samples {
			m.latest.Store(summarize(recent))
			recent = recent[1:]
		}
	}
}

func summarize(speeds []float64) *Speed {
	sorted := slices.Sorted(slices.Values(speeds))
	return &Speed{Best: sorted[len(sorted)-1], Median: sorted[len(sorted)/2]}
}

// watch naps for sampleTime.
func watch() (s sample) {
	for at, used := time.Now(), cpuTime(); s.elapsed < sampleTime; {
		time.Sleep(nap)
		now, usedNow := time.Now(), cpuTime()
		s.addNap(now.Sub(at), usedNow-used, runtimetune.Cores())
		at, used = now, usedNow
	}
	return s
}
