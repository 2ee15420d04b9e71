package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func TestARoomIDInUseShedsItsOldSessionsAndLanes(t *testing.T) {
	t.Parallel()
	const room, name = "keynote", "Xjqz Vwkp"
	c := start(t, 3, node.Config{LaneSize: 4, Retention: 2 * time.Second, SealEvery: 200 * time.Millisecond})
	router, now := c.nodes[0].Router, time.Now().UnixMilli()
	var earlier []report.Session
	for i := range 40 {
		earlier = append(earlier, report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint("u-", i), Name: name, JoinedAt: now - 1000, LeftAt: now})
	}
	must(router.Registrar.Register(c.ctx, room, earlier))
	if !c.onDisk(name) {
		t.Fatal("the search for the name on disk cannot find it")
	}
	ask := func() *scan.Answer {
		must(router.Registrar.Register(c.ctx, room, []report.Session{{ID: "staying", Participant: "u-stays"}}))
		time.Sleep(200 * time.Millisecond)
		return must(must(router.Open(c.ctx, room)).Ask(c.ctx, &scan.Question{Everyone: true}))
	}
	if first := ask(); first.Lanes != 11 || len(first.People) != 41 {
		t.Fatalf("the room has %d lanes and %d sessions", first.Lanes, len(first.People))
	}
	c.eventually("the names are not served", func() bool {
		return !slices.ContainsFunc(ask().People, func(m scan.Member) bool { return m.Name != "" })
	})
	c.eventually("the room has shed them", func() bool { return ask().Lanes == 2 })
	if lines := must(c.export(room)); len(lines) != 1 || !strings.Contains(lines[0], "staying") {
		t.Errorf("the room has %q", lines)
	}
	c.eventually("the names have left the disks", func() bool { return ask().Lanes == 2 && !c.onDisk(name) })
}
