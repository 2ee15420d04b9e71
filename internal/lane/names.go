package lane

import (
	"slices"

	"example.com/freezeframe/report"
)

// EraseName blanks a participant's name in a whole lane, in the sessions that had joined by a time.
func (l *Lane) EraseName(participant string, joinedBy int64) {
	later := func(slot uint32) bool { return l.roster.Stay(slot).JoinedAt > joinedBy }
	l.blankNames(slices.DeleteFunc(slices.Clone(l.roster.Of(participant)), later))
}

// ExpireNames is what release 1.0.0 does in place of ExpireSessions.
// It blanks, in a whole lane, the names of the sessions that were over before a time, but for those
// that are joining again. It reports whether there were any. A session that never ended still owes reports, so it is not over.
func (l *Lane) ExpireNames(before int64, joining []report.Session) bool {
	back := map[string]bool{}
	for i := range joining {
		back[joining[i].ID] = true
	}
	var over []uint32
	for slot, ending := range l.Endings() {
		s := l.roster.Session(slot)
		if ended := ending.Said || s.LeftAt != 0; ended && max(s.JoinedAt, s.LeftAt, ending.To) < before && s.Name != "" && !back[s.ID] {
			over = append(over, slot)
		}
	}
	l.blankNames(over)
	return len(over) > 0
}

func (l *Lane) blankNames(slots []uint32) {
	l.editRoster(slots, func(s *report.Session) { s.Name = "" })
}

func (l *Lane) editRoster(slots []uint32, change func(*report.Session)) {
	if len(slots) == 0 {
		return
	}
	l.roster = l.roster.Edit(slots, change)
	l.joined = l.roster.Stay(uint32(l.Len() - 1)).JoinedAt
	l.enrolled.replace(l.roster.Records())
}
