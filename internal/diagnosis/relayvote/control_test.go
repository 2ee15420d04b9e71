package relayvote

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

// fleet is so many relays with the same number of rooms of ten people. In the first few rooms of each, some people are hit for a time.
type fleet struct {
	relays, rooms    int
	roomsHit, people int
	from, to         int
}

func piecesOf(fleets []fleet) (pieces []Tally) {
	relay := 0
	for _, f := range fleets {
		for range f.relays {
			name := fmt.Sprint("r", relay)
			relay++
			for room := range f.rooms {
				t := Tally{Room: PieceID(name, IDOf(name, fmt.Sprint(room))), Counts: slices.Repeat([]Counts{{Fine: 10}}, 60)}
				for second := f.from; second < f.to && room < f.roomsHit; second++ {
					t.Counts[second] = Counts{Fine: uint32(10 - f.people), Hit: uint32(f.people)}
				}
				pieces = append(pieces, t)
			}
		}
	}
	return pieces
}

// The question is about the first relay, from second 30 to second 40.
func TestControls(t *testing.T) {
	some, well := fleet{1, 12, 12, 4, 30, 40}, fleet{relays: 2, rooms: 12}
	for name, c := range map[string]struct {
		fleets []fleet
		want   Control
	}{
		"a relay fails some of its people":                                   {[]fleet{some, well}, Confined},
		"and its senders' viewers elsewhere lose them":                       {[]fleet{some, {2, 12, 2, 10, 30, 40}}, Confined},
		"a provider fails some people on every relay":                        {[]fleet{some, {2, 12, 12, 3, 30, 40}}, Widespread},
		"a provider serves four relays of three hundred":                     {[]fleet{some, {3, 12, 12, 3, 30, 40}, {relays: 296, rooms: 12}}, Widespread},
		"a provider has most of one relay":                                   {[]fleet{{1, 12, 12, 8, 30, 40}, {2, 12, 12, 2, 30, 40}}, Widespread},
		"and singles out as many on the others together":                     {[]fleet{{1, 12, 12, 8, 30, 40}, {3, 12, 12, 3, 30, 40}}, Widespread},
		"and a person or two in a small fleet":                               {[]fleet{{1, 6, 6, 7, 30, 40}, {1, 4, 1, 3, 30, 40}, {relays: 1, rooms: 4}}, Echoed},
		"and one person in five rooms":                                       {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 5, 1, 1, 30, 40}}, Echoed},
		"a relay fails most people beside five calm rooms":                   {[]fleet{{1, 12, 12, 8, 30, 40}, {relays: 1, rooms: 5}}, Confined},
		"or just over half, in rooms too large to lose whole":                {[]fleet{{1, 12, 12, 6, 30, 40}, {relays: 1, rooms: 7}}, Confined},
		"a provider has a sender in each room, and a few of eight elsewhere": {[]fleet{{1, 12, 12, 10, 30, 40}, {1, 2, 2, 10, 30, 40}, {1, 6, 3, 2, 30, 40}}, Engulfed},
		"a relay fails most people beside only three":                        {[]fleet{{1, 12, 12, 8, 30, 40}, {relays: 1, rooms: 3}}, Uncontrolled},
		"a few are hit in a fleet too small to compare":                      {[]fleet{{1, 6, 6, 2, 30, 40}, {relays: 2, rooms: 5}}, Uncontrolled},
		"and in one that is just large enough":                               {[]fleet{{1, 6, 6, 2, 30, 40}, {relays: 2, rooms: 9}}, Confined},
		"two hosts elsewhere lose their uplinks as a relay fails":            {[]fleet{{1, 10, 10, 10, 30, 40}, {4, 1, 1, 10, 30, 39}, {relays: 2, rooms: 1}}, Confined},
		"a relay spares a third, beside many that have few rooms":            {[]fleet{{1, 50, 50, 7, 30, 40}, {relays: 14, rooms: 2}}, Uncontrolled},
		"and beside many that have enough":                                   {[]fleet{{1, 50, 50, 7, 30, 40}, {relays: 14, rooms: 12}}, Confined},
		"one relay of three hundred fails some":                              {[]fleet{some, {relays: 299, rooms: 12}}, Confined},
		"two relays begin to fail some together, and end apart":              {[]fleet{some, {1, 12, 12, 4, 30, 50}, well}, Confined},
		"a provider's fault is older than all that is read":                  {[]fleet{{3, 12, 12, 4, 0, 60}}, Widespread},
		"each of many rooms has a relay to itself":                           {[]fleet{some, {20, 1, 1, 4, 30, 40}}, Widespread},
		"two relays fail some together":                                      {[]fleet{some, some, well}, Echoed},
		"two relays fail some, one after the other":                          {[]fleet{some, {1, 12, 12, 4, 22, 40}, well}, Confined},
		"two relays fail outright together":                                  {[]fleet{{2, 12, 12, 10, 30, 40}, well}, Confined},
		"a relay fails outright during a provider's fault":                   {[]fleet{{1, 12, 12, 10, 30, 40}, {2, 12, 12, 2, 30, 40}}, Confined},
		"a provider takes most hosts, and so whole rooms":                    {[]fleet{{1, 12, 12, 10, 30, 40}, {3, 12, 9, 10, 30, 40}}, Engulfed},
		"a relay fails outright, and so do some rooms elsewhere":             {[]fleet{{1, 12, 12, 10, 30, 40}, {3, 12, 5, 10, 30, 40}}, Confined},
		"and most rooms elsewhere, but for longer":                           {[]fleet{{1, 12, 12, 10, 30, 40}, {3, 12, 9, 10, 30, 50}}, Confined},
		"a relay fails outright well into a provider's fault":                {[]fleet{{1, 12, 12, 10, 30, 40}, {2, 12, 12, 4, 20, 50}}, Confined},
		"ten relays of three hundred lose their site":                        {[]fleet{{10, 12, 12, 10, 30, 40}, {40, 12, 1, 10, 30, 40}, {relays: 250, rooms: 12}}, Confined},
		"a provider ends 3 s sooner on the only other relay":                 {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 12, 8, 2, 30, 37}}, Echoed},
		"or 8 s later":               {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 12, 8, 2, 30, 48}}, Echoed},
		"or begins 3 s sooner there": {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 12, 8, 2, 27, 40}}, Echoed},
		"it ends 3 s sooner on one relay, and misses another":          {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 12, 8, 2, 30, 37}, well}, Echoed},
		"it begins 3 s later on one, and misses another":               {[]fleet{some, {1, 12, 12, 4, 33, 40}, well}, Echoed},
		"it takes whole rooms on one, and begins later on two":         {[]fleet{{1, 12, 11, 9, 30, 40}, {2, 12, 12, 3, 33, 40}}, Echoed},
		"the only two relays fail some, one after the other":           {[]fleet{some, {1, 12, 12, 4, 20, 40}}, Echoed},
		"two relays fail most together, and spill over":                {[]fleet{{1, 12, 12, 8, 30, 40}, {1, 12, 12, 6, 30, 40}, {1, 12, 4, 10, 30, 40}}, Echoed},
		"a relay fails some in the middle of a provider's fault":       {[]fleet{some, {2, 12, 12, 2, 20, 60}}, Confined},
		"a relay fails outright as lone rooms have own faults":         {[]fleet{{1, 10, 10, 10, 30, 40}, {6, 1, 1, 10, 30, 40}, {7, 1, 1, 10, 27, 37}, {7, 1, 1, 10, 33, 43}, {9, 1, 1, 10, 2, 12}, {9, 1, 1, 10, 14, 24}, {relays: 17, rooms: 1}}, Confined},
		"as many lone rooms fail seconds apart, and none had before":   {[]fleet{{1, 10, 10, 10, 30, 40}, {6, 1, 1, 10, 30, 40}, {7, 1, 1, 10, 27, 37}, {7, 1, 1, 10, 33, 43}, {relays: 35, rooms: 1}}, Engulfed},
		"a provider takes some lone rooms, and people in the others":   {[]fleet{{1, 10, 10, 10, 30, 40}, {11, 1, 1, 10, 30, 40}, {20, 1, 1, 2, 30, 40}, {relays: 24, rooms: 1}}, Engulfed},
		"a site has a third of the lone rooms":                         {[]fleet{{1, 10, 10, 10, 30, 40}, {18, 1, 1, 10, 30, 40}, {relays: 37, rooms: 1}}, Confined},
		"three relays fail outright, seconds apart":                    {[]fleet{{1, 10, 10, 10, 30, 40}, {1, 10, 10, 10, 27, 37}, {1, 9, 9, 10, 33, 43}, {3, 1, 1, 8, 28, 42}, {4, 1, 1, 10, 30, 40}, {relays: 24, rooms: 1}}, Confined},
		"a provider takes the hosts of most lone rooms, seconds apart": {[]fleet{{1, 10, 10, 10, 30, 40}, {4, 1, 1, 10, 30, 40}, {9, 1, 1, 10, 27, 42}, {9, 1, 1, 10, 28, 43}, {relays: 12, rooms: 1}}, Engulfed},
		"there is no other relay":                                      {[]fleet{some}, Sole},
	} {
		question, reads := Question{Relay: "r0", Episode: clock.Span{From: 30_000, To: 40_000}}, Seconds{Next: 45}
		pieces := piecesOf(c.fleets)
		if got, summed := Compare(question, reads, pieces), Compare(question, reads, AddUp(pieces, reads)); got != c.want || summed != c.want {
			t.Errorf("%s: got %d from the rooms and %d from their totals, want %d", name, got, summed, c.want)
		}
	}
}

