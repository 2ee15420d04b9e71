package grade

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/internal/tools/sim/truth"
)

// holdRelayNamed checks that each ticket of one room on a relay's fault blames that relay, or else may be in doubt and suspects it.
func holdRelayNamed(t *testing.T, kind string, seed uint64, room int, mayDoubt bool) {
	t.Helper()
	fleet := kindsOf(t, kind)[0].Build(seed, scenario.Options{NoTags: true})
	cases := slices.DeleteFunc(fleet.Rooms()[room].Cases, func(c truth.Case) bool { return c.Truth.Side != string(verdict.Relay) })
	if len(cases) == 0 {
		t.Fatal("no ticket is on the relay's fault")
	}
	err := newReplay(fleet, offline.Options{}).each(t.Context(), cases, func(asked truth.Case, v *verdict.Verdict) {
		suspected := slices.ContainsFunc(v.Suspects, func(b verdict.Blame) bool { return b.Culprit == asked.Truth.Culprit })
		if named := v.Culprit == asked.Truth.Culprit || mayDoubt && suspected; !named {
			t.Errorf("%s: the truth is %v, and the verdict [%s] %s", asked.Ticket.Participant, asked.Truth.Blame, v.Branch, v.Sentence)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestARelayThatDropsBurstsIsAlwaysASuspect(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, c := range []struct {
		situation string
		seed      uint64
		room      int
	}{
		{"it counts only the packets that it could not repair", 14000013, 8},
		{"it serves the room's other streams well", 14000003, 25},
		{"the sender asks, and has one viewer", 14000009, 0},
		{"the viewers are on another relay", 14000013, 24},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRelayNamed(t, "shared-drops-bursts", c.seed, c.room, true)
		})
	}
}

func TestAChronicRelaysBoutIsAnEpisodeOfASmallCallsSender(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, c := range []struct {
		situation string
		seed      uint64
		room      int
		mayDoubt  bool
	}{
		{"the only viewer is hit", 14000015, 25, false},
		{"one of two is", 14000011, 1, false},
		{"two bouts in a row are too long for one", 14000010, 5, true},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			holdRelayNamed(t, "relay-chronic", c.seed, c.room, c.mayDoubt)
		})
	}
}
