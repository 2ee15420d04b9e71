package shard

import (
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
)

// PulseQuestion is what the cluster's monitor asks every shard.
type PulseQuestion struct {
	Seconds relayvote.Seconds
}

// Pulse answers a PulseQuestion.
type Pulse struct {
	// Now is the time of the shard's last tick.
	Now int64
	// Relays has a result for each of the seconds.
	Relays map[string][]relayvote.Result
}

// Pulse says how the shard's rooms are faring.
func (s *Shard) Pulse(q *PulseQuestion) (*Pulse, error) {
	return &Pulse{Now: s.Tide().Now, Relays: s.votes.Pulse(q.Seconds)}, nil
}

func (s *Shard) review(c *command.Review) (command.Result, error) {
	s.votes.Permit(c.Lease, c.Start, s.counters.Gauge.Tide)
	return command.Result{}, nil
}
