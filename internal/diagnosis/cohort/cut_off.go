package cohort

// CutOff is the flags of a sender who had no connection, and whose counts showed no loss.
const CutOff = Sending | LostAudio | LostVideo | Dark

// EachCutOff visits the marks that a lane's senders have left in the sheet while they had no connection.
func (s *Sheet) EachCutOff(lane uint64, visit func(slot uint32, second int64)) error {
	x, err := s.index()
	if err != nil {
		return err
	}
	return s.each(&x, true, func(e entry) {
		if e.flags&CutOff == CutOff && x.places[e.place].lane == lane {
			visit(e.slot, e.second)
		}
	})
}
