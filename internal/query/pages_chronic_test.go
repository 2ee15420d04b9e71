package query_test

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

// A relay fails its viewers one at a time. Some of their bouts get the relay and some their own downlink, and the jury hears only a few.
func TestEachBoutOfAChronicRelayIsListedOnTheSideThatItsVerdictGives(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 8} {
		checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
	}
}

// A bout's verdict depends on how much of the relay's trouble its span holds, and a juror's span is brief. No median second shows the bouts of a relay with few viewers.
func TestAChronicRelayThatNoJurorsBriefTicketConvictsIsListed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 19, 24} {
		checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
	}
}

func TestAChronicRelaysListAgreesWithVerdictsOnTheHardestScenes(t *testing.T) {
	t.Parallel()
	for situation, seed := range map[string]uint64{
		"a brief ticket alone convicts the relay":                    26,
		"few are hit just then, and later other relays fail":         28,
		"a viewer's own fault outlasts the bouts":                    36,
		"the relay has nine times the others' trouble, give or take": 68,
		"a doubt's stretch goes on beyond its juror's reports":       14100009,
	} {
		t.Run(situation, func(t *testing.T) {
			t.Parallel()
			checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
		})
	}
}

// The juror's ticket has the relay in doubt by four senders' streams, and not by a fifth's, which cost less.
func TestABoutThatOnlyABriefTicketGivesToAChronicRelayIsNotListedAsTheViewersOwn(t *testing.T) {
	t.Parallel()
	checkScenario(t, orPanic(scenario.Select("relay-chronic"))[0].Build(13002021, scenario.Options{Rooms: scenario.MinRooms}))
}
