package node_test

import (
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/server/node"
)

// Or else nobody who failed to connect would get a final verdict there.
func TestAnEdgeLearnsThatANewClusterLacksNoVotes(t *testing.T) {
	c := start(t, 3, node.Config{})
	edge := c.edge(nil)
	c.eventually("no votes are lacking", func() bool { return !edge.Router.LacksVotes(c.ctx, clock.Always) })
}
