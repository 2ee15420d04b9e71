package multiraft

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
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

// vouchAsAdvised stops the node that h relies on, if there is one, and names it in the vouch. That node is started again if it ran.
func (s *simulation) vouchAsAdvised(h *host, vouch vouching) {
	holder := s.layout.Node(h.group().Wait().Holder)
	if holder == nil {
		vouch(h.group())
		return
	}
	absent := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return addressOf(h.number) == holder.Addr })]
	ran := absent.node != nil
	s.crash(absent)
	vouch(h.group(), holder.ID)
	if ran {
		s.start(absent)
	}
}

// vouching is Group.Vouch or Group.AcceptLoss.
type vouching func(g *Group, stopped ...placement.NodeID) (waiting bool)

// eachWayToWait runs a scene in which b waits for c, its anchor's holder, which is cut off.
func eachWayToWait(t *testing.T, scene func(s *simulation, a, b, c *host)) {
	for name, restarts := range map[string]bool{"b was stranded": false, "b restarted": true} {
		t.Run(name, func(t *testing.T) {
			simulateLong(t, func(s *simulation) {
				a, b, c := s.strand()
				if restarts {
					s.crash(b)
					s.start(b)
				}
				s.until("it asks for an operator", b.group().NeedsVouch)
				scene(s, a, b, c)
			})
		})
	}
}

// rollBack puts b back to an old disk as a dies and the cut heals.
func (s *simulation) rollBack(a, b *host, old disk) {
	s.crash(a)
	s.crash(b)
	s.heal()
	acked := s.acks
	b.disk, s.forked = old, true
	s.start(b)
	s.run(200)
	if len(s.acks) > len(acked) && !b.group().apply.machine.(*list).hasAll(acked) {
		s.t.Fatal("the group went on without what was acknowledged")
	}
}

func (s *simulation) awaitAcks() {
	before := len(s.acks)
	s.until("the two have gone on", func() bool { return len(s.acks) > before+5 })
}

// c is cut off from before the vouch until after the rollback. The operator stops it, as the vouch demands.
func TestAPeerThatMissedAVouchLetsNoRolledBackCopyThrough(t *testing.T) {
	eachWayToWait(t, func(s *simulation, a, b, _ *host) {
		old := b.disk.clone()
		s.vouchAsAdvised(b, (*Group).Vouch)
		s.awaitAcks()
		s.rollBack(a, b, old)
	})
}

// c runs on, though nothing that a or b can see shows that. No vouch is taken, however long the operator tries, unless it names c.
func TestAPeerBehindAFirewallThatRefusesLetsNoRolledBackCopyThrough(t *testing.T) {
	eachWayToWait(t, func(s *simulation, a, b, c *host) {
		old := b.disk.clone()
		for range 2 * simulatedHoldLife / tick {
			b.group().Vouch()
			b.group().AcceptLoss(a.group().id.Node())
			s.run(1)
		}
		if wait := b.group().Wait(); !wait.Long || wait.Holder != c.group().id.Node() {
			s.t.Fatalf("the vouch was taken, or does not ask for the holder: %+v", wait)
		}
		s.rollBack(a, b, old)
		s.start(a)
		s.expectProgress()
	})
}

func TestAGroupWhoseVouchWasRefusedResumesWhenTheCutHeals(t *testing.T) {
	eachWayToWait(t, func(s *simulation, _, b, _ *host) {
		b.group().Vouch()
		s.heal()
		s.expectProgress()
		if era(b.group().state.Term) != 0 {
			s.t.Error("the vouch was acted on")
		}
	})
}

// The operator is mistaken: c only stands still.
func TestAPeerThatSleptThroughAVouchLetsNoRolledBackCopyThrough(t *testing.T) {
	eachWayToWait(t, func(s *simulation, a, b, c *host) {
		old := b.disk.clone()
		b.group().Vouch(c.group().id.Node())
		s.awaitAcks()
		c.group().notePause(overruledTicks)
		s.rollBack(a, b, old)
	})
}

func TestAVouchThatNamesTheHolderAsStoppedIsTakenAtOnce(t *testing.T) {
	eachWayToWait(t, func(s *simulation, _, b, c *host) {
		stopped := c.group().id.Node()
		s.crash(c)
		s.until("a majority answers", func() bool { return b.group().Wait().Curable })
		b.group().Vouch(stopped)
		if b.group().NeedsVouch() {
			s.t.Fatalf("it still waits: %+v", b.group().Wait())
		}
		s.expectProgress()
	})
}

// c has been named as stopped once, and has come back since.
func TestAnOperatorsWordCoversNoLaterAnchor(t *testing.T) {
	eachWayToWait(t, func(s *simulation, a, b, c *host) {
		s.vouchAsAdvised(b, (*Group).Vouch)
		s.heal()
		s.expectProgress()
		s.isolate(a)
		b.node.config.anchorTicks = simulatedAnchorTicks
		s.until("b is anchored at c again", func() bool {
			return b.group().anchoring.peer == c.group().id && b.group().anchoring.phase == held
		})
		b.node.config.anchorTicks = anchorTicks
		s.heal()
		s.isolate(c)
		s.until("it asks for an operator", b.group().NeedsVouch)
		if b.group().Vouch(); !b.group().NeedsVouch() {
			s.t.Fatal("the vouch was taken")
		}
	})
}

// amidUpgrade takes the cluster for one that may have a node of release 4.0.0.
func (s *simulation) amidUpgrade() {
	s.layout.Upgraded = placement.VersionOfRelease4
	for _, h := range s.hosts {
		h.disk.layout.Upgraded = placement.VersionOfRelease4
	}
}

// b acts as release 4.0.0 does: it waits for the hold to lapse, and then takes the vouch though c runs.
func TestAHoldLapsesWhileACopyOfRelease4MayCountOnThat(t *testing.T) {
	eachWayToWait(t, func(s *simulation, a, b, c *host) {
		s.amidUpgrade()
		old := b.disk.clone()
		s.run(int(simulatedHoldLife / tick))
		b.group().Vouch(c.group().id.Node())
		s.awaitAcks()
		s.rollBack(a, b, old)
	})
}

func TestAHoldLastsForAsLongAsItIsRenewed(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		s.amidUpgrade()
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
		s.amidUpgrade()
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

// To b and c, this is the twin of a rollback after a vouch that c has missed. See journal/bugs/stale-anchor.md.
func TestACopyWhoseMachineWasLongSilentNeedsNoOperatorBesideADeadPeer(t *testing.T) {
	s := newSimulation(t, 0)
	a, b, _ := s.strand()
	s.crash(a)
	s.crash(b)
	s.run(int(4 * simulatedHoldLife / tick))
	s.heal()
	s.start(b)
	s.run(200)
	if b.group().NeedsVouch() {
		t.Error("it needs an operator")
	}
	s.expectProgress()
}
