package node_test

import (
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func TestExpiredNamesLeaveTheLogWhileACopyIsAway(t *testing.T) {
	t.Parallel()
	const room, name = "weekly", "Wqzj Xkvp"
	c := start(t, 3, node.Config{Retention: 3 * time.Second, SealEvery: 200 * time.Millisecond, DeadAfter: 3 * time.Second})
	check(t, c.nodes[2].Close())
	c.nodes = c.nodes[:2]
	router, now := c.nodes[0].Router, time.Now().UnixMilli()
	must(router.Registrar.Register(c.ctx, room, []report.Session{{ID: "s", Participant: "u-1", Name: name, JoinedAt: now - 1000, LeftAt: now}}))
	if !c.onDisk(name) {
		t.Fatal("the search for the name on disk cannot find it")
	}
	gone := func() bool {
		must(router.Registrar.Register(c.ctx, room, []report.Session{{ID: "staying", Participant: "u-stays"}}))
		time.Sleep(200 * time.Millisecond)
		return !c.onDisk(name)
	}
	c.eventually("the name has left the disks", gone)
	c.nodes = append(c.nodes, must(node.Start(c.ctx, c.configs[2])))
	c.eventually("the node has caught up without it", func() bool { return c.nodes[2].Ready() == nil && gone() })
}
