package lane

// Present is about how many sessions are in the lane now. It includes those that have left since the last seal.
func (l *Lane) Present() int { return len(l.sessions) }

// Reporting returns, in order, the slots of a participant's sessions that may still send reports. A lean lane knows of none.
func (l *Lane) Reporting(participant string) (slots []uint32) {
	if l.Lean() || l.dormant != nil {
		return nil
	}
	for _, slot := range l.roster.Of(participant) {
		if l.Seated(slot) && !l.Ledger(slot).Finished() {
			slots = append(slots, slot)
		}
	}
	return slots
}
