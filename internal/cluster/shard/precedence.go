package shard

import "time"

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
	// ended is closed when they no longer do.
	ended  *chan struct{}
	began  time.Time
	waited time.Duration
	// inBatch says that another entry follows this one at once.
	inBatch bool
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
	asked := time.Now()
	if p.ended == nil {
		p.ended, p.began, p.waited = new(make(chan struct{})), asked, 0
	}
	if h.mu.applyFirst.Swap(p.ended) == nil {
		p.lanes = append(p.lanes, h)
	}
	h.mu.Lock()
	p.waited += time.Since(asked)
}

// isOver is also asked within an entry, or a question that has cost Apply a moment would wait for all the rest of a long one.
func (p *precedence) isOver() bool {
	return p.ended != nil && time.Since(p.began) >= (1+precedencePerWait)*p.waited
}

// afterEntry ends the precedence, unless more entries follow and it has time left.
func (p *precedence) afterEntry() {
	if p.isOver() || p.ended != nil && !p.inBatch {
		p.end()
	}
}

func (p *precedence) end() {
	for _, h := range p.lanes {
		h.mu.applyFirst.Store(nil)
	}
	close(*p.ended)
	clear(p.lanes)
	p.lanes, p.ended = p.lanes[:0], nil
}

// Batch makes the shard a multiraft.Batcher.
func (s *Shard) Batch(inBatch bool) {
	s.precedence.inBatch = inBatch
	s.precedence.afterEntry()
}

// giveWay is called before a question takes the lock. If that takes more than a moment, the rest of the wait is made in a pause.
func (l *laneLock) giveWay(pause Pause) error {
	ended := l.applyFirst.Load()
	if ended == nil || closesWithin(*ended, briefGivingWay) {
		return nil
	}
	return pause(func() error {
		closesWithin(*ended, longestGivingWay)
		return nil
	})
}

func closesWithin(c <-chan struct{}, wait time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(wait):
		return false
	}
}
