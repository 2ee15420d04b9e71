package multiraft

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopyThatWaitsForItsHolderSaysWhichVouchToGive(t *testing.T) {
	eachWayToWait(t, func(s *simulation, _, b, c *host) {
		s.until("a majority answers", func() bool { return b.group().Wait().Curable })
		want := fmt.Sprintf("freezeframe member vouch %s --stopped %s", addressOf(b.number), addressOf(c.number))
		if got := fmt.Sprint(b.group().Ready()); !strings.Contains(got, want) {
			s.t.Errorf("it says: %s", got)
		}
	})
}

// The operator was told to start the absent node. That it has lost its disk too is news, on which only the operator may act.
func TestAVouchThatWasRefusedForALossGivesNothingUpLater(t *testing.T) {
	simulateLong(t, func(s *simulation) {
		a, b, survivor := s.cast()
		for _, h := range []*host{a, b} {
			s.crash(h)
			h.disk, s.forked = disk{vfs.NewCrashableMem(), s.layout}, true
		}
		s.start(a)
		s.until("it asks for an operator", func() bool { return a.group().NeedsVouch() && a.group().Wait().Curable })
		a.group().Vouch()
		s.start(b)
		s.run(200)
		if !a.group().NeedsVouch() || era(survivor.group().state.Term) != 0 {
			s.t.Fatal("the vouch was acted on")
		}
		a.group().Vouch()
		b.group().Vouch()
		s.expectProgress()
	})
}
