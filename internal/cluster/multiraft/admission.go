package multiraft

import (
	"bytes"
	"math"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/runtimetune"
)

// A leader lets into its log only what its machine can apply soon, because a read waits behind all of it.
// A command that finds no room waits its turn here. Refused at once, it would come again and again, and the copies would fill the network.
//
// Bulky commands, which are reports, wait in one line, and all others in a second. Each line has a window of its own, and small commands
// need none. Senders of reports slow down when they are refused, and senders of registrations do not. So if they shared a line or a
// window, a storm of joins would keep it full, and next to no report would get in until the storm had ended.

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

// line is a kind of command that waits apart from the other.
type line int

const (
	plainLine line = iota
	bulkyLine
	lineCount
)

func isSmall(command []byte, l line) bool { return len(command) <= smallBytes && l == plainLine }

// admitted is an entry that takes a part of its line's window until it is applied.
type admitted struct {
	index uint64
	size  int64
}

// admission is a leader's queue, and what it knows of its own speed.
type admission struct {
	lines [lineCount][]queued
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

// taken is how much of a line's window is in use. What earlier leaders have left unapplied counts against every line.
func (g *Group) taken(l line) int64 {
	bytes := g.log.BytesAfter(g.apply.index) - g.log.BytesAfter(max(g.apply.index, g.lead.start))
	g.lead.admitted[l] = slices.DeleteFunc(g.lead.admitted[l], func(e admitted) bool { return e.index <= g.apply.index })
	for _, e := range g.lead.admitted[l] {
		bytes += e.size
	}
	return bytes
}

// hasRoom reports whether a command may go into the log now.
func (g *Group) hasRoom(command []byte, l line) bool {
	own, bestFollower := int64(backlogBytes), int64(bestFollowerFactor*backlogBytes)
	switch {
	case isSmall(command, l):
		own, bestFollower = 2*own, 2*bestFollower
	case g.taken(l) > g.node.strain.narrow(g.admission.window(), runtimetune.Cores()):
		return false
	}
	return g.log.BytesAfter(g.apply.index) <= own && g.node.wal.Backlog() <= diskBacklogBytes && g.machineAdmits(command) &&
		(g.lead.bestFollower == 0 || g.log.BytesAfter(g.lead.bestFollower) <= bestFollower)
}

// admit appends a leader's command, or queues it.
func (g *Group) admit(c queued) error {
	a, size, l := &g.admission, len(c.command), g.lineOf(c.command)
	switch {
	case (len(a.lines[l]) == 0 || isSmall(c.command, l)) && g.hasRoom(c.command, l):
		return g.letIn(c, l)
	case a.bytes+size+smallBytes > queueBytes:
		return g.overloaded()
	}
	c.command, c.since = bytes.Clone(c.command), time.Now()
	a.lines[l], a.bytes = append(a.lines[l], c), a.bytes+size+smallBytes
	return nil
}

// letIn appends a command for which there is room.
func (g *Group) letIn(c queued, l line) error {
	lead := g.lead
	err := g.append(c)
	if err == nil && !isSmall(c.command, l) {
		lead.admitted[l] = append(lead.admitted[l], admitted{g.last().index, int64(len(c.command))})
	}
	return err
}

func (g *Group) overloaded() error {
	overloads.Inc()
	return apierr.New(apierr.Overloaded, "%s is taking in more than it can save", placement.GroupName(g.number))
}

// serveQueue appends the commands for which there is room now, and refuses those that cannot wait any longer.
func (g *Group) serveQueue() {
	for l := range lineCount {
		g.serveLine(l)
	}
}

func (g *Group) serveLine(l line) {
	for a := &g.admission; len(a.lines[l]) > 0; {
		c := a.lines[l][0]
		err := g.mayPropose()
		switch {
		case err != nil:
		case g.hasRoom(c.command, l):
			err = g.letIn(c, l)
		case time.Since(c.since) > queueWithin:
			err = g.overloaded()
		default:
			return
		}
		a.lines[l][0], a.lines[l], a.bytes = queued{}, a.lines[l][1:], a.bytes-len(c.command)-smallBytes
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
