package query_test

import (
	"testing"

	"example.com/freezeframe/internal/tools/sim/scenario"
)

func checkOneRoom(t *testing.T, kind string, seed uint64, room int) {
	sc := orPanic(scenario.Select(kind))[0].Build(seed, scenario.Options{})
	pagesOf(t, sc).checkRoom(sc.Rooms()[room], true)
}

// An encoder stalls before four viewers, of whom only two show it clearly.
func TestAStalledEncodersEpisodeCountsAllWhomItsVerdictsCount(t *testing.T) {
	checkOneRoom(t, "shared-mixed", 3, 70)
}

// A sender's uplink fails in the fourth second of their relay's overload, and outlasts it by 11 s.
func TestASendersFaultThatBeginsInARelaysHasAnIncident(t *testing.T) {
	checkOneRoom(t, "shared-overload", 2, 75)
}

// The relay fails 4 of the room's 17 viewers, and 13 other rooms.
func TestARelaysFaultThatHitsFewOfARoomsViewersIsAmongItsEpisodes(t *testing.T) {
	checkOneRoom(t, "shared-mixed", 8, 53)
}
