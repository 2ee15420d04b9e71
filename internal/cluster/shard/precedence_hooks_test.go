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

// GivesWay reports whether a lane's questions wait for Apply.
func (s *Shard) GivesWay(id uint64) bool {
	h, _ := s.byID(id)
	return h.mu.applyFirst.Load() != nil
}
