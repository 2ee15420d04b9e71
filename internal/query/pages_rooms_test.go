package query_test

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

// One relay fails its viewers for 15 s, and the room's other relay then does the same.
func TestARelaysSharedEpisodeDoesNotSwallowTheNextRelays(t *testing.T) {
	sc := orPanic(scenario.Select("shared-mixed"))[0].Build(7, scenario.Options{})
	p, room := pagesOf(t, sc), sc.Rooms()[78]
	p.checkRoom(room, true)
	first := room.Room.Faults[0]
	episodes := orPanic(p.Episodes(t.Context(), room.Room.ID, clock.Span{From: room.Open.From, To: room.Open.To})).Episodes
	if !slices.ContainsFunc(episodes, func(e verdict.Shared) bool { return e.Culprit == first.Relay && e.End < first.To+2000 }) {
		t.Errorf("%s failed until %d, and the episodes are %+v", first.Relay, first.To, episodes)
	}
}
