package shard

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A copy whose Apply has panicked is closed and opened again from its log. Closing waits for readers, who may be
// waiting for a lane that Apply had locked. So those locks are given up, and whoever then gets one is refused.

// laneLock knows whether Apply holds it.
type laneLock struct {
	sync.RWMutex
	applying bool
	// changes counts the times that it has been held for writing.
	changes uint64
	// applyFirst is set while questions give way to Apply. See precedence.
	applyFirst atomic.Pointer[term]
}

func (l *laneLock) Unlock() {
	l.changes++
	if l.applying { // other holders must not write it, as Apply reads it unlocked after a panic
		l.applying = false
	}
	l.RWMutex.Unlock()
}

// unlockAfterPanic is deferred by Apply.
func (s *Shard) unlockAfterPanic() {
	p := recover()
	if p == nil {
		return
	}
	s.halted.Store(true)
	for _, h := range slices.Concat(s.touched, s.changed.lanes) {
		if h.mu.applying {
			h.mu.Unlock()
		}
	}
	panic(p)
}
