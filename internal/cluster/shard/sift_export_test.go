package shard

import "example.com/freezeframe/internal/lane/clock"

// ReportsInHistory counts them under every id that the shard has given out.
func (s *Shard) ReportsInHistory() (n int) {
	for id := range s.counters.LastLane {
		blocks, _ := s.store.AllBlocks(id+1, clock.Always)
		for _, b := range blocks {
			n += b.Reports
		}
	}
	return n
}
