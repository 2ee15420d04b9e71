package query

import (
	"context"
	"sync"
)

// sharing lets callers who want the same answer at the same time share the work. The zero value is ready.
//
// An answer must hold all that was acknowledged before it was asked for. So a caller never takes one that was begun before
// they came: they wait for it to end, and then the first of those who waited makes the next for them all. Nothing is kept
// once the last has left, and a failure is never shared, as it may be that of one caller's deadline.
type sharing[K comparable, V any] struct {
	mu     sync.Mutex
	wanted map[K]*sharedWork[V]
}

type sharedWork[V any] struct {
	// callers and begun are guarded by the sharing's mutex. Begun counts the answers that have been begun.
	callers, begun int
	// turn is held by the one caller who may read or make the answer. Number is its place among those begun.
	turn   chan struct{}
	answer V
	number int
}

// do returns the result of work, or of another caller's for the same key. Nobody may change it.
func (s *sharing[K, V]) do(ctx context.Context, key K, work func() (V, error)) (none V, _ error) {
	w, earlier := s.join(key)
	defer s.leave(key, w)
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return none, outOfTime(ctx)
	}
	if w.number > earlier {
		return w.answer, nil
	}
	s.mu.Lock()
	w.begun++
	number := w.begun
	s.mu.Unlock()
	answer, err := work()
	if err == nil {
		w.answer, w.number = answer, number
	}
	return answer, err
}

// join also returns how many answers were begun too early for the caller.
func (s *sharing[K, V]) join(key K) (_ *sharedWork[V], earlier int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted == nil {
		s.wanted = map[K]*sharedWork[V]{}
	}
	w := s.wanted[key]
	if w == nil {
		w = &sharedWork[V]{turn: make(chan struct{}, 1)}
		s.wanted[key] = w
	}
	w.callers++
	return w, w.begun
}

func (s *sharing[K, V]) leave(key K, w *sharedWork[V]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.callers--
	if w.callers == 0 {
		delete(s.wanted, key)
	}
}
