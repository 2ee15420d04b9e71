package membership

import (
	"math"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
)

func TestOnlyALoadThatLastsMovesALeadership(t *testing.T) {
	m := placement.Genesis([]placement.Node{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}, 3)
	// A rate fades by a factor of e in 15 s.
	fading := func(seconds float64) float64 { return math.Exp(-max(seconds, 0) / 15) }
	for _, c := range []struct {
		name  string
		rate  func(second float64) float64
		moves bool
	}{
		{"a steady load", func(float64) float64 { return 1 }, true},
		{"one that grows slowly", func(second float64) float64 { return 1 + second/100 }, true},
		{"one that has doubled", func(second float64) float64 { return 2 - fading(second) }, true},
		{"an outage", func(second float64) float64 { return fading(second - 15) }, false},
		{"the backlog after one", func(second float64) float64 { return 1 + 3*fading(second-15) }, false},
	} {
		s, moves := survey{at: time.Unix(1, 0)}, false
		for second := 0.0; second <= 60; second += surveyEvery.Seconds() {
			rate := 1e6 * c.rate(second)
			s.at = s.at.Add(surveyEvery)
			s.weigh(m, placement.Load{9 * rate, rate, rate}, false)
			moves = moves || s.uneven()
		}
		if moves != c.moves {
			t.Errorf("%s moves leaderships: %t", c.name, moves)
		}
	}
}
