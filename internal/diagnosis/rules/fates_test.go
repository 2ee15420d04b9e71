package rules

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/window"
)

func TestFatesFromTotalsEqualThoseOfAPassOverAllOutcomes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	relays, people := []string{"", "a", "b", "c", "d"}, []string{"", "other", "viewer"}
	for range 200 {
		var each []window.Outcome
		for _, relay := range relays {
			for _, person := range people {
				o := window.Outcome{Relay: relay, By: person, Starved: random.IntN(6)}
				for class := range o.Classes {
					o.Classes[class] = random.IntN(5)
				}
				if random.IntN(2) == 0 {
					each = append(each, o)
				}
			}
		}
		all := outcomes{bySender: map[string]*senderOutcomes{"host": {each: each, viewer: "viewer"}}}
		summed := slices.Concat(slices.Collect(all.bySender["host"].byRelay)...)
		for range 50 {
			relay := relays[random.IntN(len(relays))]
			among := [...]filter{anywhere, on(relay), beside(relay)}[random.IntN(3)]
			d := discount{viewer: "viewer", resumed: random.IntN(2) == 0, outage: random.IntN(2) == 0}
			if got, want := all.bySender["host"].fates(among, d), d.sum(summed, among); got != want {
				t.Fatalf("%+v under %+v: %v, want %v, of %v", among, d, got, want, each)
			}
		}
	}
}

func TestSparedGatherersCountInEveryFate(t *testing.T) {
	each := []window.Outcome{{Relay: "b", Classes: [window.Classes]int{window.Together: 2}}, {Relay: "c"}}
	heard := outcomes{bySender: map[string]*senderOutcomes{"host": {each: each}}}
	heard.bySender["host"].fates(anywhere, discount{})
	spared := outcomes{bySender: map[string]*senderOutcomes{"host": heard.bySender["host"].withSpared("host", map[string]int{"a": 3, "b": 4})}}
	for among, want := range map[filter]int{anywhere: 7, on("a"): 3, on("b"): 4, beside("b"): 3} {
		if got := spared.bySender["host"].fates(among, discount{})[window.Clean]; got != want {
			t.Errorf("%+v: %d are clean, want %d", among, got, want)
		}
	}
}
