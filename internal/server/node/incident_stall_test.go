package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/server/node"
)

// The look-up is shared between tickets, and so has a deadline of its own.
func TestALookUpOfIncidentsOutlastsAStallWhileItsTicketHasTime(t *testing.T) {
	t.Parallel()
	const stall = 1300 * time.Millisecond
	c := start(t, 1, node.Config{})
	var links cutLinks
	edge := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.edgeSecrets(), Dial: links.dial}))
	defer edge.Close()
	// A loaded machine can make one stall too long, but a look-up that gives up after a second outlasts none.
	c.eventually("a look-up outlasts a stall", func() bool {
		unasked := incident.Subject{Relay: time.Now().String()}
		links.cut.Lock()
		time.AfterFunc(stall, links.cut.Unlock)
		_, err := edge.Router.IncidentsAt(c.ctx, unasked, clock.Span{})
		return err == nil
	})
}
