package multiraft

import (
	"errors"
	"flag"
	"maps"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
)

// Spends every run on vouching; that gain was not measured. Off, so that recovery without an operator is tested too.
// Turn it on after a change to vouching. See journal/wide-simulation.md.
var onlyVouching = flag.Bool("vouch", false, "have every run of the wide simulation vouch, and not just every other")

// wide adds to the usual faults: five hosts, snapshots, damage, full disks, power cuts, several drains at once, and truthful vouches.
func wide(t *testing.T, founders int, moves bool) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := setting{founders: founders, hosts: maxHosts, checkpoints: true}.found(t, seed)
		s.changeAll(placement.Join)
		vouches := *onlyVouching || seed%2 == 1
		s.endure(func() { s.strikeWidely(moves, vouches) })
		if vouches {
			// A copy that was set aside counts as emptied, and two such ask for an operator. All are up, so nothing may be lost by that.
			s.vouchForAll((*Group).Vouch)
		}
		s.expectProgress()
		s.changeAll(placement.Resume)
		s.until("the moves have ended", func() bool { return !s.layout.Moving() })
		s.expectProgress()
	})
}

func TestNoFaultLosesACommandBesideSnapshotsAndDamage(t *testing.T) {
	wide(t, placement.Copies, false)
}

func TestNoFaultLosesACommandWhileCopiesMoveAmongFiveHosts(t *testing.T) {
	wide(t, placement.Copies, true)
}

func TestNoFaultLosesACommandWhileTwoHostsGrowToFive(t *testing.T) { wide(t, 2, true) }

func (s *simulation) changeAll(action placement.Action) {
	for _, h := range s.hosts {
		s.change(placement.Change{Action: action, Addr: addressOf(h.number)})
	}
}

func (s *simulation) strikeWidely(moves, vouches bool) {
	a, b, c := s.cast()
	if moves {
		order := s.random.Perm(len(s.hosts))
		a, b, c = s.hosts[order[0]], s.hosts[order[1]], s.hosts[order[2]]
		if s.random.IntN(4) == 0 {
			s.changeAll(placement.Resume)
			for range 2 {
				s.change(placement.Change{Action: placement.Drain, Addr: addressOf(s.random.IntN(len(s.hosts)))})
			}
			s.run(s.random.IntN(30))
		}
	}
	switch s.random.IntN(24) {
	case 0, 1, 2:
		s.misread(a)
	case 3:
		s.damageLog(a)
	case 4:
		if g := a.group(); g != nil {
			s.note("n%d finds its machine damaged", a.number)
			g.Damaged(errors.New("a bad checksum"))
		}
	case 5:
		s.note("n%d applies nothing", a.number)
		a.slowUntil = s.now + s.random.IntN(60)
	case 6:
		s.note("n%d has a full disk", a.number)
		a.fullUntil = s.now + s.random.IntN(60)
	case 7:
		s.cutPower(a)
	case 8, 9:
		if vouches {
			s.vouchTruthfully()
		}
	default:
		s.strikeAt(a, b, c, moves)
	}
}

// cutPower restarts all hosts, except perhaps one.
func (s *simulation) cutPower(late *host) {
	for _, h := range s.hosts {
		s.crash(h)
	}
	for _, h := range s.hosts {
		if h != late || s.random.IntN(2) == 0 {
			s.start(h)
		}
	}
}

// segment returns the bytes of a host's newest segment, or of one before it, to be changed in place.
func (s *simulation) segment(h *host, back int) []byte {
	names, _ := h.disk.fs.List("/log")
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	data, err := h.disk.fs.UnsafeGetFileDataBuffer("/log/" + names[max(0, len(names)-1-back)])
	s.must(err)
	return data
}

// misread has a running host get wrong bytes from the end of its log, once.
func (s *simulation) misread(h *host) {
	g := h.group()
	if g == nil || g.last().index == g.state.Base || !s.mayForget(h) {
		return
	}
	data := s.segment(h, 0)
	tail := data[max(0, len(data)-s.random.IntN(3000)):]
	flip := func() {
		for i := range tail {
			tail[i] ^= 1
		}
	}
	flip()
	_, _ = g.log.Entries(g.state.Base+1, g.last().index+1, 1<<30)
	flip()
	if g.damaged() {
		s.note("n%d salvages its log", h.number)
		h.forgot = true
		g.do(func() {})
	}
}

