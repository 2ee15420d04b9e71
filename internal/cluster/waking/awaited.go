package waking

import (
	"maps"
	"time"
)

// awaitedFor is as long as a ticket waits for its person's reports.
const awaitedFor = 200 * time.Millisecond

// await notes that a ticket waits for a session's next message. It runs under mu.
func (s *Sleepers) await(one *Sleeper, now time.Time) {
	since := now.Sub(s.began)
	maps.DeleteFunc(s.awaited, func(_ *Sleeper, until time.Duration) bool { return until <= since })
	s.awaited[one] = since + awaitedFor
	s.awaitedUntil.Store(int64(since + awaitedFor))
	select {
	case s.hurry <- struct{}{}:
	default:
	}
}

// AnyAwaited reports whether a ticket waits for one of the sessions. Their messages should then not lie unread.
func (s *Sleepers) AnyAwaited(now time.Time) bool {
	return now.Sub(s.began) < time.Duration(s.awaitedUntil.Load())
}

// Hurry gives a signal as a session comes to be awaited.
func (s *Sleepers) Hurry() <-chan struct{} { return s.hurry }

// Delivers notes a session's message, and reports whether a ticket waits for it.
func (s *Sleepers) Delivers(one *Sleeper, now time.Time) bool {
	if !s.AnyAwaited(now) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stopAwaiting(one)
}

// stopAwaiting runs under mu.
func (s *Sleepers) stopAwaiting(one *Sleeper) (wasAwaited bool) {
	_, wasAwaited = s.awaited[one]
	delete(s.awaited, one)
	if len(s.awaited) == 0 {
		s.awaitedUntil.Store(0)
	}
	return wasAwaited
}
