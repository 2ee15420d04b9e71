package timeline

import (
	"fmt"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/window"
)

// hourOf is an hour of one track on many relays, on the first of which all viewers are hit in the given steps.
func hourOf(t *testing.T, relays int, hit func(step int64) bool) *Crowd {
	t.Helper()
	grid, err := NewGrid(clock.Span{To: 3600 * second}, 5*second)
	if err != nil {
		t.Fatal(err)
	}
	var series []window.Series
	for relay := range relays {
		s := window.Series{Relay: fmt.Sprint(relay)}
		for step := range int64(grid.Steps()) {
			cell := window.Cell{Step: step, WatchedMs: 100 * grid.Step, HitMs: 2 * grid.Step}
			if relay == 0 && hit(step) {
				cell.HitMs = cell.WatchedMs
			}
			s.Cells = append(s.Cells, cell)
		}
		series = append(series, s)
	}
	return NewCrowd(grid, &window.Grid{Span: grid.Span}, series)
}

func TestStretchesSkipBackgroundTroubleAndJoinNeighbours(t *testing.T) {
	crowd := hourOf(t, 100, func(step int64) bool { return step == 0 || step == 100 || step == 104 })
	got, want := crowd.Stretches(nil, nil), []clock.Span{{From: 0, To: 10_000}, {From: 495_000, To: 530_000}}
	if !slices.Equal(got, want) || !crowd.Affords(got) {
		t.Errorf("got %v, afforded: %v; want %v", got, crowd.Affords(got), want)
	}
}

func TestAnHourIsSearchedOnlyIfItsRoomIsSmallAndItsTroubleRare(t *testing.T) {
	for _, c := range []struct {
		relays       int
		everySeconds int64
		want         bool
	}{{24, 150, true}, {100, 150, false}, {24, 75, false}} {
		crowd := hourOf(t, c.relays, func(step int64) bool { return 5*step%c.everySeconds == 0 })
		if got := crowd.Stretches(nil, nil); crowd.Affords(got) != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestEndlessTroubleIsSearchedPieceByPiece(t *testing.T) {
	next := int64(0)
	for _, s := range hourOf(t, 1, func(int64) bool { return true }).Stretches(nil, nil) {
		if s.From != next || s.Empty() || s.Length() > longestStretch {
			t.Fatalf("the stretch after %d is %v", next, s)
		}
		next = s.To
	}
	if next != 3600*second {
		t.Errorf("the stretches end at %d", next)
	}
}
