package multiraft

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/placement"
)

var (
	seeds     = flag.Int("seeds", 40, "how many seeds each simulation runs; replay one with -run 'TestName/^seed=N$'")
	firstSeed = flag.Uint64("first", 0, "the first of those seeds")
	tellFrom  = flag.Int("tell", 0, "from which tick the story of a run has the state of every replica")
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func simulate(t *testing.T, scenario func(*simulation)) {
	runSeeds(t, *seeds, func(t *testing.T, seed uint64) { scenario(newSimulation(t, seed)) })
}

// simulateLong is for a scenario that lets minutes pass, and so gets fewer seeds.
func simulateLong(t *testing.T, scenario func(*simulation)) {
	runSeeds(t, max(1, *seeds/8), func(t *testing.T, seed uint64) { scenario(newSimulation(t, seed)) })
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	if testing.Short() {
		runSeeds(t, max(1, *seeds/4), run)
	} else {
		runSeeds(t, *seeds, run)
	}
}

func runSeeds(t *testing.T, count int, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if p := recover(); p != nil {
					t.Fatalf("%v\n%s", p, debug.Stack())
				}
			}()
			run(t, seed)
		})
	}
}

// forget restarts a host on an earlier copy of its disk, or an empty one. It does nothing while another has
// yet to make up for the same, as no scheme survives the loss of both copies of a write.
func (s *simulation) forget(h *host) {
	if !s.mayForget(h) {
		return
	}
	s.crash(h)
	// Recent copies are the ones that a marker of a clean stop would let through.
	if back := s.random.IntN(6); back == 0 {
		s.note("n%d is wiped", h.number)
		h.disk = disk{vfs.NewCrashableMem(), s.layout}
	} else {
		s.note("n%d goes back %d copies", h.number, back)
		h.disk = h.copies[max(0, len(h.copies)-1-back)].clone()
	}
	h.forgot = true
	s.start(h)
}

func (s *simulation) mayForget(h *host) bool {
	return !slices.ContainsFunc(s.hosts, func(other *host) bool { return other != h && other.forgot })
}

func (s *simulation) isolate(h *host) {
	s.note("n%d is cut off", h.number)
	for other := range maxHosts {
		s.cut[h.number][other], s.cut[other][h.number] = true, true
	}
}

func (s *simulation) heal() {
	s.note("the network heals")
	clear(s.cut[:])
}

func (s *simulation) restartCleanly(h *host) {
	s.stop(h)
	s.until("it has stopped", func() bool { return h.node == nil })
	s.run(s.random.IntN(20))
	s.start(h)
}

func (s *simulation) leader() *host {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.group() != nil && h.group().lead != nil })]
}

// cast returns the founders in a random order.
func (s *simulation) cast() (a, b, c *host) {
	order := s.random.Perm(placement.Copies)
	return s.hosts[order[0]], s.hosts[order[1]], s.hosts[order[2]]
}

func (s *simulation) strike(moves bool) {
	a, b, c := s.cast()
	if moves && s.random.IntN(4) == 0 {
		a = s.hosts[placement.Copies]
	}
	s.strikeAt(a, b, c, moves)
}

func (s *simulation) strikeAt(a, b, c *host, moves bool) {
	switch s.random.IntN(14) {
	case 0:
		s.crash(a)
	case 1:
		s.stop(a)
	case 2, 3:
		s.restartCleanly(a)
	case 4:
		s.forget(a)
	case 5:
		// The worst case: a forgets, and meets only the copy that was cut off from what it did.
		s.heal()
		s.isolate(c)
		s.run(s.random.IntN(40))
		s.heal()
		s.isolate(b)
		s.forget(a)
	case 6:
		s.heal()
		s.isolate(a)
	case 7:
		s.note("n%d cannot reach n%d", a.number, b.number)
		s.cut[a.number][b.number] = true
	case 8:
		s.note("n%d is paused", a.number)
		a.pausedUntil = s.now + s.random.IntN(40)
	case 9:
		a.copies = append(a.copies, a.disk.clone())
		if moves {
			for _, h := range s.hosts {
				s.change(placement.Change{Action: placement.Resume, Addr: addressOf(h.number)})
			}
			s.change(placement.Change{Action: placement.Drain, Addr: addressOf(a.number)})
		}
	default:
		s.mend()
	}
}

func (s *simulation) mend() {
	s.heal()
	for _, h := range s.hosts {
		s.start(h)
	}
}

func (s *simulation) suffer(moves bool) {
	s.endure(func() { s.strike(moves) })
	s.expectProgress()
}

func (s *simulation) endure(strike func()) {
	s.unruly = true
	for range 60 {
		strike()
		s.run(s.random.IntN(1 << s.random.IntN(7)))
	}
	s.unruly = false
	s.awaitStops()
	s.mend()
}

func (s *simulation) awaitStops() {
	s.until("all have stopped that were told to", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.node != nil && h.node.stopping.Load() })
	})
}

func TestNoFaultLosesAnAcknowledgedCommand(t *testing.T) {
	simulate(t, func(s *simulation) { s.suffer(false) })
}

func TestNoFaultLosesACommandWhileCopiesMove(t *testing.T) {
	simulate(t, func(s *simulation) { s.suffer(true) })
}

func TestASeedReplaysItsRun(t *testing.T) {
	run := func(seed uint64) uint64 {
		s := newSimulation(t, seed)
		s.suffer(true)
		return s.trace.Sum64()
	}
	if first := run(1); first != run(1) || first == run(2) {
		t.Error("the messages of a run do not follow from its seed alone")
	}
}

