package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestAGridOfOneRelayIsThatPartOfTheWhole(t *testing.T) {
	found := 0
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 5))
		var lane testLane
		for _, e := range randomEntries(dice) {
			lane.add(t, dice.IntN(2), &e)
		}
		lane.sets[0] = sealed(t, lane.sets[0])
		for _, relay := range []string{"a", "b", "none"} {
			whole := randomQuery(dice).Grids[seed%2]
			part := whole
			part.Relay = relay
			a := Ask(&Query{Grids: []Grid{whole, part}}, &lane.roster, lane.sets)
			want := slices.DeleteFunc(a.Grids[0].Series(), func(s Series) bool { return s.Relay != relay })
			if diff := cmp.Diff(want, a.Grids[1].Series(), equalAnswers); diff != "" {
				t.Fatalf("seed %d, relay %s:\n%s", seed, relay, diff)
			}
			found += len(want)
		}
	}
	if found == 0 {
		t.Error("no relay had a series")
	}
}

func TestAMomentOfOneRelayListsThatPartOfTheWhole(t *testing.T) {
	found := 0
	for seed := range uint64(12) {
		dice := rand.New(rand.NewPCG(seed, 6))
		var lane testLane
		// Some rooms have many relays, and some more sessions than are looked up.
		for group := range 1 + seed%3*10 {
			for _, e := range randomEntries(dice) {
				if e.session = fmt.Sprint(e.session, "-", group); seed%2 == 0 && group%4 != 0 {
					e.report.Relay += fmt.Sprint(group)
				}
				lane.add(t, dice.IntN(2), &e)
			}
		}
		lane.sets[0] = sealed(t, lane.sets[0])
		for range 20 {
			whole := randomQuery(dice).Moments[0]
			part := whole
			whole.Limit, part.Relay, part.Limit = 1000, "a", []int{0, 3, 1000}[dice.IntN(3)]
			a := Ask(&Query{Moments: []Moment{whole, part}}, &lane.roster, lane.sets)
			want := slices.DeleteFunc(a.Moments[0].Sufferers, func(s Sufferer) bool { return s.Relay != part.Relay })
			if diff := cmp.Diff(want[:min(len(want), part.Limit)], a.Moments[1].Sufferers, equalAnswers); diff != "" {
				t.Fatalf("seed %d:\n%s", seed, diff)
			}
			found += len(want)
		}
	}
	if found == 0 {
		t.Error("nobody was hit")
	}
}
