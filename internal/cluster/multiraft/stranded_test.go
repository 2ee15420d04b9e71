package multiraft

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
)

// absences are the ways in which a copy can be away without a restart. Each returns what ends it.
var absences = map[string]func(s *simulation, h *host) (end func()){
	"it was paused": func(s *simulation, h *host) func() {
		h.pausedUntil = s.now + 100*anchorTicks
		return func() { h.pausedUntil = 0 }
	},
	"it was cut off": func(s *simulation, h *host) func() {
		s.isolate(h)
		return s.heal
	},
}

// anchorBoth waits until b and c have anchored themselves to each other. They make no anchor afterwards.
func (s *simulation) anchorBoth(a, b, c *host) {
	s.run(4 * simulatedAnchorTicks)
	s.until("the two are anchored", func() bool {
		return b.group().anchoring.holds[c.group().id].members != 0 && c.group().anchoring.holds[b.group().id].members != 0
	})
	for _, h := range []*host{a, b, c} {
		h.node.config.anchorTicks = anchorTicks
	}
}

// a has long been away when c gets SIGTERM, and comes back once c is gone. Then b is rolled back, and meets only c, which must not let it through.
func TestAHolderThatIsStoppedStrandsNobody(t *testing.T) {
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *simulation) {
				a, b, c := s.cast()
				comeBack := leave(s, a)
				s.anchorBoth(a, b, c)
				old := b.disk.clone()
				s.stop(c)
				s.until("it has stopped", func() bool { return c.node == nil })
				s.run(s.random.IntN(40))
				comeBack()
				s.expectProgress()

				s.start(c)
				s.isolate(c)
				s.rollBack(a, b, old)
				s.forked = false
				s.mend()
				s.expectProgress()
			})
		})
	}
}

// The holder dies instead. TestAHolderCannotTellARestartFromARollbackBehindItsBack shows why the other two wait.
func TestTwoCopiesThatNeverRestartedGoOnThoughAnAnchorsHolderDies(t *testing.T) {
	if knownbug.Expect(t, "gave up waiting until a command is acknowledged") {
		return
	}
	s := newSimulation(t, 0)
	a, b, c := s.cast()
	comeBack := absences["it was paused"](s, a)
	s.anchorBoth(a, b, c)
	s.crash(c)
	comeBack()
	s.expectProgress()
}

// Two histories end with b on the same disk, and c with the same log and hold, having heard nothing since the same moment.
// In the first, b must go on. In the second, b has given up its anchor unasked, and to go on loses what it acknowledged with a.
// So a copy that may restart on one peer's word cannot do without that peer. See journal/bugs/majority-stays-stranded.md.
func TestAHolderCannotTellARestartFromARollbackBehindItsBack(t *testing.T) {
	// restart is all that b and c know when they meet again.
	type restart struct {
		ownLog, holdersLog   position
		ownTerm, holdersTerm uint64
		hold                 anchor
		silentTicks          [2]int
	}
	history := func(t *testing.T, seed uint64, meanwhile func(s *simulation, b *host)) (known restart, lost bool) {
		s := newSimulation(t, seed)
		a, b, c := s.strand()
		disk, end := b.disk.clone(), s.now+400
		meanwhile(s, b)
		s.crash(a)
		s.crash(b)
		s.run(end - s.now)

		acked := s.acks
		b.disk, s.forked = disk, true
		s.start(b)
		copied, holder := b.group(), c.group()
		known = restart{ownLog: copied.last(), holdersLog: holder.last(), ownTerm: copied.state.Term, holdersTerm: holder.state.Term, hold: holder.anchoring.holds[copied.id]}
		for i, id := range holder.others(holder.members.voters) {
			known.silentTicks[i] = holder.anchorClock() - holder.anchoring.heardAt[id]
		}
		s.heal()
		s.awaitAcks()
		return known, !b.group().apply.machine.(*list).hasAll(acked)
	}
	runSeeds(t, max(1, *seeds/8), func(t *testing.T, seed uint64) {
		crashed, lostByCrash := history(t, seed, func(s *simulation, b *host) { s.crash(b) })
		rolledBack, lostByRollback := history(t, seed, func(s *simulation, b *host) {
			b.group().anchoring.peer = 0
			s.run(10) // for the answers to earlier commands
			s.awaitAcks()
		})
		if crashed != rolledBack || !crashed.hold.isHeld() {
			t.Errorf("the histories differ: %+v and %+v", crashed, rolledBack)
		}
		if lostByCrash || !lostByRollback {
			t.Errorf("commands were lost by the crash: %v, and by the rollback: %v", lostByCrash, lostByRollback)
		}
	})
}
