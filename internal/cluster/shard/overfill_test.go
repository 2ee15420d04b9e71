package shard

// OverfillLog stands in for so many reports that the next tick waits for the seal under way.
func (s *Shard) OverfillLog() { s.changed.bytes = 2*sealBytes + 1 }
