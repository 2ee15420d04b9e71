package query_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/tools/sim/scenario"
)

var (
	overlapKinds = flag.String("overlap-kinds", "relay-and-uplink", "the kinds with two faults at once that are played in a large room")
	overlapSeed  = flag.Uint64("overlap-seed", 3, "the first seed of those")
	overlapSeeds = flag.Uint64("overlap-seeds", 1, "how many seeds of each")
)

// The room is too large for a headcount, and for its jury to hear more than a few.
func TestWhereFaultsOverlapALargeRoomsListAndFilesHaveWhatAnybodyIsTold(t *testing.T) {
	t.Parallel()
	for _, kind := range orPanic(scenario.Select(strings.Split(*overlapKinds, ",")...)) {
		for seed := *overlapSeed; seed < *overlapSeed+*overlapSeeds; seed++ {
			t.Run(fmt.Sprint(kind.Name, "-", seed), func(t *testing.T) {
				t.Parallel()
				checkLargeRoom(t, kind.Build(seed, scenario.Options{Size: 1100}))
			})
		}
	}
}

// A sender's uplink fails as their relay's fault ends. Those on that relay are told of both, also one whose own downlink is bad throughout.
func TestALargeRoomsFileFollowsAVerdictThatDiffersFromItsNeighbours(t *testing.T) {
	t.Parallel()
	checkLargeRoom(t, orPanic(scenario.Select("relay-and-uplink"))[0].Build(10, scenario.Options{Size: 1100}))
}

func TestALossThatTwoFaultsReachGoesWhereMostNeighboursTicketsPutIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		situation, kind string
		seed            uint64
	}{
		{"one juror's own fault misleads their ticket", "two-relays", 14100006},
		{"the relay's first juror tells nothing of one sender", "relay-and-uplink", 14100002},
	} {
		t.Run(c.situation, func(t *testing.T) {
			t.Parallel()
			checkLargeRoom(t, orPanic(scenario.Select(c.kind))[0].Build(c.seed, scenario.Options{Size: 1100}))
		})
	}
}

func checkLargeRoom(t *testing.T, sc *scenario.Scenario) {
	const oneIn = 11
	c := roomCheck{pages: pagesOf(t, sc), id: sc.Room.ID, span: during(sc.Open.From, sc.Open.To), verdicts: map[string]*verdict.Verdict{}}
	for i, p := range sc.People {
		if c.everybody = append(c.everybody, p.Participant); i%oneIn == 0 {
			c.verdicts[p.Participant] = c.ask(p.Participant, c.span, "")
		}
	}
	c.checkShared("the list", orPanic(c.Episodes(t.Context(), c.id, c.span)).Episodes, 1)
	lists := map[string]*query.Affected{}
	for _, i := range c.incidents {
		lists[i.ID] = orPanic(c.Affected(t.Context(), &i))
	}
	c.checkFiles(lists)
}
