package query_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// A relay fails its viewers one at a time. Some of their bouts get the relay and some their own downlink, and the jury hears only a few.
func TestEachBoutOfAChronicRelayIsListedOnTheSideThatItsVerdictGives(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 8} {
		checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
	}
}

// A bout's verdict depends on how much of the relay's trouble its span holds, and a juror's span is brief. No count shows the bouts of a relay with few viewers.
func TestAChronicRelayThatNoJurorsBriefTicketConvictsIsListed(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "list lacks what") {
		return
	}
	for _, seed := range []uint64{9, 19, 24} {
		checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
	}
}
