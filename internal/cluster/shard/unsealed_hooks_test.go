package shard

// Unsealed is the bytes that count against the copy's share of memory.
func (s *Shard) Unsealed() int64 { return s.sealer.unsealed.Load() }

// WeighWindows makes the windows of the unsealed reports, and returns the bound that stood for them and their bytes.
func (s *Shard) WeighWindows() (bound, bytes int) {
	for _, h := range s.changed.lanes {
		bytes += h.lane.WeighWindows()
	}
	return s.changed.mostWindowBytes, bytes
}
