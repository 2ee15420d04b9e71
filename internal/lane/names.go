package lane

import (
	"slices"

	"example.com/freezeframe/report"
)

// Registered returns when a session that is seated, or of a whole lane, was first registered. It counts as a change.
func (l *Lane) Registered(slot uint32) int64 {
	l.wake()
	return l.sessionAt(slot).registered
}

// BlankNames removes, from a whole lane, the name and left_reason of the sessions in some slots, which are in order.
func (l *Lane) BlankNames(slots []uint32) {
	hadReason := slices.ContainsFunc(slots, func(slot uint32) bool { return l.roster.Remark(slot).LeftReason != "" })
	l.editRoster(slots, (*report.Session).Unname)
	if hadReason {
		// The records of the departed hold reasons too, even those that no longer stand.
		l.wake()
		l.departed = l.withoutVoid()
	}
}

func (l *Lane) editRoster(slots []uint32, change func(*report.Session)) {
	if len(slots) == 0 {
		return
	}
	l.roster = l.roster.Edit(slots, change)
	for seat := range l.sessions {
		l.sessions[seat].profile = 0
	}
	l.joined = l.roster.Stay(uint32(l.Len() - 1)).JoinedAt
	l.enrolled.replace(l.roster.Records())
}
