package lane

import (
	"slices"

	"example.com/freezeframe/internal/lane/roster"
)

// Most lanes never get a ticket. Such a lane can be lean: its roster has only the seated, by seat, and of each of
// the departed it keeps eight bytes, in seats and in marks. It takes reports and registrations of all others as before.
// For anything else, Recall must first make it whole.

// Stored is the lists that checkpoints have stored of a lane.
type Stored struct{ Roster, Departed []byte }

// Lean reports whether the lane has shed its departed.
func (l *Lane) Lean() bool { return l.marks != nil }

// Seated reports whether a lean lane can take a slot's reports. It reads nothing that Recall changes.
func (l *Lane) Seated(slot uint32) bool { return int(slot) >= len(l.seats) || l.seats[slot] < unseated }

// SeatedSessions counts the sessions whose state each checkpoint stores.
func (l *Lane) SeatedSessions() int { return len(l.sessions) }

// MayHaveShed reports whether a session could be one of those that the lane has shed.
func (l *Lane) MayHaveShed(session string) bool {
	if !l.Lean() {
		return false
	}
	_, found := slices.BinarySearch(l.marks, markOf(session))
	return found
}

func markOf(session string) uint32 { return uint32(roster.Hash(session, "")[0]) }

// numberOf returns where the roster has the session in a seat.
func (l *Lane) numberOf(seat uint32) uint32 {
	if l.Lean() {
		return seat
	}
	return l.sessions[seat].slot
}

// Shed makes the lane lean, if any have departed. It must directly follow Seal.
func (l *Lane) Shed() {
	if l.Lean() || len(l.sessions) == len(l.seats) {
		return
	}
	l.marks = make([]uint32, 0, len(l.seats)-len(l.sessions))
	for slot, seat := range l.seats {
		if seat >= unseated {
			l.marks = append(l.marks, markOf(l.roster.ID(uint32(slot))))
		} else {
			l.sessions[seat].check = l.checkOf(uint32(slot))
		}
	}
	l.keepSeated(func(slot uint32) uint32 { return slot })
	l.departed.packed, l.departed.unfinished = packed{}, nil
}

// keepSeated cuts the roster down to the seated, given where it has each now.
func (l *Lane) keepSeated(numberOf func(slot uint32) uint32) {
	numbers := make([]uint32, len(l.sessions))
	for seat := range numbers {
		numbers[seat] = numberOf(l.sessions[seat].slot)
	}
	l.roster = l.roster.Only(numbers)
	slices.Sort(l.marks)
}

// Recall makes a lean lane whole, and takes over the memory of what is stored. It counts as a change, but needs no Advance.
func (l *Lane) Recall(stored Stored) error {
	sessions, ok := l.enrolled.join(stored.Roster)
	departed, alsoOK := l.departed.trail.join(stored.Departed)
	whole, err := roster.Restore(sessions, len(l.seats))
	if !ok || !alsoOK || err != nil || !l.departed.restore(departed, whole, func(uint32, uint32) {}) {
		return errState
	}
	for seat := range l.sessions {
		whole.Amend(l.sessions[seat].slot, l.sessions[seat].leftAt, l.roster.Remark(uint32(seat)))
	}
	l.roster, l.marks = whole, nil
	return nil
}
