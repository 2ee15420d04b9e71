package multiraft

import (
	"bytes"
	"math"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// A leader lets into its log only what its machine can apply soon, because a read waits behind all of it.
// A command that finds no room waits its turn here. Refused at once, it would come again and again, and the copies would fill the network.

const (
	// applyWithin is how long a committed command should wait for the machine.
	applyWithin = 100 * time.Millisecond
	// queueWithin is how long a command may wait for room. Its refusal tells the sender to send less.
	queueWithin = 500 * time.Millisecond
	// queueBytes of commands may wait for one group.
	queueBytes = 32 << 20
	// leastWindow keeps a machine fed that has just been held up.
	leastWindow = 64 << 10
)

// queued is a command that waits for room in the log.
type queued struct {
	command []byte
	fsync   Fsync
	answer  func(result []byte, err error)
	since   time.Time
}

// admission is a leader's queue, and what it knows of its own speed.
type admission struct {
	queue []queued
	bytes int
	// applied and busy are the bytes that the machine has lately applied, and the seconds that this took, waits for a core included.
	applied, busy float64
	// uncommitted is the usual size of the log that may not be applied yet. Between regions that is two round trips of it.
	uncommitted int64
}

// noteApplied forgets what is older than about applyWithin of the machine's work.
func (a *admission) noteApplied(size int, took time.Duration) {
	kept := math.Exp(-took.Seconds() / applyWithin.Seconds())
	a.applied, a.busy = a.applied*kept+float64(size), a.busy*kept+took.Seconds()
}

// timeToApply is 0 while the machine has had too little work to tell.
func (a *admission) timeToApply(bytes int64) time.Duration {
	if !a.knowsSpeed() {
		return 0
	}
	return time.Duration(float64(max(bytes, 0)) * a.busy / max(a.applied, 1) * float64(time.Second))
}

// knowsSpeed is false after a few ticks or registrations, which say nothing of a machine's speed with reports.
func (a *admission) knowsSpeed() bool { return a.busy >= applyWithin.Seconds()/2 }

// window is how much of the log may be unapplied: what is on its way to the disks, and applyWithin of the machine's work.
func (a *admission) window() int64 {
	if !a.knowsSpeed() {
		return backlogBytes
	}
	return min(a.uncommitted+max(int64(a.applied/a.busy*applyWithin.Seconds()), leastWindow), backlogBytes)
}

// hasRoom reports whether a command may go into the log now.
func (g *Group) hasRoom(command []byte) bool {
	own, bestFollower := g.node.strain.narrow(g.admission.window()), int64(bestFollowerFactor*backlogBytes)
	if g.isSmall(command) {
		own, bestFollower = 2*backlogBytes, 2*bestFollower
	}
	return g.log.BytesAfter(g.apply.index) <= own && g.node.wal.Backlog() <= diskBacklogBytes && g.machineAdmits(command) &&
		(g.lead.bestFollower == 0 || g.log.BytesAfter(g.lead.bestFollower) <= bestFollower)
}

// admit appends a leader's command, or queues it.
func (g *Group) admit(c queued) error {
	a, size := &g.admission, len(c.command)
	switch {
	case (len(a.queue) == 0 || g.isSmall(c.command)) && g.hasRoom(c.command):
		return g.append(c)
	case a.bytes+size+smallBytes > queueBytes:
		return g.overloaded()
	}
	c.command, c.since = bytes.Clone(c.command), time.Now()
	a.queue, a.bytes = append(a.queue, c), a.bytes+size+smallBytes
	return nil
}

func (g *Group) overloaded() error {
	overloads.Inc()
	return apierr.New(apierr.Overloaded, "%s is taking in more than it can save", placement.GroupName(g.number))
}

// serveQueue appends the commands for which there is room now, and refuses those that cannot wait any longer.
func (g *Group) serveQueue() {
	for a := &g.admission; len(a.queue) > 0; {
		c := a.queue[0]
		err := g.mayPropose()
		switch {
		case err != nil:
		case g.hasRoom(c.command):
			err = g.append(c)
		case time.Since(c.since) > queueWithin:
			err = g.overloaded()
		default:
			return
		}
		a.queue[0], a.queue, a.bytes = queued{}, a.queue[1:], a.bytes-len(c.command)-smallBytes
		if err != nil {
			c.answer(nil, err)
		}
	}
}

func (g *Group) tickAdmission() {
	const smoothing = 4 // ticks
	g.admission.uncommitted += (g.log.BytesAfter(g.knowledge.shared) - g.admission.uncommitted) / smoothing
	g.serveQueue()
}
