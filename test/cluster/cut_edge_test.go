package cluster_test

import (
	"bytes"
	"fmt"
	"net/url"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/tools/launch"
)

// The edges of failGateways.
const hungEdge, healthyEdge, stoppedEdge, restartedEdge, idleEdge = 0, 1, 2, 3, 4

var fiveEdges = launch.Config{Nodes: 1, Edges: 5, NodeFlags: []string{"--shards=1", "--lateness=1h"}}

// marginForOneHung, in ms, is what Anna gets beyond her allowance, as she could be waiting at the edge that hangs.
const shortAllowance, marginForOneHung = 3000, 12_000

type failedGateways struct {
	*cluster
	rooms map[int]*room
	over  *room
	cut   int64
}

// To the nodes, an edge that hangs is one that is cut off. Anna has a session in each room, and has fallen silent in all.
// The allowance starts long and is cut once the faults are in place, so that the test races with nothing.
func failGateways(c *cluster) *failedGateways {
	t, f := c.t, &failedGateways{cluster: c, rooms: map[int]*room{}}
	for _, edge := range []int{hungEdge, healthyEdge, stoppedEdge, restartedEdge} {
		c.Client = c.at(c.Edges[edge].URL)
		f.rooms[edge] = c.openRoom(fmt.Sprint("on-", edge), 3)
		f.rooms[edge].sendAll(freezeAt - 10)
	}
	c.Client = c.at(c.Nodes[0].URL)
	// Nobody owes this room anything, so its watermark is what the clock allows.
	f.over = c.openRoom("over", 3)
	f.over.sendAll(roomSeconds)

	check(t, c.Signal(1+hungEdge, syscall.SIGSTOP))
	const ticksToBeSure = 16 // four seconds, so that another edge's hiccup cannot pass for it
	before := c.pauses("gateway_missing")
	eventually(t, "the shard to miss the edge", func() error {
		if ticks := c.pauses("gateway_missing") - before; ticks < ticksToBeSure {
			return fmt.Errorf("it has for %d ticks", ticks)
		}
		return nil
	})
	c.Kill(1 + idleEdge)
	c.Terminate(1 + stoppedEdge)
	c.Kill(1 + restartedEdge)
	check(t, c.Restart(1+restartedEdge))
	f.cut = time.Now().UnixMilli()
	check(t, c.Change(t.Context(), "/v1/settings", url.Values{"lateness_ms": {fmt.Sprint(shortAllowance)}}))
	return f
}

// othersLag fails unless the rooms of the other edges are final, have passed a time, and are within some ms of the clock's watermark.
func (f *failedGateways) othersLag(passed, within int64) error {
	for _, edge := range []int{healthyEdge, restartedEdge} {
		clocks := max(f.over.verdictAt(f.Client).Watermark-within, passed)
		if v := f.rooms[edge].verdictAt(f.Client); v.Watermark < clocks || v.Status != verdict.Final {
			return fmt.Errorf("%s is %d ms behind the clock's watermark, and its verdict is %s", f.rooms[edge].id, clocks-v.Watermark, v.Status)
		}
	}
	return nil
}

func TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions(t *testing.T) {
	f := failGateways(start(t, fiveEdges))
	eventually(t, "the other rooms", func() error { return f.othersLag(0, shortAllowance+marginForOneHung-watermark.Lag) })
	eventually(t, "the other rooms, while the edge hangs", func() error { return f.othersLag(f.cut, marginForOneHung) })
	f.Kill(1 + hungEdge)
	eventually(t, "the other rooms", func() error { return f.othersLag(f.cut, 0) })
	// That took over four allowances.
	heldRooms := []*room{f.rooms[hungEdge], f.rooms[stoppedEdge]}
	for _, held := range heldRooms {
		if v := held.verdictAt(f.Client); v.Status != verdict.Provisional {
			t.Errorf("while its edge is out of reach, the verdict on %s is %s: %s", held.id, v.Status, v.Sentence)
		}
	}
	// They share a relay, so each verdict waits for both.
	for _, held := range heldRooms {
		held.send(anna, freezeAt-10, roomSeconds)
	}
	for _, held := range heldRooms {
		held.final()
	}
}

// pauses returns the first node's count of the ticks at which the allowance stood for a reason.
func (c *cluster) pauses(reason string) (ticks int) {
	metrics, err := c.Metrics(c.t.Context(), c.Nodes[0].URL)
	check(c.t, err)
	_, rest, _ := bytes.Cut(metrics, []byte(`freezeframe_allowance_pauses_total{reason="`+reason+`"}`))
	_, _ = fmt.Sscan(string(rest), &ticks) // there is no line until the first
	return ticks
}
