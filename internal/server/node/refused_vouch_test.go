package node_test

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
)

// After a power cut, one node is empty and one stays away. The operator vouches for both that run, and is told to start the third.
func TestAPlainVouchThatIsRefusedForALossWithholdsNothing(t *testing.T) {
	t.Parallel()
	const emptied, absent, whole = 0, 1, 2
	c := startWithPipes(t)
	c.send("7731", annaIn("a"))
	check(t, c.nodes[absent].Close())
	check(t, c.nodes[emptied].Close())
	check(t, c.nodes[whole].Close())
	check(t, os.RemoveAll(c.configs[emptied].Dir))
	for _, i := range []int{whole, emptied} {
		c.nodes[i] = must(node.Start(c.ctx, c.configs[i]))
	}
	route := c.nodes[whole].Route
	c.eventually("the emptied node refuses", func() bool {
		_, err := route.Vouch(c.ctx, c.configs[emptied].Address)
		return apierr.Is(err, apierr.Conflict)
	})
	c.eventually("the other takes the vouch", func() bool {
		_, err := route.Vouch(c.ctx, c.configs[whole].Address, c.configs[absent].Address)
		return err == nil
	})
	c.nodes[absent] = must(node.Start(c.ctx, c.configs[absent]))
	c.eventually("the room is served", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		return c.nodes[whole].Router.Export(ctx, "7731", clock.Always, io.Discard) == nil
	})
}
