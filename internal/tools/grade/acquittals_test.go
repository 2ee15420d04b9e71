package grade

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

// sheetOf grades the final verdicts and the incidents of one fleet.
func sheetOf(t *testing.T, kind string, seed uint64, options scenario.Options) *Sheet {
	t.Helper()
	sheet, err := Seeds(t.Context(), Plan{Kinds: kindsOf(t, kind), FirstSeed: seed, Seeds: 1, Options: options, FinalOnly: true, Incidents: true})
	if err != nil {
		t.Fatal(err)
	}
	return sheet
}

func TestAProvidersFaultOpensNoFalseIncident(t *testing.T) {
	for _, c := range []struct {
		situation, kind string
		seed            uint64
		tags            bool
	}{
		{"a relay loses packets for all meanwhile", "provider-and-relay", 11400027, false},
		{"a relay goes dark meanwhile, and books the gap to its senders", "provider-and-relay", 11400007, false},
		{"a third of a sender's viewers get them whole", "provider-and-relay", 11400036, false},
		{"the relay of most of a sender's viewers goes dark meanwhile", "provider-and-relay", 13200019, true},
		{"all of a room queue on the way down", "provider", 13200002, false},
		{"all of a sender's four viewers are cut off", "provider", 13210010, false},
		{"two relays that fail most people pass for a provider", "two-relays-hit-some", 13200000, false},
		{"it fills a relay, and has a few people in seven rooms elsewhere", "provider-fills-busy-relay", 13250006, false},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			if wrong := sheetOf(t, c.kind, c.seed, scenario.Options{NoTags: !c.tags}).Total().FalseIncidents; wrong.Count > 0 {
				t.Errorf("%d of %d incidents are false", wrong.Count, wrong.Of)
			}
		})
	}
}

func TestARelayThatSparesNobodyInAProvidersFaultIsNotTakenForItsPeoplesLines(t *testing.T) {
	t.Parallel()
	holdRightOrInconclusive(t, oneRoomOf(t, "provider-and-relay", 13200024, 15, scenario.Options{NoTags: true}), &Plan{FinalOnly: true})
}

func TestARelayThatFailsMostPeopleIsBlamedIfNobodyElseIsSingledOut(t *testing.T) {
	for _, c := range []struct {
		situation, kind string
		seed            uint64
	}{
		{"four rooms elsewhere are calm", "busy-relay-hits-most", 13250004},
		{"a fifth of many rooms elsewhere lose its senders", "relay-hits-some", 13200010},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			const leastPercent = 90
			if right := sheetOf(t, c.kind, c.seed, scenario.Options{NoTags: true}).Total().Right; 100*right.Count < leastPercent*right.Of || right.Of == 0 {
				t.Errorf("%d of %d verdicts are right", right.Count, right.Of)
			}
		})
	}
}
