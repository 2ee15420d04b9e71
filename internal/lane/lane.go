// Package lane is the live state of up to a few thousand sessions of one room:
// dedup, corrected time, windows and the watermark.
//
// Invariants:
//   - A saved report is in exactly one place: waiting for its neighbours, in
//     the open Stretch, or in a Stretch that Seal has handed over.
//   - A report enters a Stretch only when no other can change its placement.
//   - The watermark never falls. Whatever changes the past behind it is counted as late, for as long as it does.
//   - A session is either seated or departed. Which, depends on when the lane was sealed, and changes no outcome.
//
// Reads may run together, but not with a change.
package lane

import (
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/report"
	"sync/atomic"
)

// Lane is the sessions of one lane and their recent reports.
type Lane struct {
	seats    seating
	sessions []session // by seat
	// frontiers is apart from sessions so that each tick scans little memory.
	frontiers []int64
	// furthest is at least every frontier that is not settled.
	furthest int64
	// irregular marks the sessions that are neither steady nor finished, whose frontier does not tell what they owe.
	irregular []bool
	// debtors is nil unless a large lane has been asked for its debts since the last seal.
	debtors atomic.Pointer[debtors]
	// waitingWindows is nil unless the waiting reports have been asked about of late.
	waitingWindows atomic.Pointer[waitingWindows]
	open           *Stretch
	voter          votes.Voter
	active         activity

	time      watermark.LogTime // as of the latest Advance
	watermark int64
	// holder is the seat that last held the watermark. It only saves work, so copies may differ in it.
	holder int
	// silent counts the departed that never said that they had ended. They keep the watermark at the overdue time.
	silent  int
	logTime int64 // LogTime.Now when the watermark last advanced
	// opening is when the lane was made, until its first report; then 0. Meanwhile the
	// watermark stands still, so a backend may register a past room in several calls. See also enrol.
	opening int64
	// registered is the latest start of a session's allowance.
	registered int64
	dormant    *dormant // while it is not nil, sessions is
	waiting    int      // reports, over all sessions
	roster     *roster.Roster
	marks      []uint32 // sorted hashes of the ids that a lean lane has shed; nil if it is whole

	// An ordinary report needs nothing from here on, and so none of it is fetched ahead.
	lateReports  lateReports
	lateSessions []lateSession
	// moved has, by slot, when the allowance began of the few seated sessions that came to their gateway from a clock which showed another time.
	moved map[uint32]int64

	enrolled Trail // of the whole roster's records
	joined   int64 // the joined_at in the last of those
	departed *departed
	forms    forms
	salt     uint32
}

type lateSession struct {
	Slot   uint32
	Missed clock.Span // from joining to the watermark at registration
}

// New returns an empty lane, made at now, whose watermark starts at floor.
func New(floor, now int64) *Lane {
	return &Lane{roster: &roster.Roster{}, watermark: floor, opening: now, open: &Stretch{serial: 1}, departed: &departed{}}
}

// AwaitNobody lets an empty lane's watermark move, if its room's does. No registration need be on its way, so standing still would only hold up the room's finals.
func (l *Lane) AwaitNobody() {
	if l.Len() == 0 && l.watermark > 0 {
		l.opening = 0
	}
}

// VoteAs has the lane's new reports counted for their relays.
func (l *Lane) VoteAs(voter votes.Voter) { l.voter = voter }

// Len is how many sessions the lane has ever had.
func (l *Lane) Len() int { return len(l.seats) }

// Has reports whether a session is registered. A lean lane does not know those that it MayHaveShed.
func (l *Lane) Has(session string) bool {
	_, known := l.roster.Slot(session)
	return known
}

// Roster returns a whole lane's sessions.
func (l *Lane) Roster() *roster.Roster { return l.roster }

// Ledger returns what a session has delivered.
func (l *Lane) Ledger(slot uint32) *ledger.Ledger {
	seat, seated := l.seats.of(slot)
	switch {
	case !seated:
		return l.departed.ledger(seat)
	case l.dormant != nil:
		return l.dormant.ledger(seat)
	}
	return &l.sessions[seat].ledger
}

// Open returns the reports saved since the last Seal, but for those that Waiting gives.
func (l *Lane) Open() *Stretch { return l.open }

// Register adds a session at now, or updates its left_at and its remark. It returns the slot and check that admit its reports.
func (l *Lane) Register(s report.Session, now int64) (slot, check uint32) {
	if s.JoinedAt == 0 {
		s.JoinedAt = max(now, l.watermark)
	}
	l.wake()
	number, added := l.roster.Add(s)
	slot = number
	switch {
	case added:
		slot = l.enrol(&s, now)
	case l.Lean():
		slot = l.sessions[number].slot
	}
	seat := l.seatOf(slot)
	l.hold(seat)
	l.sessions[seat].check = l.checkOf(number)
	return slot, l.sessions[seat].check
}

