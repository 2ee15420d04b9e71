package httpapi

import (
	"sync"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// senders counts each session's open posts. A refusal for overload pauses the
// lateness allowance, so one session alone must not be able to fill its lane's queue.
type senders struct {
	mu   sync.Mutex
	open map[command.Address]int
}

func (s *senders) add(at command.Address) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[command.Address]int{}
	}
	if s.open[at] >= maxPostsOfASession {
		return false
	}
	s.open[at]++
	return true
}

func (s *senders) remove(at command.Address) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[at]--; s.open[at] == 0 {
		delete(s.open, at)
	}
}
