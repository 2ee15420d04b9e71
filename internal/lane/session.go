package lane

import (
	"math/bits"
	"slices"

	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/internal/lane/watermark"
)

// session is the state of one that is seated. What an ordinary report needs comes first, and takes two cache lines.
type session struct {
	form *form // of its latest rows, or nil
	// heard is the log time's time when it last sent rows, or was kept waiting with them.
	heard int64
	check uint32 // 0 until it is needed
	// tipT, tipErr and tipLast are what the ledger lacks of the highest report's stamp.
	tipErr  int32
	tipT    int64
	tipLast bool
	// steady is isSteady, kept so that the rest need not be read.
	steady bool
	// gateway is the one on whose clock its allowance runs.
	gateway watermark.Gateway
	slot    uint32
	profile cohort.Profile // 0 until it is needed
	ledger  ledger.Ledger

	loose              *loose
	registered, leftAt int64
	// peakT is the latest t of the saved reports, unless tipT is later.
	peakT int64
}

// isSteady reports whether the session's frontier is simply as far as its next report will reach.
func (s *session) isSteady() bool {
	return s.loose == nil && s.leftAt == 0 && s.ledger.Next() > 0 && s.ledger.Total == 0 && s.ledger.Gaps() == 0
}

// tip returns the highest report's stamp. It is all that placing needs while loose is nil.
func (s *session) tip() clock.Stamp {
	return clock.Stamp{
		Seq: s.ledger.Next() - 1, T: s.tipT, Dur: s.ledger.Dur, Last: s.tipLast,
		Anchored: true, Own: clock.Placement{End: s.ledger.Tip.End, Err: s.tipErr},
	}
}

func (s *session) setTip(stamp *clock.Stamp) {
	if stamp.T < s.tipT {
		s.peakT = s.latestT()
	}
	s.tipT, s.tipErr, s.tipLast = stamp.T, stamp.Own.Err, stamp.Last
}

// seating has, for each slot, the session's seat, or unseated plus its number among the departed.
type seating []uint32

const unseated = 1 << 31

func (s seating) of(slot uint32) (seatOrNumber uint32, seated bool) {
	return s[slot] &^ unseated, s[slot] < unseated
}

// seat gives a session the next seat.
func (l *Lane) seat(s *session) (seat uint32) {
	seat = uint32(len(l.sessions))
	if len(l.sessions) == cap(l.sessions) {
		l.sessions = append(slices.Grow([]session(nil), seatsAfter(int(seat))), l.sessions...)
	}
	l.seats[s.slot], l.sessions, l.frontiers = seat, append(l.sessions, *s), append(l.frontiers, 0)
	l.irregular = append(l.irregular, false)
	l.open.seats, l.open.newest = l.seats, append(l.open.newest, nowhere)
	return seat
}

// seatsAfter is how many seats a lane gets that has filled so many. Most lanes are small, and doubling theirs would waste
// memory. One with a thousand is as a rule a keynote's, and fills up to a power of two within a second.
func seatsAfter(filled int) int {
	if filled < 1024 {
		return filled + filled/4 + 1
	}
	return 1 << bits.Len(uint(filled))
}

// seatOf returns a session's seat, and first gives it one again if it had departed.
func (l *Lane) seatOf(slot uint32) uint32 {
	if seat := l.seats[slot]; int(seat) < len(l.sessions) {
		return seat
	}
	return l.reseat(slot)
}
