package shard

// Unsealed is the bytes that count against the copy's share of memory.
func (s *Shard) Unsealed() int64 { return s.sealer.unsealed.Load() }
