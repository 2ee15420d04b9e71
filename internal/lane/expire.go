package lane

import (
	"slices"

	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
)

// ExpireSessions removes, from a whole lane, the sessions of which nothing is left within the retention, and returns
// how many went and how many remain. One that never said that it had ended also stays while its token may still work.
//
// Tokens and blocks name sessions by slot, so a slot is never given out again. It is left vacant, in a few bytes.
func (l *Lane) ExpireSessions(logTime watermark.LogTime, tokenLife int64) (removed, remaining int) {
	l.wake()
	var vacated []uint32
	for slot := range uint32(l.Len()) {
		if l.roster.Vacant(slot) {
			continue
		}
		s, stay := l.sessionAt(slot), l.roster.Stay(slot)
		contact := max(s.heard, s.registered)
		ended := s.ledger.Ending().Said || stay.LeftAt != 0
		if max(stay.JoinedAt, stay.LeftAt, s.ledger.Ending().To, contact) < logTime.Expired && (ended || contact < logTime.Now-tokenLife) {
			vacated = append(vacated, slot)
		} else {
			remaining++
		}
	}
	if len(vacated) > 0 {
		l.Vacate(vacated)
	}
	return len(vacated), remaining
}

// Renew is Expect for a session that has been refused, or given a new token, which it must outlast.
func (l *Lane) Renew(slot uint32) {
	if l.time.Earlier() {
		l.Hear(slot, 0) // Earlier releases took its margin away, and the watermarks that they served must not go back.
		return
	}
	l.Expect(slot)
}

// Expect notes that a session has connected, so that it goes by its gateway's clock however long it had been silent.
// It is dated just before this tick, since one that is heard in it loses its margin, and its reports are yet to come.
func (l *Lane) Expect(slot uint32) {
	if s := &l.sessions[l.seatOf(slot)]; s.heard < l.logTime {
		l.Hear(slot, 0)
		s.heard = l.logTime - 1
	}
}

func (l *Lane) sessionAt(slot uint32) session {
	number, seated := l.seats.of(slot)
	if seated {
		return l.sessions[number]
	}
	return l.departed.read(number).session
}

// Vacate makes each slot, in order and of a whole lane, that of a session with no id, which has finished. The next seal packs it away.
func (l *Lane) Vacate(slots []uint32) {
	l.wake()
	l.waitingWindows.Store(nil)
	for _, slot := range slots {
		seat := l.seatOf(slot)
		l.waiting -= l.sessions[seat].loose.waiting()
		l.sessions[seat] = session{slot: slot, ledger: ledger.Ledger{Tip: ledger.Run{Next: 1}, Total: 1}}
		l.setFrontier(seat, ledger.Settled)
		l.setMoved(slot, 0)
	}
	l.editRoster(slots, func(s *report.Session) { *s = report.Session{} })
	l.lateSessions = slices.DeleteFunc(slices.Clone(l.lateSessions), func(late lateSession) bool { return l.roster.Vacant(late.Slot) })
	// The old records would give the vacant slots their left_at again, and hold their times on disk.
	l.departed = l.withoutVoid()
}
