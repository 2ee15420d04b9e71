package shard

import "example.com/freezeframe/internal/cluster/shard/command"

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

// StallThoseWhoGiveWay keeps any question that gives way on a lane from going on, until the function that it returns is called.
func (s *Shard) StallThoseWhoGiveWay(lane command.LaneName) (release func()) {
	h, _ := s.byName(lane)
	stalled := new(term)
	stalled.mu.Lock()
	h.mu.applyFirst.Store(stalled)
	return func() {
		h.mu.applyFirst.Store(nil)
		stalled.mu.Unlock()
	}
}