// enrol gives a slot and a seat to the session that the roster has just taken.
func (l *Lane) enrol(s *report.Session, now int64) (slot uint32) {
	l.enrolled.Append(roster.AppendRecord(nil, s, l.joined))
	slot, l.joined, l.registered = uint32(len(l.seats)), s.JoinedAt, max(l.registered, now)
	// A further lane begins at its room's watermark. Only a session that joined between that and the grace suggests a past room
	// with more calls to come. For any other, standing still would only hold up the verdicts on the room's other lanes.
	pastRoom := l.watermark == 0 || l.watermark <= s.JoinedAt && s.JoinedAt < now-watermark.Lag
	if slot == 0 && !pastRoom && !l.time.Earlier() {
		l.opening = 0
	}
	l.seats = append(l.seats, 0)
	seat := l.seat(&session{slot: slot, registered: now})
	l.countIfActive(&l.sessions[seat])
	if s.JoinedAt < l.watermark {
		l.lateSessions = append(l.lateSessions, lateSession{slot, clock.Span{From: s.JoinedAt, To: l.watermark}})
	}
	return slot
}

// checkOf returns the check of the session that the roster has under a number. It is never 0.
func (l *Lane) checkOf(number uint32) uint32 {
	return max(1, uint32(l.roster.Hash(number)[0])^uint32(l.roster.Stay(number).JoinedAt)^l.salt)
}

// Salt makes the sessions' checks depend on a value. It must come before the first Register or Admits.
func (l *Lane) Salt(salt uint32) { l.salt = salt }

// Admits reports whether a slot and check are those of a registered session. Only whoever changes the lane may call it.
func (l *Lane) Admits(slot, check uint32) bool {
	if int(slot) >= len(l.seats) {
		return false
	}
	seat := l.seats[slot]
	if int(seat) >= len(l.sessions) {
		return check == l.checkOf(slot)
	}
	s := &l.sessions[seat]
	if s.check == 0 {
		s.check = l.checkOf(slot)
	}
	return check == s.check
}

// Sessions returns a copy of the roster, by slot.
func (l *Lane) Sessions() []report.Session {
	sessions := make([]report.Session, l.roster.Len())
	for slot := range sessions {
		sessions[slot] = l.roster.Session(uint32(slot))
	}
	return sessions
}

// hold works out what a seated session asks of the watermark.
func (l *Lane) hold(seat uint32) {
	s := &l.sessions[seat]
	registered := l.roster.Stay(l.numberOf(seat))
	s.leftAt = registered.LeftAt
	s.steady = s.isSteady() && !registered.Unmeasured()
	l.setFrontier(seat, s.ledger.Frontier(registered))
}

// setFrontier must follow every change of a seat but a steady session's next report.
func (l *Lane) setFrontier(seat uint32, frontier int64) {
	s := &l.sessions[seat]
	l.moveFrontier(seat, frontier)
	l.irregular[seat] = !s.steady && !s.ledger.Finished()
	l.noteChange(seat)
}

// moveFrontier is the only way in which one may rise.
func (l *Lane) moveFrontier(seat uint32, frontier int64) {
	l.frontiers[seat] = frontier
	if frontier != ledger.Settled {
		l.furthest = max(l.furthest, frontier)
	}
}

// Late counts the reports that end in the span, and the sessions present in it, that were saved behind the watermark.
func (l *Lane) Late(ends clock.Span) (count int) {
	return l.lateReports.count(ends) + l.LateSessionsIn(ends)
}

// EndedLateSessionsIn counts the late sessions that LateSessionsIn leaves out because they had ended.
func (l *Lane) EndedLateSessionsIn(ends clock.Span) (count int) {
	for _, late := range l.lateSessions {
		if ends.Overlaps(late.Missed) {
			count++
		}
	}
	return count - l.LateSessionsIn(ends)
}

// LateSessionsIn counts those sessions alone. One that is known to have ended before the span was not present in it. The lane must be whole.
func (l *Lane) LateSessionsIn(ends clock.Span) (count int) {
	for _, late := range l.lateSessions {
		joinedEarlier := late.Missed.From < ends.From
		if ends.Overlaps(late.Missed) && (!joinedEarlier || l.Ledger(late.Slot).Ending().MayLastTo(ends.From, l.roster.Stay(late.Slot))) {
			count++
		}
	}
	return count
}

// LateSessions returns the slots that were registered behind the watermark.
func (l *Lane) LateSessions() map[uint32]bool {
	slots := map[uint32]bool{}
	for _, late := range l.lateSessions {
		slots[late.Slot] = true
	}
	return slots
}

// Forget drops the record of what was late before a time that no question can reach any more.
func (l *Lane) Forget(before int64) {
	l.lateReports.forget(before)
}
