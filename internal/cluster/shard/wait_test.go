package shard

// WaitForSeal returns once no checkpoint is being written. Only the goroutine that applies the log may call it.
func (s *Shard) WaitForSeal() { s.sealer.running.Wait() }
