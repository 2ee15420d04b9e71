package node_test

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
)

// An erasure fails because its process is cut off, and is repeated at another. The cut ends after the room's next meeting has begun.
func TestAnErasureThatFailedLeavesTheNextMeetingAlone(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	links := new(cutLinks)
	cutOff := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.configs[0].Secrets, Dial: links.dial}))
	defer cutOff.Close()
	c.eventually("the process trusts its clock", cutOff.ClockTrusted)
	first := call{id: "stand-up", relay: "fra-3", opened: time.Now().Add(-20 * time.Minute).UnixMilli(), people: 3}
	c.hold(first)
	must(cutOff.Router.Registrar.Register(c.ctx, first.id, first.sessions())) // so it has its connections
	time.Sleep(2 * time.Second)

	// The cut begins after the erasure has found the room's home, and before it has proposed anything.
	if err := links.cutDuring(c, 5*time.Second, func(ctx context.Context) error { return cutOff.Router.Erasures.EraseRoom(ctx, first.id) }); err == nil {
		t.Fatal("the erasure got through the cut")
	}
	check(t, c.nodes[0].Router.Erasures.EraseRoom(c.ctx, first.id))
	next := first
	next.opened += 10 * 60_000
	c.load(next.id, next.sessions()...)
	c.hold(next)
	before := must(c.export(next.id))

	links.cut.Unlock()
	time.Sleep(2 * time.Second)
	if after, err := c.export(next.id); len(after) != len(before) {
		t.Errorf("of the next meeting's %d acknowledged lines, %d are served: %v", len(before), len(after), err)
	}
	if _, err := c.nodes[0].Router.Registrar.Register(c.ctx, next.id, next.sessions()); err != nil {
		t.Errorf("registering: %v", err)
	}
}
