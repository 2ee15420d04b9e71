package shard

import "example.com/freezeframe/internal/cluster/shard/command"

// RegistrationsInMemory counts those that a lane holds, without being a question to it.
func (s *Shard) RegistrationsInMemory(name command.LaneName) (int, error) {
	h, err := s.byName(name)
	if err != nil {
		return 0, err
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.lane.Roster().Len(), nil
}
