package multiraft

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/knownbug"
)

// strand leaves b anchored to c, which is cut off, and in touch with a.
func (s *simulation) strand() (a, b, c *host) {
	a, b, c = s.cast()
	s.isolate(a)
	s.run(4 * simulatedAnchorTicks) // b and c anchor themselves to each other
	for _, h := range []*host{a, b, c} {
		h.node.config.anchorTicks = anchorTicks
	}
	s.heal()
	s.isolate(c)
	return a, b, c
}

// vouchUntilTaken gives the vouch in every tick, so that it is acted on as early as it can be.
func (s *simulation) vouchUntilTaken(h *host) {
	s.until("it asks for an operator", h.group().NeedsVouch)
	s.until("the vouch is taken", func() bool { return !h.group().Vouch() })
}

// c is cut off from before the vouch until after the rollback.
func TestAPeerThatMissedAVouchLetsNoRolledBackCopyThrough(t *testing.T) {
	for name, vouch := range map[string]func(s *simulation, b *host){
		"b was stranded": (*simulation).vouchUntilTaken,
		"b restarted":    func(s *simulation, b *host) { s.crash(b); s.start(b); s.vouchUntilTaken(b) },
	} {
		t.Run(name, func(t *testing.T) { rollBackAfterAVouch(t, vouch, func(*Group) {}) })
	}
}

// To a and b, this is the twin of TestAVouchDoesNotWaitForTheHoldOfAPeerThatHasStopped. See journal/bugs/stale-anchor.md.
func TestAPeerBehindAFirewallThatRefusesLetsNoRolledBackCopyThrough(t *testing.T) {
	if knownbug.Expect(t, "without what was acknowledged") {
		return
	}
	rollBackAfterAVouch(t, func(s *simulation, b *host) {
		b.group().NoteStopped([]placement.NodeID{b.group().anchoring.peer.Node()})
		s.vouchUntilTaken(b)
	}, func(*Group) {})
}

// A vouch that accepts a loss waits for no hold to lapse.
func TestAPeerThatSleptThroughAVouchLetsNoRolledBackCopyThrough(t *testing.T) {
	acceptLoss := func(_ *simulation, b *host) { b.group().AcceptLoss() }
	rollBackAfterAVouch(t, acceptLoss, func(c *Group) { c.notePause(overruledTicks) })
}

func rollBackAfterAVouch(t *testing.T, vouch func(s *simulation, b *host), onReturn func(c *Group)) {
	simulateLong(t, func(s *simulation) {
		a, b, c := s.strand()
		c.node.config.holdLife += lapseSlack // as if b's last renewal had been as slow as it may be
		s.until("it asks for an operator", b.group().NeedsVouch)
		old := b.disk.clone()
		vouch(s, b)
		before := len(s.acks)
		s.until("a and b have gone on", func() bool { return len(s.acks) > before+5 })

		s.crash(a)
		s.crash(b)
		s.heal()
		onReturn(c.group())
		acked := s.acks
		b.disk, s.forked = old, true
		s.start(b)
		s.run(200)
		if len(s.acks) > len(acked) && !b.group().apply.machine.(*list).hasAll(acked) {
			s.t.Fatal("the group went on without what was acknowledged")
		}
	})
}

func TestAVouchDoesNotWaitForTheHoldOfAPeerThatHasStopped(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		_, b, c := s.strand()
		stopped := c.group().id.Node()
		s.crash(c)
		s.until("it asks for an operator", b.group().NeedsVouch)
		b.group().NoteStopped([]placement.NodeID{stopped})
		b.group().Vouch()
		if b.group().NeedsVouch() {
			s.t.Fatalf("it still waits: %+v", b.group().Wait())
		}
		s.expectProgress()
	})
}

func TestAHoldLastsForAsLongAsItIsRenewed(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		dead, b, c := s.cast()
		s.crash(dead)
		s.run(4 * simulatedAnchorTicks)
		first := c.group().anchoring.holds[b.group().id]
		s.run(int(2 * simulatedHoldLife / tick))
		s.crash(b)
		s.start(b)
		s.expectProgress()
		if b.group().anchoring.anchor != first {
			s.t.Fatal("the first hold has lapsed")
		}
	})
}

func TestAHoldLastsForAsLongAsItsCopyIsSeenNotToRun(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		dead, b, c := s.cast()
		s.crash(dead)
		s.run(4 * simulatedAnchorTicks)
		stopped := b.group().id.Node()
		s.crash(b)
		for range 6 {
			s.run(int(simulatedHoldLife / 2 / tick))
			c.node.extendHoldsOf(stopped, c.node.config.now())
		}
		s.start(b)
		s.expectProgress()
	})
}

// To b and c, this is the twin of TestAPeerThatMissedAVouchLetsNoRolledBackCopyThrough. See journal/bugs/stale-anchor.md.
func TestACopyWhoseMachineWasLongSilentNeedsNoOperatorBesideADeadPeer(t *testing.T) {
	if knownbug.Expect(t, "it needs an operator") {
		return
	}
	s := newSimulation(t, 0)
	a, b, _ := s.strand()
	s.crash(a)
	s.crash(b)
	s.run(int((simulatedHoldLife + lapseSlack) / tick))
	s.heal()
	s.start(b)
	s.run(200)
	if b.group().NeedsVouch() {
		t.Error("it needs an operator")
	}
}
