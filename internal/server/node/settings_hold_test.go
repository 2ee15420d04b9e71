package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/node"
)

func TestSettingsHoldOnceTheyAreAcknowledged(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	for size := 3; size < 13; size++ {
		room := simulate(uint64(size), 15, time.Minute, 0)
		check(t, c.nodes[0].Change(c.ctx, placement.Change{Action: placement.Configure, Settings: placement.Settings{LaneSize: size}}))
		inLane, fullest := map[[2]uint64]int{}, 0
		for _, address := range c.register(room) {
			lane := [2]uint64{uint64(address.Shard), address.Lane}
			inLane[lane]++
			fullest = max(fullest, inLane[lane])
		}
		if fullest != size {
			t.Fatalf("a new room has lanes of %d, want %d", fullest, size)
		}
	}
}
