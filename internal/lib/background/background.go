// Package background keeps work that nobody waits for from filling Go's run queue, which has no priorities.
//
// Such work goes in short turns, and only about as many at once as there are cores. Anything else then waits for one turn at most.
package background

import (
	"example.com/freezeframe/internal/lib/runtimetune"
	"runtime"
	"sync"
	"time"
)

// longestTurn is when a turn is given to the next, though its holder has not ended it. That one may be waiting for a disk or a lock.
const longestTurn = 50 * time.Millisecond

// Applying is how many goroutines may apply the log at once on some cores.
func Applying(cores int) int { return (5*cores + 7) / 8 }

// Sealing is how many may code and write checkpoints. They have turns of their own, or long entries would starve them.
func Sealing(cores int) int { return (cores + 2) / 3 }

// All is the most goroutines that have a turn at once.
func All(cores int) int { return Applying(cores) + Sealing(cores) }

// Turns are taken in order. A nil one makes nobody wait.
type Turns struct {
	share func(cores int) int

	mu      sync.Mutex
	taken   int
	waiting []chan struct{}
}

// NewTurns returns turns for a share of the cores, which follows their number.
func NewTurns(share func(cores int) int) *Turns { return &Turns{share: share} }

func (t *Turns) limit() int { return t.share(runtimetune.Cores()) }

func (t *Turns) take() (end func()) {
	if t == nil {
		return func() {}
	}
	t.mu.Lock()
	t.taken++
	if len(t.waiting) == 0 && t.taken <= t.limit() {
		t.mu.Unlock()
	} else {
		called := make(chan struct{})
		t.waiting = append(t.waiting, called)
		t.mu.Unlock()
		<-called
		runtime.Gosched() // a goroutine that is woken jumps the run queue
	}
	overdue := time.AfterFunc(longestTurn, t.pass)
	return func() {
		if overdue.Stop() {
			t.pass()
		}
	}
}

func (t *Turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.taken--; len(t.waiting) > 0 && t.taken-len(t.waiting) < t.limit(); t.waiting = t.waiting[1:] {
		close(t.waiting[0])
	}
}

// turnLength is short beside the 10 ms for which Go lets any other goroutine run.
const turnLength = time.Millisecond

// Job is a stretch of work that takes turns.
type Job struct {
	turns *Turns
	end   func()
	began time.Time
}

// Start waits for the job's first turn.
func (t *Turns) Start() *Job {
	j := &Job{turns: t, end: t.take()}
	j.began = time.Now()
	return j
}

// Yield should be called often. If the turn is over, it lets all else that waits for a core run, waits for the next, and returns true.
func (j *Job) Yield() bool {
	if time.Since(j.began) < turnLength {
		return false
	}
	j.end()
	runtime.Gosched()
	j.end = j.turns.take()
	j.began = time.Now()
	return true
}

// Stop ends the job.
func (j *Job) Stop() { j.end() }
