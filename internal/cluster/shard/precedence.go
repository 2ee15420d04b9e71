package shard

import (
	"sync"
	"time"
)

// Apply locks a lane for each report, and a sync.RWMutex lets in all waiting readers between any two writes. In a storm
// a lane always has some, so Apply would save one report for each question that is answered, and its shard would refuse the rest.
//
// So once Apply has had to wait for a lane, new questions wait outside the lock, until Apply has no more entries at hand.
// They lose little by it, as most have to wait for those entries anyway.

const (
	// precedencePerWait is how many times its wait for the lanes Apply may keep them. So questions get a quarter of the time, however many reports come.
	precedencePerWait = 3
	// longestGivingWay bounds a question's wait outside, so that it may hold any other lock meanwhile.
	longestGivingWay = 500 * time.Millisecond
	// briefGivingWay costs less than to give up a place in the node's queue and to wait for another.
	briefGivingWay = time.Millisecond
)

// precedence has the lanes on which questions give way to Apply. Only Apply uses it.
type precedence struct {
	lanes []*held
	// term is nil while there are none.
	term *term
	// inBatch says that another entry follows this one at once.
	inBatch bool
}

// term is one stretch of precedence. Questions work out for themselves when its time is up, as Apply
// lets all else run between two entries, and on a busy node may not have a core to end it.
type term struct {
	ended chan struct{}
	began time.Time

	// mu is for questions to read the rest, which only Apply changes.
	mu     sync.Mutex
	waited time.Duration
	// waitsSince is zero unless Apply is waiting for a lane.
	waitsSince time.Time
}

// left returns how long it lasts at least, unless Apply runs out of entries.
func (t *term) left() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.waitsSince.IsZero() {
		return max(briefGivingWay, t.leftAfter(t.waited+time.Since(t.waitsSince)))
	}
	return t.leftAfter(t.waited)
}

func (t *term) leftAfter(waited time.Duration) time.Duration {
	return (1+precedencePerWait)*waited - time.Since(t.began)
}

func (t *term) beginWait() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waitsSince = time.Now()
}

func (t *term) endWait() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waited, t.waitsSince = t.waited+time.Since(t.waitsSince), time.Time{}
}

// endsWithin waits for the term's end, and reports whether that came in time.
func (t *term) endsWithin(wait time.Duration) bool {
	giveUp := time.Now().Add(wait)
	for left := t.left(); left > 0; left = t.left() {
		patience := time.Until(giveUp)
		if patience <= 0 {
			return false
		}
		select {
		case <-t.ended:
			return true
		case <-time.After(min(left, patience)):
		}
	}
	return true
}

// lockInApply locks a lane for Apply, where the unlocking is not deferred.
func (s *Shard) lockInApply(h *held) {
	if s.precedence.isOver() {
		s.precedence.end()
	}
	if !h.mu.TryLock() {
		s.precedence.lock(h)
	}
	h.mu.applying = true
}

func (p *precedence) lock(h *held) {
	if p.term == nil {
		p.term = &term{ended: make(chan struct{}), began: time.Now()}
	}
	p.term.beginWait()
	if h.mu.applyFirst.Swap(p.term) == nil {
		p.lanes = append(p.lanes, h)
	}
	h.mu.Lock()
	p.term.endWait()
}

// isOver is also asked within an entry, or a question that has cost Apply a moment would wait for all the rest of a long one.
func (p *precedence) isOver() bool {
	return p.term != nil && p.term.leftAfter(p.term.waited) <= 0
}

// afterEntry ends the precedence, unless more entries follow and it has time left.
func (p *precedence) afterEntry() {
	if p.isOver() || p.term != nil && !p.inBatch {
		p.end()
	}
}

func (p *precedence) end() {
	for _, h := range p.lanes {
		h.mu.applyFirst.Store(nil)
	}
	close(p.term.ended)
	clear(p.lanes)
	p.lanes, p.term = p.lanes[:0], nil
}

// Batch makes the shard a multiraft.Batcher.
func (s *Shard) Batch(inBatch bool) {
	s.precedence.inBatch = inBatch
	s.precedence.afterEntry()
}

// giveWay is called before a question takes the lock. If that takes more than a moment, the rest of the wait is made in a pause.
func (l *laneLock) giveWay(pause Pause) error {
	first := l.applyFirst.Load()
	if first == nil || first.endsWithin(briefGivingWay) {
		return nil
	}
	return pause(func() error {
		first.endsWithin(longestGivingWay)
		return nil
	})
}
