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

// To the nodes, an edge that hangs is one that is cut off. Anna has a session in each room, and has fallen silent in all.
// The allowance starts long and is cut once the faults are in place, so that the test races with nothing.
func TestAGatewaysFailureDelaysOnlyTheRoomsOfItsSessions(t *testing.T) {
	const hung, healthy, stopped, restarted, idle = 0, 1, 2, 3, 4
	c := start(t, launch.Config{Nodes: 1, Edges: 5, NodeFlags: []string{"--shards=1", "--lateness=1h"}})
	rooms := map[int]*room{}
	for _, edge := range []int{hung, healthy, stopped, restarted} {
		c.Client = c.at(c.Edges[edge].URL)
		rooms[edge] = c.openRoom(fmt.Sprint("on-", edge), 3)
		rooms[edge].sendAll(freezeAt - 10)
	}
	c.Client = c.at(c.Nodes[0].URL)
	// Nobody owes this room anything, so its watermark is what the clock allows.
	over := c.openRoom("over", 3)
	over.sendAll(roomSeconds)

	check(t, c.Signal(1+hung, syscall.SIGSTOP))
	const ticksToBeSure = 16 // four seconds, so that another edge's hiccup cannot pass for it
	before := c.pauses("gateway_missing")
	eventually(t, "the shard to miss the edge", func() error {
		if ticks := c.pauses("gateway_missing") - before; ticks < ticksToBeSure {
			return fmt.Errorf("it has for %d ticks", ticks)
		}
		return nil
	})
	c.Kill(1 + idle)
	c.Terminate(1 + stopped)
	c.Kill(1 + restarted)
	check(t, c.Restart(1+restarted))
	cut := time.Now().UnixMilli()
	check(t, c.Change(t.Context(), "/v1/settings", url.Values{"lateness_ms": {"3000"}}))

	othersCatchUp := func(to, within int64) {
		for _, edge := range []int{healthy, stopped, restarted} {
			eventually(t, "the watermark of "+rooms[edge].id, func() error {
				clocks := max(over.verdictAt(c.Client).Watermark-within, to)
				if v := rooms[edge].verdictAt(c.Client); v.Watermark < clocks || v.Status != verdict.Final {
					return fmt.Errorf("it is %d ms behind the clock's, and the verdict is %s", clocks-v.Watermark, v.Status)
				}
				return nil
			})
		}
	}
	// Anna could be waiting at the edge that hangs, so she gets 12 s beyond her allowance. Once it refuses, she cannot.
	const marginForOneHung = 12_000
	othersCatchUp(0, 3000+marginForOneHung-watermark.Lag)
	c.Kill(1 + hung)
	othersCatchUp(cut, 0)
	// That took over four allowances.
	held := rooms[hung]
	if v := held.verdictAt(c.Client); v.Status != verdict.Provisional {
		t.Errorf("while its edge is out of reach, the verdict is %s: %s", v.Status, v.Sentence)
	}
	held.send(anna, freezeAt-10, roomSeconds)
	held.final()
}

// pauses returns the first node's count of the ticks at which the allowance stood for a reason.
func (c *cluster) pauses(reason string) (ticks int) {
	metrics, err := c.Metrics(c.t.Context(), c.Nodes[0].URL)
	check(c.t, err)
	_, rest, _ := bytes.Cut(metrics, []byte(`freezeframe_allowance_pauses_total{reason="`+reason+`"}`))
	_, _ = fmt.Sscan(string(rest), &ticks) // there is no line until the first
	return ticks
}
