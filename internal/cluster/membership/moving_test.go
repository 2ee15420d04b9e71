package membership_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
)

// No move can be planned, as the one node that could take the copy is down.
func TestStatusSaysMovingFromWhenANodeIsToBeEmptied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 2, nil)
	holders := c.status().Shards[0].Replicas
	for _, n := range c.nodes {
		if n.name != holders[0] && n.name != holders[1] && n.name != holders[2] {
			c.kill(n)
		}
	}
	c.change(placement.Change{Action: placement.Drain, Addr: holders[0]})
	if status := c.status(); !status.Shards[0].Moving {
		t.Errorf("the status has %+v", status.Shards)
	}
}
