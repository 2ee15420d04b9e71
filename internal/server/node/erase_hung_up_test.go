package node_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// hungUp returns the context of a request that a paused process reads long after its caller has hung up.
// net/http would end it a moment later. This one never ends, so the request always wins that race.
func (c *cluster) hungUp() context.Context {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	check(c.t, must(net.Dial("tcp", port.Addr().String())).Close())
	conn := must(port.Accept())
	c.t.Cleanup(func() { _ = conn.Close() })
	must(io.ReadAll(conn))
	return caller.On(c.ctx, conn)
}

func TestAnErasureWhoseCallerHungUpTakesNothingThatCameLater(t *testing.T) {
	withEachKind(t, func(t *testing.T, r erasure.Request) {
		c := start(t, 1, node.Config{})
		abandoned := c.hungUp()
		c.send("weekly", annaIn("a"))
		c.staysOfAnna() // which waits for the index
		_, err := c.nodes[0].Eraser.Erase(abandoned, r)
		if text := c.text("weekly"); err == nil || !strings.Contains(text, "Kowalska") {
			t.Errorf("the erasure gives %v, and leaves %q", err, text)
		}
	})
}

// Some of the requests go alone, and some share a command.
func TestARegistrationWhoseCallerHungUpBringsNothingBack(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	c.send("weekly", annaIn("a"))
	check(t, c.eraseAsOperator("weekly", ""))
	abandoned := c.hungUp()
	var resumed sync.WaitGroup
	for _, room := range []string{"weekly", "weekly", "weekly", "weekly", "never", "never"} {
		resumed.Go(func() { _, _ = c.nodes[0].Router.Registrar.Register(abandoned, room, []report.Session{annaIn("a")}) })
	}
	resumed.Wait()
	c.expectWithout("weekly", "u-1")
	c.expectWithout("never", "u-1")
}
