package multiraft

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// usualDelay is how late a tick may be on a machine with cores to spare.
	usualDelay = 3 * time.Millisecond
	// longestDelay is the most that one tick counts for, so that a single pause is soon forgotten.
	longestDelay = 200 * time.Millisecond
	// A heartbeat and its answer wait for a core several times, and the worst of many waits is far above the mean.
	slackPerDelay = 40
	maxSlackTicks = leaderlessTicks - doubtTicks
)

var tickDelay = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "freezeframe_raft_tick_delay_seconds", Help: "How long Raft's ticks have lately waited for a core. Election timeouts grow with it.",
})

// strain is how short of CPU a node is. A strained node hears its peers late, and they are likely to be
// strained too. An election would only add to the load, so it waits longer before it takes silence for failure.
type strain struct {
	delay time.Duration // the mean of the last few ticks'; only the ticking goroutine uses it
	slack atomic.Int32
}

// note is called at the end of a tick's work.
func (s *strain) note(due time.Time) {
	runtime.Gosched() // a timer's goroutine jumps the run queue, and a message's does not
	late := min(time.Since(due), longestDelay)
	if late > s.delay {
		s.delay += (late - s.delay) / 4
	} else {
		s.delay += (late - s.delay) / 16
	}
	s.slack.Store(int32(min(max(s.delay-usualDelay, 0)*slackPerDelay/tick, maxSlackTicks)))
	tickDelay.Set(s.delay.Seconds())
}

// slackTicks is what to add to each wait for a peer.
func (s *strain) slackTicks() int { return int(s.slack.Load()) }
