// Package background keeps work that nobody waits for from filling Go's run queue, which has no priorities.
//
// Such work goes in short turns, and only as many at once as its share of the cores allows. Anything else then waits for one turn at most.
package background

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// longestTurn is when a turn is given to the next, though its holder has not ended it. That one may be waiting for a disk or a lock.
const longestTurn = 50 * time.Millisecond

// Share is a part of the cores, as package cpubudget gives them out.
type Share interface {
	Places() int
	Use(more int32)
	// Pressed reports whether the work is getting less than its share, so that it must not give way as readily.
	Pressed() bool
}

// Turns are taken in order. A nil one makes nobody wait.
type Turns struct {
	share Share

	mu      sync.Mutex
	taken   int
	waiting list.List // of chan struct{}, which is closed to give a turn
}

// NewTurns returns turns for a share of the cores.
func NewTurns(share Share) *Turns { return &Turns{share: share} }

// Take waits for a turn, and returns the function that ends it. It returns nil if giveUp, which may be nil, comes first.
func (t *Turns) Take(giveUp <-chan time.Time) (end func()) {
	if t == nil {
		return func() {}
	}
	if !t.await(giveUp) {
		return nil
	}
	overdue := time.AfterFunc(longestTurn, t.pass)
	return func() {
		if overdue.Stop() {
			t.pass()
		}
	}
}

func (t *Turns) await(giveUp <-chan time.Time) (taken bool) {
	t.mu.Lock()
	if t.waiting.Len() == 0 && t.taken < t.share.Places() {
		t.use(1)
		t.mu.Unlock()
		return true
	}
	called := make(chan struct{})
	place := t.waiting.PushBack(called)
	t.mu.Unlock()
	select {
	case <-called:
		runtime.Gosched() // a goroutine that is woken jumps the run queue
		return true
	case <-giveUp:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-called:
		return true
	default:
		t.waiting.Remove(place)
		return false
	}
}

func (t *Turns) use(more int32) {
	t.taken += int(more)
	t.share.Use(more)
}

func (t *Turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.use(-1); t.waiting.Len() > 0 && t.taken < t.share.Places(); t.use(1) {
		close(t.waiting.Remove(t.waiting.Front()).(chan struct{}))
	}
}

// Go lets a goroutine run for pressedTurnLength. So a job with turns of turnLength gets a tenth as much as each goroutine that it gives way to.
const turnLength, pressedTurnLength = time.Millisecond, 10 * time.Millisecond

// Job is a stretch of work that takes turns.
type Job struct {
	turns *Turns
	end   func()
	began time.Time
}

// Start waits for the job's first turn.
func (t *Turns) Start() *Job {
	j := &Job{turns: t, end: t.Take(nil)}
	j.began = time.Now()
	return j
}

// Yield should be called often. If the turn is over, it lets all else that waits for a core run, waits for the next, and returns true.
func (j *Job) Yield() bool {
	lasted := time.Since(j.began)
	if lasted < turnLength || lasted < pressedTurnLength && j.turns != nil && j.turns.share.Pressed() {
		return false
	}
	j.end()
	runtime.Gosched()
	j.end = j.turns.Take(nil)
	j.began = time.Now()
	return true
}

// Stop ends the job.
func (j *Job) Stop() { j.end() }
