package multiraft

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
)

// An append is lost with a link, so the follower rejects the next. That answer is still on the old link when the new one has mended the gap.
func TestARejectionThatWasOvertakenCostsNoElection(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.run(2 * steadyTicks)
		leader := s.leader()
		follower, term := s.hosts[(leader.number+1)%placement.Copies], leader.group().state.Term
		s.cut[leader.number][follower.number] = true
		s.run(1)
		s.heal()

		send, heldUntil := follower.node.config.send, s.now+2
		follower.node.config.send = func(class rpc.Class, addr, method string, fill func([]byte) []byte) error {
			err := send(class, addr, method, fill)
			if s.now <= heldUntil {
				s.inFlight[len(s.inFlight)-1].due += steadyTicks
			}
			return err
		}
		s.run(2 * steadyTicks)
		if now := leader.group().state.Term; now != term {
			s.t.Fatalf("the term went from %d to %d", term, now)
		}
	})
}

func TestAFollowerThatHasLostWhatItAcknowledgedIsFilledAgain(t *testing.T) {
	simulate(t, func(s *simulation) {
		s.run(2 * steadyTicks)
		follower := s.hosts[(s.leader().number+1)%placement.Copies]
		old := follower.disk.clone()
		s.run(steadyTicks)
		s.crash(follower)
		follower.disk = old
		s.start(follower)
		acked := s.acked
		s.until("it has caught up", func() bool { return follower.group().apply.index > acked })
	})
}