// damageLog flips a bit while the host is down.
func (s *simulation) damageLog(h *host) {
	if !s.mayForget(h) {
		return
	}
	s.crash(h)
	if data := s.segment(h, s.random.IntN(2)); len(data) > 0 {
		s.note("n%d has a bit flipped in its log", h.number)
		data[s.random.IntN(len(data))] ^= 1
		h.forgot = true
	}
	s.start(h)
}

// vouchTruthfully vouches for every host that asks and has the disk that it stopped with, or knows that it has lost data. It accepts no loss.
func (s *simulation) vouchTruthfully() {
	s.run(leaderlessTicks + 5)
	for _, h := range s.awake() {
		// While another copy has forgotten, a vouch is no promise: what only that one and an absent one had is lost.
		g := h.group()
		if g == nil || !g.NeedsVouch() || h.forgot && !g.state.Lossy || !s.mayForget(h) {
			continue
		}
		s.note("n%d is vouched for", h.number)
		if s.random.IntN(2) == 0 {
			g.Vouch() // which is refused if its anchor's holder is absent
		} else {
			s.vouchAsAdvised(h, (*Group).Vouch)
		}
		s.run(s.random.IntN(3))
	}
}

// Here the operator vouches for whoever asks, whatever its disk has forgotten. Commands are lost, but the copies must end up the same.
func TestTheGroupBecomesWholeAfterAnyVouches(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := setting{founders: placement.Copies, hosts: usualHosts, checkpoints: true}.found(t, seed)
		s.forked, s.unruly = true, true
		for range 40 {
			if s.random.IntN(4) == 0 {
				s.acceptAnyLoss()
			} else {
				s.strikeWidely(false, false)
			}
			s.run(s.random.IntN(1 << s.random.IntN(7)))
		}
		s.unruly = false
		s.awaitStops()
		s.mend()
		s.run(2 * leaderlessTicks)
		s.acceptAnyLoss()
		s.run(4 * leaderlessTicks)
		s.acks = nil
		s.expectProgress()
		var all []string
		for _, h := range s.hosts[:placement.Copies] {
			all = slices.AppendSeq(all, maps.Keys(h.group().apply.machine.(*list).commands))
		}
		s.acks = all
		s.expectProgress()
	})
}

func (s *simulation) acceptAnyLoss() { s.vouchForAll((*Group).AcceptLoss) }

func (s *simulation) vouchForAll(vouch vouching) {
	s.run(leaderlessTicks + 5)
	for _, h := range s.awake() {
		if g := h.group(); g != nil && g.NeedsVouch() {
			s.note("n%d is vouched for, whatever it has lost", h.number)
			s.vouchAsAdvised(h, vouch)
			s.run(s.random.IntN(3))
		}
	}
}

// The leader meets damage in an entry that it has applied, and that only an absent peer has too.
func TestAVouchStartsNoLogAfterWhatAMachineHoldsOnlyInMemory(t *testing.T) {
	simulate(t, func(s *simulation) {
		a := s.leader()
		b, c := s.hosts[(a.number+1)%placement.Copies], s.hosts[(a.number+2)%placement.Copies]
		a.node.config.anchorTicks = anchorTicks
		s.isolate(c)
		s.run(quorumTicks)
		s.crash(b)
		g := a.group()
		for s.forked = true; !g.state.Lossy || g.last().index >= g.begun.Load(); s.misread(a) {
			g.log.Release(g.last().index)
		}
		s.heal()
		s.until("it asks for an operator", g.NeedsVouch)
		g.AcceptLoss()
		s.acks = nil
		s.expectProgress()
	})
}

// After a right vouch, b is put back to a disk from before it, and is vouched for again beside the copy that missed the first.
func TestAVouchForADiskThatHasForgottenTheLastVouchBeginsAnotherEra(t *testing.T) {
	simulate(t, func(s *simulation) {
		a, b, c := s.cast()
		s.forked = true
		var old disk
		for _, with := range []*host{c, a} {
			for _, h := range s.hosts {
				s.crash(h)
			}
			if old.fs == nil {
				old = b.disk.clone()
			}
			b.disk, s.acks = old.clone(), nil
			s.start(b)
			s.start(with)
			s.acceptAnyLoss()
			s.expectProgress()
		}
		s.mend()
		s.expectProgress()
	})
}
