package gateway

import (
	"testing"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/cpuspeed"
)

func TestASlowEdgeSendsMostNewClientsToQuickerOnes(t *testing.T) {
	for name, c := range map[string]struct {
		own    float64
		others []wayin.Other
		taken  int
	}{
		"it is well":              {0.95, []wayin.Other{{Speed: 1}}, 100},
		"it is slow":              {0.5, []wayin.Other{{Speed: 1}}, 25},
		"it is the only one":      {0.1, nil, 100},
		"all are slow":            {0.1, []wayin.Other{{Speed: 0.15}, {Speed: 0.2}}, 100},
		"the other runs 4.0.0":    {0.1, []wayin.Other{{}}, 100},
		"it has not measured yet": {0, []wayin.Other{{Speed: 1}}, 100},
	} {
		door, taken := slowDoor{slow: func() bool { return slowerThanOthers(cpuspeed.Speed{Best: c.own, Median: c.own}, c.others) }}, 0
		for range 100 {
			if !door.turnsAway() {
				taken++
			}
		}
		if taken != c.taken {
			t.Errorf("%s: it takes %d of 100, want %d", name, taken, c.taken)
		}
	}
}
