package shard

import (
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
)

// boundedDoubtsFrom is the cluster version from which a session that has not been heard is awaited while any gateway
// is missing, and the wait for clients whom gateways cannot name has an end.
const boundedDoubtsFrom = placement.VersionOfRelease5

func (s *Shard) await(c *command.Await) (command.Result, error) {
	s.counters.Timekeeper.Await(c.Joining, c.For)
	return command.Result{}, nil
}

// heartbeat ties the sessions that a gateway keeps waiting to its clock, as their reports would have.
func (s *Shard) heartbeat(c *command.Heartbeat) (command.Result, error) {
	gateway := s.counters.Timekeeper.Heartbeat(c.Gateway, c.Condition)
	for _, at := range c.Waiting {
		s.mu.Lock()
		h, err := s.hold(at.Lane)
		s.mu.Unlock()
		admitted := false
		if err == nil {
			admitted, err = s.admits(h, at)
		}
		if err != nil {
			return command.Result{}, err
		}
		if admitted {
			s.change(h)
			h.lane.Bind(at.Slot, gateway)
			h.lane.Renew(at.Slot)
			h.mu.Unlock()
		}
	}
	return command.Result{
		OthersServe: (c.Condition == watermark.Refusing || c.Condition == watermark.RefusingByName) && s.counters.Timekeeper.OthersServe(),
		KeepBeating: c.Condition == watermark.Leaving && s.counters.Timekeeper.AwaitsClientsOf(c.Gateway),
	}, nil
}

// doubt takes effect at the next tick.
func (s *Shard) doubt(c *watermark.Doubts) (command.Result, error) {
	s.counters.Timekeeper.Doubts = *c
	return command.Result{}, nil
}
