// Package slab hands out slices of memory that one question fills, and the next uses again.
package slab

// Slab is memory for values of one type. The zero value is ready.
type Slab[T any] struct {
	all  []T
	used int
}

// Take returns room for n values, which may hold anything. A nil slab takes it from the heap.
func (s *Slab[T]) Take(n int) []T {
	if s == nil {
		return make([]T, n)
	}
	if s.used+n > len(s.all) {
		// The next question may need as much as this one has so far.
		s.all, s.used = make([]T, min(s.used, mostSpare)+n), 0
	}
	s.used += n
	return s.all[s.used-n : s.used : s.used]
}

// mostSpare bounds the values that are set aside before anybody needs them.
const mostSpare = 24 << 10

// Reset ends the life of all that was taken. It returns how many values the slab goes on holding.
func (s *Slab[T]) Reset() (held int) {
	s.used = 0
	return len(s.all)
}
