package grade

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

func kindsOf(t *testing.T, name string) []scenario.Kind {
	t.Helper()
	kinds, err := scenario.Select(name)
	if err != nil {
		t.Fatal(err)
	}
	return kinds
}

func gradeFleet(t *testing.T, plan Plan) *Sheet {
	t.Helper()
	plan.Kinds, plan.Seeds = kindsOf(t, "shared-mixed"), 1
	sheet, err := Seeds(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	return sheet
}

func TestCoincidingFaultsBlameNobodyElse(t *testing.T) {
	if wrong := gradeFleet(t, Plan{FirstSeed: 9800007, FinalOnly: true}).Total().WrongBlame; wrong.Count > 0 {
		t.Errorf("%d of %d final verdicts blame the wrong party", wrong.Count, wrong.Of)
	}
}

func TestNoProvisionalVerdictInAFleetBlamesAnInnocent(t *testing.T) {
	for _, seed := range []uint64{9800001, 9800007} {
		if wrong := gradeFleet(t, Plan{FirstSeed: seed}).Total().Innocent; wrong.Count > 0 {
			t.Fatalf("seed %d: %d of %d provisional verdicts blame an innocent", seed, wrong.Count, wrong.Of)
		}
	}
}

func TestASenderAndTheirViewerAgreeWhenTheirRelayFailsToo(t *testing.T) {
	holdRoomsToProperties(t, kindsOf(t, "shared-blip")[0], 6)
}

// The senders of the other rooms lost nothing, which would tell. Their votes hold only what was received.
func TestAnUplinkThatFailsJustAsItsRelayFailsItsViewers(t *testing.T) {
	if knownbug.Expect(t, "blame the wrong party") {
		return
	}
	sheet, err := Seeds(t.Context(), Plan{Kinds: kindsOf(t, "shared-loss"), FirstSeed: 300031, Seeds: 1, FinalOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	if wrong := sheet.Total().WrongBlame; wrong.Count > 0 {
		t.Errorf("%d of %d final verdicts blame the wrong party", wrong.Count, wrong.Of)
	}
}

func TestASenderAndTheirViewerAgreeWhenPartOfTheirRelayFails(t *testing.T) {
	holdRoomsToProperties(t, kindsOf(t, "shared-partial")[0], 5)
	holdRoomsToProperties(t, kindsOf(t, "shared-partial")[0], 11)
}
