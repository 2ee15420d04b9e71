package lane

import (
	"unsafe"

	"example.com/freezeframe/internal/prefetch"
)

// TouchDepth is how many pointers Save follows, one after the other, from a lane.
const TouchDepth = 4

// Touch asks for the memory that Save will need for a session, at one depth.
//
// A node holds far more sessions than its caches, so Save would wait for memory a dozen
// times in a row. Touching many sessions, a depth at a time, lets the processor wait for them together.
func (l *Lane) Touch(depth int, slot uint32) {
	switch {
	case depth == 0:
		front(l, unsafe.Offsetof(l.lateReports)).Fetch()
		return
	case int(slot) >= len(l.seats):
		return
	case depth == 1:
		prefetch.Of(&l.seats[slot]).Fetch()
		front(l.open, unsafe.Offsetof(l.open.seats)).Fetch()
		return
	}
	seat := l.seats[slot]
	if int(seat) >= len(l.sessions) {
		return
	}
	s := &l.sessions[seat]
	if depth == 2 {
		front(s, unsafe.Offsetof(s.ledger)+unsafe.Offsetof(s.ledger.Earlier)).Fetch()
		prefetch.Of(&l.frontiers[seat]).Fetch()
		prefetch.Of(&l.open.newest[seat]).Fetch()
	} else if s.form != nil {
		front(s.form, usualFormBytes).Fetch()
		prefetch.After(l.open.arena.tail, usualEntryBytes).Fetch()
	}
}

// TouchHolds is Touch for Advance. It has a depth of two.
func (l *Lane) TouchHolds(depth int) {
	if depth == 0 {
		l.Touch(0, 0)
	} else if len(l.frontiers) > 0 {
		// The processor sees the rest coming.
		front(&l.frontiers[0], uintptr(min(len(l.frontiers), 32))*unsafe.Sizeof(l.frontiers[0])).Fetch()
		prefetch.Of(&l.irregular[0]).Fetch()
	}
}

// front is the first bytes of what p points to.
func front[T any](p *T, bytes uintptr) prefetch.Span {
	span := prefetch.Of(p)
	return prefetch.Span{From: span.From, To: span.From + bytes}
}
