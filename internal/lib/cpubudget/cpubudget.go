// Package cpubudget shares a process's cores between the kinds of work that could each fill them.
//
// Go's scheduler has no priorities, so it gives the most to the work that has the most goroutines, and a storm of tickets has
// thousands. Each kind therefore runs in a number of places. It is sure of some, and may borrow more while the other kinds leave cores idle.
//
// Counting is not enough where the cores are not all ours, as on a shared host, or go to work that takes no place, such as refusals.
// So nothing is lent while reports fall behind for want of CPU. Whatever finds no place waits in its own queue, and is refused there.
//
// Nor is a place a core. The kernel shares the cores evenly between threads, of which a node has about twice as many, and a storm
// fills all that reports do not hold. So while reports are behind and other work is running, they take their share of the threads.
package cpubudget

import (
	"runtime"
	"sync/atomic"

	"example.com/freezeframe/internal/lib/runtimetune"
)

// Share is one kind of work's part of the cores.
type Share struct {
	// sure and most give its places on so many cores, without and with those that it borrows.
	sure, most func(cores int) int
	// urgent work does not count the places of other kinds. Those are often taken by work that only waits for a core or a lock,
	// so they can add up to all cores while a third are idle. It borrows for as long as reports keep up.
	urgent  bool
	running atomic.Int32
}

// The shares. The sure ones add up to more than all cores, as each kind also waits for locks and disks in its places.
var (
	// Reports is for applying the log. It borrows nothing, so that a ticket never waits behind a long run queue.
	Reports = &Share{sure: atLeast(5, 8), most: atLeast(5, 8)}
	// Seals is for coding and writing checkpoints.
	Seals = &Share{sure: atLeast(1, 3), most: atLeast(1, 3)}
	// Joins is for the TLS handshakes of those who join or reload.
	Joins = &Share{sure: atMost(1, 4), most: atMost(1, 2)}
	// Tickets is for a room's questions to its lanes. The rest of a ticket's work follows those, and needs some cores too.
	Tickets = &Share{sure: atMost(2, 5), most: atLeast(3, 4), urgent: true}
	// Pages is for the dear questions on a large room, such as a timeline's.
	Pages = &Share{sure: atMost(1, 8), most: atMost(1, 3)}
	// Incidents is for the monitor's readings of every room: its searches for cohorts, and its controls.
	Incidents = &Share{sure: atMost(1, 8), most: atMost(1, 3)}
)

// atLeast rounds a fraction of the cores up.
func atLeast(parts, of int) func(int) int {
	return func(cores int) int { return (cores*parts + of - 1) / of }
}

// atMost rounds it down, but not to nothing.
func atMost(parts, of int) func(int) int {
	return func(cores int) int { return max(1, cores*parts/of) }
}

// running counts the places in use, of all shares, and alarms those that are raised.
var running, alarms atomic.Int32

// Places is how much of the work may run at once just now.
func (s *Share) Places() int {
	return s.placesOn(runtimetune.Cores(), func() int { return runtime.GOMAXPROCS(0) })
}

func (s *Share) placesOn(cores int, threads func() int) int {
	if s == Reports && s.Pressed() {
		return s.sure(threads())
	}
	return s.places(cores, int(running.Load()-s.running.Load()), ReportsAreBehind())
}

// Pressed reports whether the share is one of those that reports need, while they are behind and another kind of work has a place.
// In a flood of nothing but reports, more threads or longer turns would save no more, and only hold up the few tickets.
func (s *Share) Pressed() bool {
	return (s == Reports || s == Seals) && ReportsAreBehind() && running.Load() > Reports.running.Load()+Seals.running.Load()
}

func (s *Share) places(cores, takenByOthers int, reportsAreBehind bool) int {
	switch {
	case reportsAreBehind:
		return s.sure(cores)
	case s.urgent:
		return s.most(cores)
	}
	return min(max(cores-takenByOthers, s.sure(cores)), s.most(cores))
}

// Filled reports whether the work has at least the places that it is sure of.
func (s *Share) Filled() bool { return int(s.running.Load()) >= s.sure(runtimetune.Cores()) }

// Use notes that the work has taken so many more places, or fewer.
func (s *Share) Use(more int32) {
	s.running.Add(more)
	running.Add(more)
}

// Background is the most places that reports and seals have on some cores.
func Background(cores int) int { return Reports.most(cores) + Seals.most(cores) }

// Alarm says that reports are falling behind for want of CPU. One goroutine at a time may use it.
type Alarm struct{ raised bool }

// Set raises the alarm, or ends it.
func (a *Alarm) Set(raised bool) {
	switch {
	case raised && !a.raised:
		alarms.Add(1)
	case !raised && a.raised:
		alarms.Add(-1)
	}
	a.raised = raised
}

// ReportsAreBehind reports whether any alarm is raised. Work that has no share should then wait.
func ReportsAreBehind() bool { return alarms.Load() > 0 }
