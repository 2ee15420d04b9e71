package shard

// OverfillLog stands in for so many reports that the next tick waits for the seal under way.
func (s *Shard) OverfillLog() { s.changed.bytes = 2*sealBytes + 1 }

// WaitForPurge returns once the seal and the purge that are under way have ended. Only the goroutine that applies the log may call it.
func (s *Shard) WaitForPurge() {
	s.sealer.running.Wait()
	s.purger.done.Wait()
}
