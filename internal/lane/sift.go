package lane

// Kept is a settled report that outlasts Refill.
type Kept struct {
	Slot uint32
	Saved
}

// JoinedBy returns, of a whole lane, the slots of the sessions that had joined by a time, and whether any of them has reports.
func (l *Lane) JoinedBy(at int64) (slots []uint32, reported bool) {
	for slot := range uint32(l.Len()) {
		if !l.roster.Vacant(slot) && l.roster.Stay(slot).JoinedAt <= at {
			slots, reported = append(slots, slot), reported || l.Ledger(slot).Next() > 0
		}
	}
	return slots, reported
}

// Refill replaces the open stretch of a whole lane with one that has just these reports, which the ledgers have already.
// If it fails, nothing has changed. Otherwise the caller must forget all earlier stretches.
func (l *Lane) Refill(kept []Kept) error {
	l.wake()
	forms := make([]*form, len(kept))
	for i := range kept {
		var err error
		if i > 0 && kept[i].Layout == kept[i-1].Layout {
			forms[i] = forms[i-1]
		} else if forms[i], err = l.forms.intern([]byte(kept[i].Layout.Encoded)); err != nil {
			return err
		}
	}
	l.reopen()
	for i := range kept {
		seat := l.seatOf(kept[i].Slot)
		l.open.add(kept[i].Slot, seat, forms[i], &kept[i].Saved)
	}
	return nil
}
