package gateway

import (
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/cpuspeed"
)

// A slow edge still takes one new client in takenOneIn, as some may have no way to any other.
const takenOneIn = 4

// slowDoor sends new clients elsewhere while an edge gets far less CPU than the other gateways.
type slowDoor struct {
	slow    func() bool
	arrived atomic.Uint64
}

func (d *slowDoor) turnsAway() bool { return d.slow() && d.arrived.Add(1)%takenOneIn != 0 }

// slowerThanOthers compares an edge with the gateways that the nodes have told it of. So the quickest is never slow. A node is told of none.
func slowerThanOthers(own cpuspeed.Speed, others []wayin.Other) bool {
	var medians []float64
	for _, other := range others {
		medians = append(medians, other.Speed)
	}
	return own.Slow(cpuspeed.Usual(medians))
}
