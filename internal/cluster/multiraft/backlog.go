package multiraft

import (
	"time"

	"example.com/freezeframe/internal/lib/cpubudget"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// graceTicks lets a log make up for one pause, such as a cut or a long question. With a dozen groups, some group has one every second.
	graceTicks = 10
	// alarmTicks outlasts the relief that the alarm itself brings, or the work that it holds off would be back at once.
	alarmTicks = 20
)

var behindSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "freezeframe_raft_behind_seconds_total", Help: "Time for which reports were behind for want of CPU, so that tickets and joins were held to their shares of the cores.",
})

// backlog tells the process's budget when the logs need the cores that other work has borrowed. Only the ticking goroutine uses it.
type backlog struct {
	alarm     cpubudget.Alarm
	ticksLeft int
	// owed rises with each tick at which reports are behind, up to graceTicks, and falls with each other one.
	owed int
}

// tick takes whether any group is behind. That may be a disk's or a peer's doing, so it counts only while the node is short of CPU.
func (b *backlog) tick(behind, starved bool) {
	b.ticksLeft = max(b.ticksLeft-1, 0)
	if behind && starved {
		b.owed = min(b.owed+1, graceTicks)
	} else {
		b.owed = max(b.owed-1, 0)
	}
	if b.owed == graceTicks {
		b.ticksLeft = alarmTicks
	}
	b.alarm.Set(b.ticksLeft > 0)
	if b.ticksLeft > 0 {
		behindSeconds.Add(tick.Seconds())
	}
}

// behind reports whether commands wait for longer than they should, for room in the log or for the machine. It is true well before any is refused.
func (g *Group) behind() bool {
	if waiting := g.admission.lines[bulkyLine]; len(waiting) > 0 && time.Since(waiting[0].since) > applyWithin {
		return true
	}
	unapplied := g.log.BytesAfter(g.apply.index) - g.log.BytesAfter(g.knowledge.shared)
	return g.admission.timeToApply(unapplied) > 2*applyWithin
}
