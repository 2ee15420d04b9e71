package lane

// dormant is the seated sessions of a lane that was restored and has not changed since.
// Most such lanes are restored for a ticket on an old room, which needs little but their frontiers.
type dormant struct {
	packed          // by seat
	slots  []uint32 // by seat
	forms  []*form  // by a record's layout
	quiet  quiet
}

func (l *Lane) restoreSeated(state *State) (ok bool) {
	d := &dormant{forms: []*form{nil}, slots: make([]uint32, 0, state.Seated)}
	for _, encoded := range state.Layouts {
		known, err := l.forms.intern(encoded)
		if err != nil {
			return false
		}
		d.forms = append(d.forms, known)
	}
	l.dormant, d.base, d.offsets = d, state.LogTime, make([]uint32, 0, state.Seated)
	l.frontiers, l.irregular, l.open.newest = make([]int64, state.Seated), make([]bool, state.Seated), make([]position, state.Seated)
	waiting := false
	ok = d.restore(state.Sessions, func(seat uint32, h *recordHead) bool {
		if int(seat) == state.Seated || uint64(h.slot) >= uint64(len(l.seats)) || uint64(h.layout()) >= uint64(len(d.forms)) {
			return false
		}
		d.slots, waiting = append(d.slots, uint32(h.slot)), waiting || h.flags&flagWaiting != 0
		l.roster.Amend(uint32(h.slot), h.leftAt, h.remark)
		l.seats[h.slot], l.irregular[seat] = seat, h.flags&(flagSteady|flagFinished) == 0
		l.moveFrontier(seat, h.frontier)
		return true
	})
	// Every question reads the waiting reports.
	return ok && len(d.slots) == state.Seated && (!waiting || l.wake())
}

// wake unpacks a dormant lane's sessions. It must come before any change.
func (l *Lane) wake() (ok bool) {
	d := l.dormant
	if d == nil {
		return true
	}
	l.dormant, l.sessions = nil, make([]session, len(d.slots))
	for seat := range l.sessions {
		r := d.read(uint32(seat))
		for _, w := range r.waiting {
			if w.Layout < 1 || w.Layout >= int64(len(d.forms)) {
				return false
			}
			saved := Saved{Layout: r.loose.layoutOf(d.forms[w.Layout]), Row: w.Row, At: w.At, Late: w.Late, Loose: true}
			r.loose.Waiting = append(r.loose.Waiting, waiting{w.Seq, d.forms[w.Layout], saved})
		}
		if len(r.waiting) > 0 {
			r.loose.Fixed = r.ledger.Ends
			r.ledger.Ends = r.loose.ends()
		}
		r.form = d.forms[r.layout]
		l.setMoved(r.slot, r.moved)
		l.sessions[seat], l.waiting = r.session, l.waiting+len(r.waiting)
	}
	return true
}

func (l *Lane) slotAt(seat int) uint32 {
	if l.dormant != nil {
		return l.dormant.slots[seat]
	}
	return l.sessions[seat].slot
}
