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
	// Beyond bearableDelay fewer reports are let in, but a flood of tickets must leave them some room.
	bearableDelay, mostNarrowing = 4 * time.Millisecond, 8
	fewCores                     = 2
	stormTicks                   = 20
	// longestDelay is the most that one tick counts for, so that a single pause is soon forgotten.
	longestDelay = 200 * time.Millisecond
	// A heartbeat and its answer wait for a core several times, and the worst of many waits is far above the mean.
	slackPerDelay = 40
	// A leader that is heard again after lapseTicks or more has come close to an election that it did not deserve.
	// Its silence is added to the timeouts, up to maxLapseTicks, and is forgotten by one tick in forgetTicks.
	lapseTicks, maxLapseTicks, forgetTicks = 4, 10, 60
	maxSlackTicks                          = leaderlessTicks - doubtTicks
)

var tickDelay = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "freezeframe_raft_tick_delay_seconds", Help: "How long Raft's ticks have lately waited for a core. Above 4 ms the node is short of CPU, and election timeouts grow.",
})

// strain is how short of CPU a node is. A strained node hears its peers late, and they are likely to be
// strained too. An election would only add to the load, so it waits longer before it takes silence for failure.
type strain struct {
	delay atomic.Int64 // the mean of the last few ticks'
	slack atomic.Int32
	// lapse is the longest recent silence of a live leader, in ticks times forgetTicks.
	lapse atomic.Int32
	// traffic is the least slack.
	traffic traffic
	// storm rises with each tick at which tickets fill their share of the cores, up to stormTicks, and falls with each other one.
	storm atomic.Int32
	// distance is the ticks of a round trip. A packet that is lost holds up those behind it for that long.
	distance atomic.Int32
}

// note is called at the end of a tick's work.
func (s *strain) note(due time.Time) {
	runtime.Gosched() // a timer's goroutine jumps the run queue, and a message's does not
	late, delay := min(time.Since(due), longestDelay), time.Duration(s.delay.Load())
	if late > delay {
		delay += (late - delay) / 4
	} else {
		delay += (late - delay) / 16
	}
	s.delay.Store(int64(delay))
	lapse := s.lapse.Load()
	s.lapse.CompareAndSwap(lapse, max(lapse-1, 0))
	s.slack.Store(min(max(int32((delay-usualDelay)*slackPerDelay/tick), lapse/forgetTicks), maxSlackTicks))
	tickDelay.Set(delay.Seconds())
}

// noteTickets takes whether tickets fill their share of the cores at a tick.
func (s *strain) noteTickets(fillTheirShare bool) {
	if storm := s.storm.Load(); fillTheirShare {
		s.storm.Store(min(storm+1, stormTicks))
	} else {
		s.storm.Store(max(storm-1, 0))
	}
}

func (s *strain) starved() bool { return s.delay.Load() > int64(bearableDelay) }

// heardAfter notes how many ticks a leader was silent for, before it was heard again.
func (s *strain) heardAfter(ticks int) {
	if lapse := int32(min(ticks, maxLapseTicks) * forgetTicks); ticks >= lapseTicks && ticks < leaderlessTicks && lapse > s.lapse.Load() {
		s.lapse.Store(lapse)
	}
}

// narrow shrinks a leader's window while the wait for a core is long, as each step of a ticket waits as long.
//
// With more than fewCores, ticks are late long before the cores are full. Reports that are held back
// then only make a large room's tickets dearer, which makes the ticks later still.
// In a storm the wait is the tickets' own doing, and they would take whatever the reports gave up.
func (s *strain) narrow(window int64, cores int) int64 {
	if cores > fewCores || s.storm.Load() > stormTicks/2 {
		return window
	}
	return window * int64(bearableDelay) / min(max(s.delay.Load(), int64(bearableDelay)), mostNarrowing*int64(bearableDelay))
}

// slackTicks is what to add to each wait for a peer.
func (s *strain) slackTicks() int {
	return int(min(max(s.slack.Load(), s.traffic.slack.Load())+s.distance.Load(), maxSlackTicks))
}
