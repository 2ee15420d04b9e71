package relayvote

import (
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
