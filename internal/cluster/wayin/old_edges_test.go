package wayin_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/cborenc"
)

// signalAsRelease5 has an edge signal for some seconds as that release does, which names no version.
func (c *cluster) signalAsRelease5(name string) {
	for range 3 {
		for _, node := range c.nodes {
			if _, err := c.Call(context.Background(), node, wayin.Method, cborenc.Marshal(map[int]any{1: true, 4: true, 5: name, 6: name})); err != nil {
				c.Fatal(err)
			}
		}
		time.Sleep(time.Second)
	}
}

func (c *cluster) wantOldEdges(after time.Duration, why string, want ...string) {
	c.Helper()
	time.Sleep(after + time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.nodes {
		if got := c.processes[node].watch.OldEdges(); !slices.Equal(got, want) {
			c.Fatalf("%s, %s waits for %q, want %q", why, node, got, want)
		}
	}
}

func TestAnOldEdgeIsAwaitedWhileItMayReturn(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.frozen.Store("paused", true)
		c.signalAsRelease5("paused")
		c.wantOldEdges(8*time.Second, "in a short pause", "paused")
		for _, node := range c.nodes {
			c.kill(node)
			c.start(node, idle, wayin.NewWatch(filepath.Join(c.dir, node)))
			time.Sleep(3 * time.Second)
		}
		c.wantOldEdges(9*time.Minute, "after the nodes have restarted in a long one", "paused")
		c.wantOldEdges(2*time.Minute, "when it has vanished")

		c.signalAsRelease5("crashed")
		c.wantOldEdges(20*time.Second, "while its supervisor may start it", "crashed")
		c.wantOldEdges(15*time.Second, "when that has not")
	})
}

func TestAnOldEdgeThatPausesAsAQuickRollBeginsIsAwaited(t *testing.T) {
	for gap := 100 * time.Millisecond; gap < 5*time.Second; gap += 300 * time.Millisecond {
		inCluster(t, 3, func(c *cluster) {
			c.frozen.Store("paused", true)
			c.signalAsRelease5("paused")
			for _, node := range c.nodes {
				c.kill(node)
				c.start(node, idle, wayin.NewWatch(filepath.Join(c.dir, node)))
				time.Sleep(gap)
			}
			for range 20 {
				c.wantOldEdges(time.Second, "after a roll with "+gap.String()+" for each node", "paused")
			}
		})
	}
}

func TestAnEdgeThatIsReplacedOrUpgradedHoldsUpNoVersion(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.signalAsRelease5("stopped")
		wayin.Beacon{Gateway: "stopped", Caller: c, Nodes: func() []string { return c.nodes }}.Leave(c.Context())
		c.signalAsRelease5("killed")
		c.startEdge("killed", busy)
		c.wantOldEdges(time.Second, "after a goodbye and a replacement")

		c.freeze("killed")
		time.Sleep(10 * time.Second)
		c.kill(c.nodes[0])
		c.start(c.nodes[0], idle, wayin.NewWatch(filepath.Join(c.dir, c.nodes[0])))
		c.wantOldEdges(5*time.Second, "while an upgraded edge hangs")
	})
}
