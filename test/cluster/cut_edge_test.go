package cluster_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/tools/launch"
)

var pausedTicks = regexp.MustCompile(`(?m)^freezeframe_allowance_pauses_total\S* (\d+)$`)

// pauseFor waits until the only node's shards have had that much more time in ticks that paused the allowance. No watermark shows it, as all stand still.
func (c *cluster) pauseFor(d time.Duration) {
	c.t.Helper()
	const tick = 250 * time.Millisecond
	var status dispatch.Status
	check(c.t, json.Unmarshal(insist(c.t, func(ctx context.Context) ([]byte, error) { return c.Operate(ctx, http.MethodGet, "/v1/status", nil) }), &status))
	paused := func() (all time.Duration) {
		text := insist(c.t, func(ctx context.Context) ([]byte, error) { return c.Metrics(ctx, c.Nodes[0].URL) })
		for _, series := range pausedTicks.FindAllSubmatch(text, -1) {
			ticks, err := strconv.Atoi(string(series[1]))
			check(c.t, err)
			all += time.Duration(ticks) * tick / time.Duration(len(status.Shards))
		}
		return all
	}
	until := paused() + d
	eventually(c.t, "the shards' time to pass", func() error {
		if left := until - paused(); left > 0 {
			return fmt.Errorf("it has %v to go", left)
		}
		return nil
	})
}

// To the nodes, an edge that is stopped is one that is cut off. Anna's reports wait there for many allowances.
func TestReportsThatWaitAtOneOfTwoEdgesAreNotLate(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, Edges: 2, NodeFlags: []string{"--lateness=3s"}})
	eventually(t, "the node to know both edges", func() error {
		if text, _ := os.ReadFile(filepath.Join(c.Nodes[0].Dir, "edges")); !strings.HasSuffix(string(text), " 2\n") {
			return fmt.Errorf("it has %q", text)
		}
		return nil
	})
	c.Client = c.at(c.Nodes[0].URL)
	over := c.openRoom("over", 3)
	over.sendAll(roomSeconds)
	over.final()

	check(t, c.Signal(1, syscall.SIGSTOP))
	r := c.openRoom("7731", 3)
	r.sendAll(freezeAt - 10)
	c.pauseFor(25 * time.Second)
	if v := r.verdictAt(c.Client); v.Status != verdict.Provisional {
		t.Errorf("while the edge is out of reach, the verdict is %s: %s", v.Status, v.Sentence)
	}
	r.send(anna, freezeAt-10, roomSeconds)
	check(t, c.Signal(1, syscall.SIGCONT))
	r.final()
}
