package incident

import "example.com/freezeframe/internal/lane/clock"

// Change says that a subject's evidence on some time has changed behind the watermark. With no subject, every relay's has.
type Change struct {
	Subject
	Span clock.Span
}

// Reach returns the time of the incidents that can have been judged on that evidence.
func (c Change) Reach() clock.Span {
	// A case reads at most so far before and after its slice.
	const beforeMs, afterMs = 130_000, 40_000
	return c.Span.Widen(afterMs+SliceMs, beforeMs+SliceMs)
}

// BearsOn reports whether a judgement of a case can have read that evidence.
func (c Change) BearsOn(o Case) bool {
	same := c.Subject == o.Subject || c.Subject == Subject{} && o.Room == ""
	return same && c.Reach().Overlaps(o.Span().Widen(0, LongestMs))
}
