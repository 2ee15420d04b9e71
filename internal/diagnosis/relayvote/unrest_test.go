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
		"as many fail then as at other times":               {inTurns(4, 2, 5, 4, 3, 4, 5, 5), true},
		"rooms fail in clumps, and the last is the largest": {append(inTurns(1, 5, 0, 1, 5, 0, 1, 9), fleet{relays: 20, rooms: 1}), true},
		"a provider nearly triples the most of them":        {inTurns(4, 2, 5, 4, 3, 4, 5, 13), false},
		"a provider doubles them among ten times as many":   {inTurns(40, 20, 50, 40, 30, 40, 50, 90), false},
		"a provider comes after another fault":              {inTurns(1, 0, 20, 1, 1, 0, 1, 5), false},
		"a provider adds to trouble that stands":            {[]fleet{{10, 1, 1, 10, 0, 60}, {4, 1, 1, 10, 30, 34}}, false},
		"a provider reaches the others sooner":              {[]fleet{{10, 1, 1, 10, 25, 34}, {relays: 10, rooms: 1}}, false},
		"there are too few relays to show what swings":      {inTurns(1, 0, 1, 1, 0, 1, 1, 1), false},
	} {
		reads, episode := Seconds{Next: 40}, SecondsOver(clock.Span{From: 30_000, To: 34_000})
		totals := AddUp(piecesOf(append([]fleet{{1, 10, 10, 10, 30, 34}}, c.others...)), reads)
		if u := surveyOf("r0", totals, reads, episode).unrest; u.wasAsUsual() != c.want {
			t.Errorf("%s: %+v is as usual: %t", name, u, !c.want)
		}
	}
}

// Each relay has twelve rooms of ten. In some on the first, six people are hit from second 30 to second 34.
func TestBoutsThatMeetByChanceConvictNoRelay(t *testing.T) {
	for name, c := range map[string]struct {
		// here and elsewhere are the rooms of a relay in which as many have a bout at any earlier time. Every other four seconds, twice as many rooms do.
		here, elsewhere, roomsHit int
		// lost is how many more rooms on the accused relay were lost as a whole all that time.
		lost int
		want Control
	}{
		"bad lines are on every relay":            {2, 2, 6, 0, Echoed},
		"and twice as common on the accused one":  {2, 1, 6, 0, Echoed},
		"the relay fails its people in bouts":     {2, 0, 6, 0, Confined},
		"it keeps losing senders among bad lines": {2, 2, 6, 2, Confined},
		"it fails some among calm lines":          {0, 0, 6, 0, Confined},
		"it fails far more than bad lines do":     {1, 1, 12, 0, Confined},
	} {
		pieces := piecesOf([]fleet{{1, 12, c.roomsHit, 6, 30, 34}, {relays: 3, rooms: 12}})
		for i, room := range pieces {
			accused, rooms := i < 12, c.elsewhere
			if accused {
				rooms = c.here
			}
			for second := range 28 {
				if i%12 < rooms*(1+second/4%2) {
					room.Counts[second] = Counts{Fine: 4, Hit: 6}
				} else if accused && i >= 12-c.lost {
					room.Counts[second] = Counts{Hit: 10}
				}
			}
		}
		if got := Compare(Question{Relay: "r0", Episode: clock.Span{From: 30_000, To: 34_000}}, Seconds{Next: 39}, pieces); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
