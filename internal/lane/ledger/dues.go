package ledger

import "example.com/freezeframe/internal/lane/clock"

// CountDues adds to each count the reports that the session owes, as of now, for one of a span's equal steps.
func (s Steady) CountDues(counts []int, span clock.Span, stepMs, now int64) {
	due := s.due + s.dueBefore(span.From)*int64(s.step)
	for end := min(span.To, now); due < end; due += int64(s.step) {
		counts[(due-span.From)/stepMs]++
	}
}
