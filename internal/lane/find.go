package lane

import "example.com/freezeframe/report"

// Find returns the session with an id, and when it was first registered. It is nil if the lane has none, or has shed it.
func (l *Lane) Find(id string) (session *report.Session, registered int64) {
	number, known := l.roster.Slot(id)
	if !known {
		return nil, 0
	}
	l.wake()
	slot := number
	if l.Lean() {
		slot = l.sessions[number].slot
	}
	return new(l.roster.Session(number)), l.Registered(slot)
}