// A provider that has five hosts of twelve also has a like share of the people in the other rooms.
func TestAProviderThatTakesWholeRoomsShowsInTheOthers(t *testing.T) {
	pieces := piecesOf([]fleet{{1, 12, 12, 10, 30, 40}, {3, 12, 5, 10, 30, 40}})
	for _, room := range pieces {
		for second := 30; second < 40 && room.Counts[second][Hit] == 0; second++ {
			room.Counts[second] = Counts{Fine: 8, Hit: 2}
		}
	}
	if got := Compare(Question{Relay: "r0", Episode: clock.Span{From: 30_000, To: 40_000}}, Seconds{Next: 45}, pieces); got != Engulfed {
		t.Errorf("got %d, want %d", got, Engulfed)
	}
}

func TestAnEchoAcquitsNoRelayWhileReportsMayBeGathered(t *testing.T) {
	pieces := piecesOf([]fleet{{1, 12, 12, 8, 30, 40}, {3, 12, 12, 3, 30, 40}})
	episode := clock.Span{From: 30_000, To: 33_000}
	if got := Compare(Question{Relay: "r0", Episode: episode, Gathering: episode}, Seconds{Next: 33}, pieces); got != Echoed {
		t.Errorf("got %d, want %d", got, Echoed)
	}
}

