package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// outrunLog cuts a follower's power once its machine has saved all that was acknowledged, which its own log has not synced.
// The others go on for some ticks. Then they lose power too, one loses its disk, and that one and the follower start again.
func outrunLog(t *testing.T, seed uint64, ticks int) (s *simulation, survivor, emptied, third *host) {
	s = setting{founders: 3, hosts: 3, checkpoints: true}.found(t, seed)
	for survivor == nil || survivor == s.leader() {
		survivor, emptied, third = s.cast()
	}
	s.run(1)
	survivor.syncingUntil = s.now + s.patience()
	g := survivor.group()
	synced := g.last().index
	s.until("the machine has saved more than the log", func() bool {
		saved := g.apply.machine.Durable()
		return saved > synced && saved >= s.applied
	})
	s.crash(survivor)
	s.run(ticks)
	s.crash(emptied)
	s.crash(third)
	survivor.syncingUntil, s.inFlight = 0, nil
	emptied.disk = disk{vfs.NewCrashableMem(), s.layout}
	s.start(survivor)
	s.start(emptied)
	return s, survivor, emptied, third
}

// vouchInTurn gives each copy the vouch that it asks for, in an order that the seed picks.
func (s *simulation) vouchInTurn(hosts ...*host) {
	for _, i := range s.random.Perm(len(hosts)) {
		g := hosts[i].group()
		s.until("it asks for a vouch", func() bool { return g.NeedsVouch() && g.Wait().Curable })
		if g.Wait().Lossy {
			g.AcceptLoss()
		} else {
			g.Vouch()
		}
		s.run(s.random.IntN(60))
	}
}

func TestAVouchBringsBackASurvivorWhoseMachineIsAheadOfItsLog(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, survivor, emptied, away := outrunLog(t, seed, 0)
		s.vouchInTurn(survivor, emptied)
		s.expectProgress()
		s.start(away)
		s.expectProgress()
	})
}

func TestAMachineThatIsAheadOfItsLogOutlivesBothOtherDisks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, survivor, emptied, third := outrunLog(t, seed, 0)
		third.disk = disk{vfs.NewCrashableMem(), s.layout}
		s.start(third)
		s.vouchInTurn(survivor, emptied)
		s.expectProgress()
	})
}

func TestAVouchForAMachineThatIsAheadOfItsLogGivesUpNothingThatTheAbsentCopyHas(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, survivor, _, away := outrunLog(t, seed, 30)
		s.vouchInTurn(survivor)
		s.start(away)
		s.expectProgress()
	})
}

// The absent node first starts without its volume. Nobody has agreed to a loss, so what that volume holds must still count.
func TestAVouchThatWasKeptGivesNothingUpWhenTheAbsentNodeStartsWithoutItsDisk(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, survivor, _, away := outrunLog(t, seed, 30)
		s.vouchInTurn(survivor)
		volume := away.disk
		away.disk = disk{vfs.NewCrashableMem(), s.layout}
		s.start(away)
		s.run(200)
		s.crash(away)
		away.disk = volume
		s.start(away)
		s.expectProgress()
	})
}

func TestAVouchThatWasKeptCountsOnceAnEmptiedPeerHasItsOwn(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s, survivor, emptied, third := outrunLog(t, seed, 0)
		s.vouchInTurn(survivor)
		third.disk = disk{vfs.NewCrashableMem(), s.layout}
		s.start(third)
		s.vouchInTurn(emptied)
		s.expectProgress()
	})
}
