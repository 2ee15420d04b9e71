package lane

import (
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/roster"
)

// maxDepartedDisorder is the most gaps, and stamps, of a session that gives up its seat. So the
// records of even the largest room stay within what an offset can hold.
const maxDepartedDisorder = 32

// departed is the sessions that have been silent for the lateness allowance.
// They cost nothing at a tick or a checkpoint, and one gets a seat again if it is ever heard of.
type departed struct {
	// Records are only appended, or replaced as a whole. A session's latest stands, unless it is seated.
	// A lean lane has only the trail of them.
	packed
	trail Trail
	// void counts the records that no longer stand.
	count, void int
	// unfinished lists the records whose ledgers may owe reports.
	unfinished []numbered
}

type numbered struct{ slot, number uint32 }

// add packs a session, and returns what its slot is to hold.
func (d *departed) add(r *record, lean bool) uint32 {
	var out coder
	out.framed(r, d.base)
	number := uint32(d.count)
	d.count++
	d.trail.Append(out.data)
	if lean {
		return unseated + number
	}
	d.offsets, d.records = append(d.offsets, uint32(len(d.records))), append(d.records, out.data...)
	if !r.ledger.Finished() {
		d.unfinished = append(d.unfinished, numbered{r.slot, number})
	}
	return unseated + number
}

// restore takes stored records, tells a roster when their sessions left, and visits them in order.
func (d *departed) restore(records []byte, sessions *roster.Roster, visit func(slot, number uint32)) (ok bool) {
	d.unfinished = nil
	return d.packed.restore(records, func(number uint32, h *recordHead) bool {
		slot := uint32(h.slot)
		if uint64(h.slot) >= uint64(sessions.Len()) {
			return false
		}
		sessions.Amend(slot, h.leftAt, h.remark)
		if h.flags&flagFinished == 0 {
			d.unfinished = append(d.unfinished, numbered{slot, number})
		}
		visit(slot, number)
		return true
	})
}

// isSilent reports whether a departed session still holds the watermark.
func (r *record) isSilent() bool { return r.frontier != ledger.Settled && r.leftAt == 0 }

// hasDeparted reports whether the lane needs no more of a session than isSilent, now and at any later log time.
func (l *Lane) hasDeparted(s *session, frontier int64) bool {
	hold := s.hold(frontier, l.moved[s.slot])
	overdue := hold.Overdue(l.time)
	if s.heard >= overdue || hold.Start > overdue {
		return false
	}
	if o := s.loose; o != nil && (len(o.Waiting) > 0 || len(o.Stamps) > maxDepartedDisorder) || s.ledger.Gaps() > maxDepartedDisorder {
		return false
	}
	if s.leftAt != 0 {
		return frontier == ledger.Settled || s.leftAt <= overdue
	}
	return frontier == ledger.Settled || frontier <= overdue
}

// unseatDeparted packs the sessions that have departed, and closes the seats up. The open stretch must be replaced next.
func (l *Lane) unseatDeparted() {
	d, kept := l.departed, 0
	if 2*d.void > d.count && !l.Lean() {
		d = l.withoutVoid()
		l.departed = d
	}
	for seat := range l.sessions {
		s := &l.sessions[seat]
		if l.hasDeparted(s, l.frontiers[seat]) {
			r := record{session: *s, frontier: l.frontiers[seat], moved: l.moved[s.slot], remark: l.roster.Remark(l.numberOf(uint32(seat)))}
			l.setMoved(s.slot, 0)
			l.seats[s.slot] = d.add(&r, l.Lean())
			if r.isSilent() {
				l.silent++
			}
			if l.Lean() {
				l.marks = append(l.marks, markOf(l.roster.ID(uint32(seat))))
			}
			continue
		}
		if kept < seat {
			l.seats[s.slot], l.sessions[kept] = uint32(kept), *s
			l.setFrontier(uint32(kept), l.frontiers[seat])
		}
		kept++
	}
	l.sessions, l.frontiers, l.irregular = shrunk(l.sessions, kept), shrunk(l.frontiers, kept), shrunk(l.irregular, kept)
	d.sealed()
}

// shrunk returns the start of a list, in less memory if it takes under two thirds.
func shrunk[T any](list []T, length int) []T {
	clear(list[length:])
	if 3*length >= 2*cap(list) {
		return list[:length]
	}
	return append(make([]T, 0, length+length/4), list[:length]...)
}

// withoutVoid packs a whole lane's records that stand anew, with the roster's remarks, and renumbers them.
func (l *Lane) withoutVoid() *departed {
	fresh := &departed{}
	fresh.trail.replace(nil)
	for slot := range l.seats {
		if number, seated := l.seats.of(uint32(slot)); !seated {
			r := l.departed.read(number)
			r.remark = l.roster.Remark(uint32(slot))
			l.seats[slot] = fresh.add(&r, false)
		}
	}
	return fresh
}

func (l *Lane) reseat(slot uint32) (seat uint32) {
	l.wake()
	number, seated := l.seats.of(slot)
	if seated {
		return number
	}
	r := l.departed.read(number)
	l.departed.void++
	if r.isSilent() {
		l.silent--
	}
	seat = l.seat(&r.session)
	l.setFrontier(seat, r.frontier)
	l.setMoved(slot, r.moved)
	return seat
}
