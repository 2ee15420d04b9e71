package lane

// Leaves returns the latest left_at of the sessions that have joined and still owe reports, or 0 if none is ahead. It must directly follow Advance.
func (l *Lane) Leaves() (at int64) {
	for seat, irregular := range l.irregular {
		if irregular && l.frontiers[seat] <= l.logTime && l.sessions[seat].leftAt > l.logTime {
			at = max(at, l.sessions[seat].leftAt)
		}
	}
	return at
}
