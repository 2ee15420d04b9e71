package query_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

var exactKinds = flag.String("exact-kinds", "uplink-loss,even-encoder,two-faults,relay-drained", "the kinds whose lists are read in both ways, or all")

// A large room's list reads fewer of each session's reports around a fault than a small room's does, and goes through its lanes in pages.
func TestALargeRoomsListIsThatOfASmallRoom(t *testing.T) {
	t.Parallel()
	names := strings.Split(*exactKinds, ",")
	if *exactKinds == "all" {
		names = nil
	}
	for _, kind := range orPanic(scenario.Select(names...)) {
		for seed := *agreeSeed; seed < *agreeSeed+*agreeSeeds; seed++ {
			t.Run(fmt.Sprint(kind.Name, "-", seed), func(t *testing.T) {
				t.Parallel()
				rooms := recordingOf(kind.Build(seed, scenario.Options{Rooms: scenario.MinRooms}))
				large := query.New(editedTolls{rooms, func(q *timeline.TollQuestion) { q.Everybody = false }}, rooms.End)
				for _, i := range orPanic(rooms.Incidents(t.Context(), &incident.Filter{Span: clock.Always, Limit: math.MaxInt})) {
					want, got := lostByPerson(orPanic(rooms.Service().Affected(t.Context(), &i))), lostByPerson(orPanic(large.Affected(t.Context(), &i)))
					// What is usual for a picture is taken from fewer reports, which can move the end of a loss by one.
					if !maps.EqualFunc(got, want, func(a, b int64) bool { return max(a-b, b-a) <= report.DefaultDur }) {
						t.Errorf("the list of %q is %v, and by all their reports %v", i.Sentence, got, want)
					}
				}
			})
		}
	}
}

func lostByPerson(list *query.Affected) map[[2]string]int64 {
	lost := map[[2]string]int64{}
	for _, room := range list.Rooms {
		for _, p := range room.People {
			lost[[2]string{room.Room, p.Participant}] = p.LostMs
		}
	}
	return lost
}
