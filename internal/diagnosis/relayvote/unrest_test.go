package relayvote

import (
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

// The first relay fails all its rooms from second 30 to second 34. Each of the others has one room.
func TestOnlyTroubleThatSwingsAnywayIsTakenForUnrest(t *testing.T) {
	// In turns of four seconds, so many more rooms fail.
	inTurns := func(rooms ...int) (fleets []fleet) {
		for turn, n := range rooms {
			fleets = append(fleets, fleet{n, 1, 1, 10, 2 + 4*turn, 6 + 4*turn})
		}
		return fleets
	}
	for name, c := range map[string]struct {
		others []fleet
		want   bool
	}{
		"as many fail then as at other times":          {inTurns(4, 2, 5, 4, 3, 4, 5, 5), true},
		"a provider doubles them":                      {inTurns(4, 2, 5, 4, 3, 4, 5, 9), false},
		"a provider comes after another fault":         {inTurns(1, 0, 20, 1, 1, 0, 1, 5), false},
		"a provider adds to trouble that stands":       {[]fleet{{10, 1, 1, 10, 0, 60}, {4, 1, 1, 10, 30, 34}}, false},
		"a provider reaches the others sooner":         {[]fleet{{10, 1, 1, 10, 25, 34}, {relays: 10, rooms: 1}}, false},
		"there are too few relays to show what swings": {inTurns(1, 0, 1, 1, 0, 1, 1, 1), false},
	} {
		reads, episode := Seconds{Next: 40}, SecondsOver(clock.Span{From: 30_000, To: 34_000})
		totals := AddUp(piecesOf(append([]fleet{{1, 10, 10, 10, 30, 34}}, c.others...)), reads)
		if u := surveyOf("r0", totals, reads, episode).unrest; u.wasAsUsual() != c.want {
			t.Errorf("%s: %+v is as usual: %t", name, u, !c.want)
		}
	}
}
