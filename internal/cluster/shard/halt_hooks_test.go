package shard

// LoseVotes makes the next command that counts or holds votes panic, under its lane's lock.
func (s *Shard) LoseVotes() { s.votes.Book = nil }

// OverlookSealFailure puts the next tick where one is that looked for a failure just before the seal had it.
func (s *Shard) OverlookSealFailure() { s.sealer.failed.Store(nil) }