// Clients choose what the totals hold, and an episode may lie at either end of what is read.
func TestAnyTotalsGiveAChance(t *testing.T) {
	rng, reads := rand.New(rand.NewPCG(1, 1)), Seconds{Next: 20}
	for range 2000 {
		var totals []Tally
		for relay := range 1 + rng.IntN(4) {
			total, most := Tally{Room: TotalID(fmt.Sprint("r", relay)), Counts: make([]Counts, reads.Len())}, uint32(1)<<rng.IntN(20)
			for second := range total.Counts {
				for sign := range NoSign {
					total.Counts[second][sign] = rng.Uint32N(2) * rng.Uint32N(most+1)
				}
			}
			totals = append(totals, total)
		}
		first := rng.Int64N(reads.Next)
		episode := Seconds{First: first, Next: first + 1 + rng.Int64N(reads.Next-first)}
		if s := surveyOf("r0", totals, reads, episode); s != nil {
			if chance := trialOf(s).chanceOfProvider(anyFleet); math.IsNaN(chance) || chance < 0 || chance > 1 {
				t.Fatalf("the chance is %v in the seconds %v of %v", chance, episode, totals)
			}
		}
	}
}

func TestRelaysThatShowTheSameWeighAsEachByItself(t *testing.T) {
	reads, episode := Seconds{Next: 50}, Seconds{First: 30, Next: 42}
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		relays := 1 + rng.IntN(200)
		s := surveyOf("r0", AddUp(ordinaryFleet(rng, relays, 2*relays, reads, episode), reads), reads, episode)
		together, apart := trialOf(s), trialOf(s)
		apart.witnesses = nil
		for _, w := range together.witnesses {
			alike := w.alike
			w.alike = 1
			apart.witnesses = append(apart.witnesses, slices.Repeat([]witness{w}, alike)...)
		}
		got, want := together.chanceOfProvider(anyFleet), apart.chanceOfProvider(anyFleet)
		if len(apart.witnesses) != len(s.others) || !(math.Abs(got-want) <= 1e-9*want) {
			t.Errorf("seed %d: %d relays give %v, and %d witnesses %v", seed, len(s.others), got, len(apart.witnesses), want)
		}
	}
}
