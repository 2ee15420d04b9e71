package waking

import (
	"maps"
	"sync"
	"time"
)

// Sleepers is a gateway's part: the sessions that it serves, by lane, and which of those lanes are awake.
type Sleepers struct {
	raised chan struct{}

	mu    sync.Mutex
	first map[Lane]*Sleeper
	// awake has, for each level, when the lane's last call ends.
	awake  map[Lane]*[levels]time.Time
	alarms alarms
}

// Sleeper is one session. It is meant to lie within the session's own memory, and must not move between Join and Leave.
type Sleeper struct {
	lane           Lane
	wake           func()
	previous, next *Sleeper
}

// NewSleepers returns an empty set. Nobody is woken unless it runs.
func NewSleepers() *Sleepers {
	return &Sleepers{raised: make(chan struct{}, 1), first: map[Lane]*Sleeper{}, awake: map[Lane]*[levels]time.Time{}, alarms: alarms{}}
}

// Join adds a session. Wake, which must not block, is called from another goroutine when Pace may have become quicker.
func (s *Sleepers) Join(one *Sleeper, lane Lane, wake func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*one = Sleeper{lane: lane, wake: wake}
	s.link(one)
}

// Leave removes a session that has joined.
func (s *Sleepers) Leave(one *Sleeper) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlink(one)
}

// sendersBit marks the list of a lane's senders, which is apart so that waking them does not touch a keynote's audience.
const sendersBit Lane = 1 << 63

// Sends notes that a session has a track of its own.
func (s *Sleepers) Sends(one *Sleeper) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unlink(one)
	one.lane |= sendersBit
	s.link(one)
}

func (s *Sleepers) link(one *Sleeper) {
	one.previous, one.next = nil, s.first[one.lane]
	if one.next != nil {
		one.next.previous = one
	}
	s.first[one.lane] = one
}

func (s *Sleepers) unlink(one *Sleeper) {
	if one.next != nil {
		one.next.previous = one.previous
	}
	switch {
	case one.previous != nil:
		one.previous.next = one.next
	case one.next != nil:
		s.first[one.lane] = one.next
	default:
		delete(s.first, one.lane)
	}
}

// Pace returns how many reports a session may gather just now, which is quiet unless its lane is awake.
func (s *Sleepers) Pace(one *Sleeper, now time.Time, quiet uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch at := s.level(one.lane&^sendersBit, now); {
	case at < levels && one.lane&sendersBit != 0:
		return 1
	case at < sendersOnly:
		return min(uint64(at)+1, quiet)
	}
	return quiet
}

// level returns levels for a lane that sleeps.
func (s *Sleepers) level(lane Lane, now time.Time) level {
	ends := s.awake[lane]
	for at := range levels {
		if ends != nil && now.Before(ends[at]) {
			return at
		}
	}
	return levels
}

// Alarm passes on that a session is in trouble.
func (s *Sleepers) Alarm(one *Sleeper) {
	s.mu.Lock()
	lane := one.lane &^ sendersBit
	s.mu.Unlock()
	s.raise(alarms{lane: 1})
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

// hear wakes those whose pace a call changes. They find out by themselves when it is over, as they send often until then.
func (s *Sleepers) hear(c call, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	senders, others := s.first[c.Lane|sendersBit], s.first[c.Lane]
	if c.Level >= levels || senders == nil && others == nil {
		return
	}
	before := s.level(c.Lane, now)
	if s.awake[c.Lane] == nil {
		s.awake[c.Lane] = new([levels]time.Time)
	}
	s.awake[c.Lane][c.Level] = now.Add(callLasts)
	if before == levels {
		senders.wakeAll()
	}
	if c.Level < min(before, sendersOnly) {
		others.wakeAll()
	}
}

func (one *Sleeper) wakeAll() {
	for ; one != nil; one = one.next {
		one.wake()
	}
}

// sweep forgets the lanes that have gone back to sleep, and reports whether there is any session.
func (s *Sleepers) sweep(now time.Time) (inUse bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.awake, func(lane Lane, _ *[levels]time.Time) bool { return s.level(lane, now) == levels })
	return len(s.first) > 0
}
