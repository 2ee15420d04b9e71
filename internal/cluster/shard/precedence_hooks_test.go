package shard

// HoldLane runs a function under a lane's lock, as a question does.
func (s *Shard) HoldLane(id uint64, during func()) error {
	h, err := s.byID(id)
	if err == nil {
		err = s.readWhole(h)
	}
	if err != nil {
		return err
	}
	defer h.mu.RUnlock()
	during()
	return nil
}
