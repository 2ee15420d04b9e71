package shard

import "example.com/freezeframe/internal/lane/clock"

// WaitForSeal returns once no checkpoint is being written. Only the goroutine that applies the log may call it.
func (s *Shard) WaitForSeal() { s.sealer.running.Wait() }

// WantSeal has the next tick cut a checkpoint.
func (s *Shard) WantSeal() { s.sealer.wanted.Store(true) }

// SealIsFailing reports whether the seal under way has taken note of a write error, which is a moment after the disk gave it.
func (s *Shard) SealIsFailing() bool { return s.sealer.failing.Load() }

// SeriesBytes is how much is kept of the sealed reports that were read.
func (s *Shard) SeriesBytes() int { return s.series.Bytes() }

// UnsealedBytes is the memory that holds the reports since the last cut.
func (s *Shard) UnsealedBytes() (bytes int) {
	for _, h := range s.changed.lanes {
		bytes += h.lane.Open().Bytes()
	}
	return bytes
}

// BlocksUnder counts what history has under an id.
func (s *Shard) BlocksUnder(id uint64) (int, error) {
	blocks, err := s.store.AllBlocks(id, clock.Always)
	return len(blocks), err
}
