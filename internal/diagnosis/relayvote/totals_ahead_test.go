package relayvote

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// In the first second the totals have the ticket's own room as it was, in the second they lack it, and in the third they lack another too.
func TestTotalsTakeInOneRoomThatIsAheadOfThem(t *testing.T) {
	seconds := Seconds{First: 100, Next: 103}
	fine, hit, lost := Counts{Fine: 2}, Counts{Hit: 2}, Counts{withWholeRoom: shareUnits}
	rooms := []Tally{{Room: IDOf("r", "own"), First: 100, Counts: []Counts{hit, hit, hit}}, {Room: IDOf("r", "other"), First: 100, Counts: []Counts{fine, fine, fine}}}
	behind := []Tally{{Room: TotalID("r"), First: 100, Counts: []Counts{{spared: 2 * shareUnits}, {spared: shareUnits}, {}}}}
	lost[spared] = shareUnits
	if got := WithOneRoomAhead("r", seconds, behind, rooms); len(got) != 1 || !slices.Equal(got[0].Counts, []Counts{lost, lost, {}}) {
		t.Errorf("got %v", got)
	}
}

// A recount takes votes back, so some of the counts wrap around.
func TestARoomAddedInTwoPartsHasTheShareOfTheirSum(t *testing.T) {
	rng, seconds := rand.New(rand.NewPCG(1, 1)), Seconds{First: 3, Next: 12}
	part := func() Tally {
		room := Tally{First: rng.Int64N(10), Counts: make([]Counts, rng.IntN(10))}
		for i := range room.Counts {
			room.Counts[i] = Counts{Fine: rng.Uint32N(4) - 1, Hit: rng.Uint32N(8) / 7, Dark: rng.Uint32N(8) / 7}
		}
		return room
	}
	for range 2000 {
		before, more := part(), part()
		got, want := Totals{Seconds: seconds}, Totals{Seconds: seconds}
		got.AddRoom(TotalID("r"), before)
		got.AddToRoom(TotalID("r"), before, more)
		for _, room := range Sum([]Tally{before, more}, seconds) {
			want.AddRoom(TotalID("r"), room)
		}
		if !reflect.DeepEqual(got.Tallies(), want.Tallies()) {
			t.Fatalf("%v and %v give %v, want %v", before, more, got.Tallies(), want.Tallies())
		}
	}
}
