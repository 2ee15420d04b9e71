package waking

import (
	"sync"
	"sync/atomic"
	"time"
)

// Sleepers is a gateway's part: the sessions that it serves, by lane.
type Sleepers struct {
	raised, hurry chan struct{}
	began         time.Time
	// awaitedUntil is the latest time in awaited.
	awaitedUntil atomic.Int64

	mu     sync.Mutex
	lanes  map[Lane]*lists
	alarms alarms
	// awaited has the sessions that tickets wait for, and until how long after the Sleepers began.
	awaited map[*Sleeper]time.Duration
}

// listSlots neighbouring slots share a list, so that finding one session does not touch a keynote's audience.
const listSlots = 128

// lists has the first of a lane's senders, and then the first of each list of its other sessions.
type lists struct {
	first    []*Sleeper
	sessions int
}

// Sleeper is one session. It is meant to lie within the session's own memory, and must not move between Join and Leave.
type Sleeper struct {
	lane  Lane
	slot  uint32
	sends bool
	// awakeUntil counts from when the Sleepers began.
	awakeUntil     atomic.Int64
	wake           func()
	previous, next *Sleeper
}

func (one *Sleeper) list() int {
	if one.sends {
		return 0
	}
	return listOf(one.slot)
}

func listOf(slot uint32) int { return 1 + int(slot/listSlots) }

// NewSleepers returns an empty set. Nobody is woken unless it runs.
func NewSleepers() *Sleepers {
	return &Sleepers{
		raised: make(chan struct{}, 1), hurry: make(chan struct{}, 1), began: time.Now(),
		lanes: map[Lane]*lists{}, alarms: alarms{}, awaited: map[*Sleeper]time.Duration{},
	}
}

// Join adds a session. Wake, which must not block, is called from another goroutine when it has become Awake.
func (s *Sleepers) Join(one *Sleeper, lane Lane, slot uint32, wake func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*one = Sleeper{lane: lane, slot: slot, wake: wake}
	s.link(one)
}

// Leave removes a session that has joined.
func (s *Sleepers) Leave(one *Sleeper) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlink(one)
	s.stopAwaiting(one)
}

// Sends notes that a session has a track of its own.
func (s *Sleepers) Sends(one *Sleeper) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlink(one)
	one.sends = true
	s.link(one)
}

func (s *Sleepers) link(one *Sleeper) {
	lane := s.lanes[one.lane]
	if lane == nil {
		lane = new(lists)
		s.lanes[one.lane] = lane
	}
	lane.sessions++
	lane.first = append(lane.first, make([]*Sleeper, max(0, one.list()+1-len(lane.first)))...)
	one.previous, one.next = nil, lane.first[one.list()]
	if one.next != nil {
		one.next.previous = one
	}
	lane.first[one.list()] = one
}

func (s *Sleepers) unlink(one *Sleeper) {
	lane := s.lanes[one.lane]
	if one.next != nil {
		one.next.previous = one.previous
	}
	if one.previous != nil {
		one.previous.next = one.next
	} else {
		lane.first[one.list()] = one.next
	}
	lane.sessions--
	if lane.sessions == 0 {
		delete(s.lanes, one.lane)
	}
}

// Awake reports whether a session should send each report at once just now.
func (s *Sleepers) Awake(one *Sleeper, now time.Time) bool {
	until := time.Duration(one.awakeUntil.Load())
	return until != 0 && now.Sub(s.began) < until
}

// Alarm passes on that a session is in trouble.
func (s *Sleepers) Alarm(one *Sleeper) {
	s.raise(alarms{one.lane: 1})
}

func (s *Sleepers) raise(raised alarms) {
	s.mu.Lock()
	for lane, count := range raised {
		s.alarms[lane] += count
	}
	s.mu.Unlock()
	select {
	case s.raised <- struct{}{}:
	default:
	}
}

func (s *Sleepers) takeAlarms() (taken alarms) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, s.alarms = s.alarms, alarms{}
	return taken
}

// hear wakes those whom a call is for. They find out by themselves when it is over, as they send often until then.
func (s *Sleepers) hear(c call, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lane := s.lanes[c.Lane]
	if lane == nil {
		return
	}
	for list, one := range lane.first {
		if !c.concerns(list) {
			continue
		}
		for ; one != nil; one = one.next {
			if !c.isFor(one) {
				continue
			}
			s.rouse(one, now)
			if c.Whom == awaitedPerson {
				s.await(one, now)
			}
		}
	}
}

func (c call) isForOne() bool { return c.Whom == person || c.Whom == awaitedPerson }

// concerns reports whether a list may have a session that the call is for.
func (c call) concerns(list int) bool {
	return list == 0 || c.Whom == witnesses || c.isForOne() && list == listOf(c.N)
}

func (c call) isFor(one *Sleeper) bool {
	if c.isForOne() {
		return one.slot == c.N
	}
	return one.sends || c.Whom == witnesses && one.slot%max(c.N, 1) == 0
}

func (s *Sleepers) rouse(one *Sleeper, now time.Time) {
	asleep := !s.Awake(one, now)
	one.awakeUntil.Store(int64(now.Sub(s.began) + callLasts))
	if asleep {
		one.wake()
	}
}

// inUse reports whether there is any session.
func (s *Sleepers) inUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.lanes) > 0
}