func TestPlannedRestartsNeedNoOperatorWithAPeerDead(t *testing.T) {
	simulate(t, func(s *simulation) {
		dead, b, c := s.cast()
		for _, h := range s.hosts {
			h.node.config.anchorTicks = anchorTicks // only the stop can anchor it
		}
		s.crash(dead)
		for _, h := range []*host{b, c, b, b} {
			s.restartCleanly(h)
			s.expectProgress()
		}
		s.mend()
		s.expectProgress()
		// The anchors have been released, so any two will do again.
		s.crash(b)
		s.expectProgress()
	})
}

func TestOneSurvivorMayCrashOrLoseItsDiskOnceAPeerIsLongDead(t *testing.T) {
	simulate(t, func(s *simulation) {
		dead, b, c := s.cast()
		s.crash(dead)
		for _, h := range []*host{b, c, b} {
			s.run(4 * simulatedAnchorTicks)
			s.crash(h)
			if s.random.IntN(2) == 0 {
				s.forget(h)
			}
			s.start(h)
			s.expectProgress()
		}
	})
}

// The disk is copied after a clean stop, the node runs on without the peer that held its anchor, and the copy is put back.
func TestACopyOfACleanlyStoppedDiskIsNotTrustedTwice(t *testing.T) {
	simulate(t, func(s *simulation) {
		_, b, _ := s.cast()
		s.restartCleanly(b)
		stopped := b.copies[len(b.copies)-1]
		s.expectProgress()
		others := slices.DeleteFunc(slices.Clone(s.hosts[:placement.Copies]), func(h *host) bool { return h == b })
		a, c := others[s.now%2], others[1-s.now%2]
		b.node.config.anchorTicks = anchorTicks
		s.isolate(c)
		before := len(s.acks)
		s.until("the two have gone on", func() bool { return len(s.acks) > before+5 })
		s.crash(a)
		s.crash(b)
		s.heal()
		b.disk, before = stopped, len(s.acks)
		s.start(b)
		s.run(100)
		if len(s.acks) > before || !b.group().NeedsVouch() {
			s.t.Fatalf("it went on without the only copy of some commands: %v", b.group().Ready())
		}
		s.mend()
		s.expectProgress()
	})
}

// The anchor says where the log ended, and the peer that holds it has not got that far.
func TestAnAnchorDoesNotExcuseADiskThatLacksWhatItRecords(t *testing.T) {
	simulate(t, func(s *simulation) {
		a, b, c := s.cast()
		old := b.disk.clone()
		a.node.config.anchorTicks, b.node.config.anchorTicks = anchorTicks, anchorTicks
		s.isolate(c)
		before := len(s.acks)
		s.until("the two have gone on", func() bool { return len(s.acks) > before+5 })
		s.crash(a)
		s.run(2 * quorumTicks)
		s.heal()
		s.stop(b)
		s.until("it has stopped", func() bool { return b.node == nil })
		b.disk, before = old, len(s.acks)
		s.start(b)
		s.run(100)
		if len(s.acks) > before {
			s.t.Fatal("it went on without the only copy of some commands")
		}
		s.mend()
		s.expectProgress()
	})
}

func TestACopyThatReturnsAfterAMistakenVouchCatchesUp(t *testing.T) {
	simulate(t, func(s *simulation) {
		a, b, c := s.cast()
		old := b.disk.clone()
		s.isolate(c)
		s.run(s.random.IntN(100))
		s.isolate(a)
		if s.random.IntN(2) == 0 {
			s.crash(a)
		}
		s.crash(b)
		s.cut[b.number][c.number], s.cut[c.number][b.number], b.disk = false, false, old
		s.start(b)
		s.run(20)
		s.forked, s.acks = true, nil
		b.group().Vouch()
		s.until("the two have gone on", func() bool { return len(s.acks) > s.random.IntN(200) })
		s.mend()
		s.expectProgress()

		returned, stayed := a.group().apply.machine.(*list), c.group().apply.machine.(*list)
		commands := slices.Collect(maps.Keys(returned.commands))
		s.until("the returning copy has nothing that the others lack", func() bool { return stayed.hasAll(commands) })
		s.crash(b)
		s.expectProgress()
	})
}

// The peer fails for good while a copy is anchored to it, and the third voter returns.
func TestAnOperatorCanReleaseAnAnchor(t *testing.T) {
	simulate(t, func(s *simulation) {
		a, b, c := s.cast()
		s.isolate(a)
		s.run(4 * simulatedAnchorTicks)
		s.crash(c)
		s.heal()
		s.until("it asks for an operator", b.group().NeedsVouch)
		s.vouchAsAdvised(b, (*Group).Vouch)
		s.expectProgress()
	})
}

// The two vouches may each start an era, or both the same one.
func TestTwoCopiesThatAreVouchedForAfterABlackoutGoOn(t *testing.T) {
	simulate(t, func(s *simulation) {
		for range 3 {
			_, b, c := s.cast()
			s.unruly = true
			s.run(s.random.IntN(30))
			s.unruly = false
			for _, h := range s.hosts {
				s.crash(h)
			}
			s.start(b)
			s.start(c)
			s.run(60)
			b.group().Vouch()
			s.run(s.random.IntN(3))
			c.group().Vouch()
			s.expectProgress()
			s.mend()
			s.expectProgress()
		}
	})
}

func TestAnElectionThatFailsIsRepeatedThoughOtherGroupsKeepTheDisksBusy(t *testing.T) {
	simulate(t, func(s *simulation) {
		for _, h := range s.hosts {
			h.node.syncing.Store(true)
		}
		s.crash(s.leader())
		s.run(2)
		for _, h := range s.hosts {
			if g := h.group(); g != nil {
				g.do(g.sawElection) // as after a split vote
			}
		}
		s.expectProgress()
	})
}
