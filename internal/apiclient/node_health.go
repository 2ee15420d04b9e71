package apiclient

import (
	"sync"
	"time"
)

// passOverFor is how long no call begins with a node that has been silent. A paused node never says no, so each that did would wait out its patience.
const passOverFor = 2 * time.Second

// nodeHealth is what a client has learnt of one node.
type nodeHealth struct {
	mu sync.Mutex
	// answers counts its lasting answers.
	answers uint64
	// silentAt is when it was last found silent, or tried since. It is zero once it has answered.
	silentAt time.Time
}

func (h *nodeHealth) noteAnswer() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answers, h.silentAt = h.answers+1, time.Time{}
}

func (h *nodeHealth) answered() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.answers
}

// findSilent reports whether the node has given no more than so many answers, and remembers it if so.
func (h *nodeHealth) findSilent(answers uint64, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.answers == answers {
		h.silentAt = now
	}
	return h.answers == answers
}

// takesTurn reports whether a call may begin with the node. Of a silent one, only one call in passOverFor finds out whether it is back.
func (h *nodeHealth) takesTurn(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.silentAt.IsZero():
	case now.Sub(h.silentAt) < passOverFor:
		return false
	default:
		h.silentAt = now
	}
	return true
}
