package wayin_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lane/watermark"
)

// knock tries a gateway's port. Only those that are frozen do not answer or refuse at once.
func (c *cluster) knock(ctx context.Context, url string) wayin.Finding {
	if _, frozen := c.frozen.Load(url); frozen {
		<-ctx.Done()
		return wayin.Hangs
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch p := c.processes[url]; {
	case p == nil:
		return wayin.Refuses
	case p.CutOff():
		return wayin.CutOff
	}
	return wayin.Answers
}

func (c *cluster) freeze(name string) {
	c.frozen.Store(name, true)
	c.kill(name)
}

func (c *cluster) wantDoubts(want watermark.Doubts, after time.Duration, why string) {
	c.Helper()
	time.Sleep(after + time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.nodes {
		if got := c.processes[node].watch.Doubts(); got != want {
			c.Fatalf("%s, %s has %+v, want %+v", why, node, got, want)
		}
	}
}

func TestEveryNodeLearnsHowManyGatewaysHang(t *testing.T) {
	for nodes, notice := range map[int]time.Duration{3: 4 * time.Second, 12: 8 * time.Second} {
		inCluster(t, nodes, func(c *cluster) {
			c.startEdge("a", busy)
			c.startEdge("b", idle)
			c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
			c.freeze("a")
			c.wantDoubts(watermark.Doubts{Hung: 1}, notice, "with one frozen")
			c.freeze("b")
			c.wantDoubts(watermark.Doubts{Hung: 2}, notice, "with two frozen")
			c.frozen.Delete("a")
			c.wantDoubts(watermark.Doubts{Hung: 1, Dead: true}, 5*time.Second, "after one was killed")
		})
	}
}

func TestAGatewayThatDiesLeavesOrStaysAwayIsNotHung(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		c.startEdge("b", busy)
		time.Sleep(10*time.Second + time.Millisecond)
		c.kill("a")
		c.freeze("b") // as its address vanishes with it
		wayin.Beacon{Gateway: "b", Caller: c, Nodes: func() []string { return c.nodes }}.Leave(c.Context())
		c.wantDoubts(watermark.Doubts{Dead: true}, 10*time.Second, "after a death and a goodbye")
		c.startEdge("a", busy)
		time.Sleep(2 * time.Second)
		c.freeze("a")
		c.wantDoubts(watermark.Doubts{}, 11*time.Minute, "long after a machine vanished")
	})
}

func TestAHushIsOnlyADoubtWhileSomeGatewayServes(t *testing.T) {
	hushed := wayin.Health{Serves: true, InUse: true, SilentFor: 3000, SilentStreams: wayin.HushedCrowd}
	inCluster(t, 3, func(c *cluster) {
		for _, node := range c.nodes {
			c.set(node, wayin.Health{Serves: true, SilentFor: 3000})
		}
		c.startEdge("a", hushed)
		c.wantDoubts(watermark.Doubts{Hushed: true}, 5*time.Second, "when nobody is heard")
		hushed.Serves = false
		c.set("a", hushed)
		c.wantDoubts(watermark.Doubts{}, 5*time.Second, "when the only edge is full as well")
	})
}

func TestRestartsMakeNoNodeForgetWhichGatewaysHang(t *testing.T) {
	for name, restart := range map[string]func(c *cluster){
		"one by one, on empty disks": func(c *cluster) {
			for _, node := range c.nodes {
				c.kill(node)
				c.start(node, idle, wayin.NewWatch(filepath.Join(c.dir, "new-"+node)))
				time.Sleep(5 * time.Second)
			}
		},
		"all at once": func(c *cluster) {
			c.kill(c.nodes...)
			time.Sleep(5 * time.Second)
			c.startNodes()
		},
	} {
		inCluster(t, 3, func(c *cluster) {
			c.startEdge("a", busy)
			c.startEdge("b", busy)
			c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
			c.freeze("a")
			c.freeze("b")
			time.Sleep(10 * time.Second)
			restart(c)
			c.wantDoubts(watermark.Doubts{Hung: 2}, time.Minute, "after the nodes have restarted "+name)
			restart(c)
			c.wantDoubts(watermark.Doubts{}, 9*time.Minute, "ten minutes after the hang")
		})
	}
}

func TestANodeThatWasCutOffConvincesNoOtherThatTheGatewaysHang(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		c.startEdge("b", busy)
		c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
		c.alone.Store("node0")
		time.Sleep(20 * time.Second)
		c.alone.Store("")
		c.wantDoubts(watermark.Doubts{}, 2*time.Second, "after the cut")
	})
}

func TestEveryNodeLearnsThatAGatewayHasLostThem(t *testing.T) {
	for nodes, notice := range map[int]time.Duration{3: 5 * time.Second, 12: 8 * time.Second} {
		inCluster(t, nodes, func(c *cluster) {
			c.startEdge("a", busy)
			c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
			c.stranded.Store("a", true)
			c.wantDoubts(watermark.Doubts{CutOff: true}, notice, "in the cut")
			c.stranded.Delete("a")
			c.wantDoubts(watermark.Doubts{}, notice, "after the cut")
		})
	}
}

func TestANodeThatStartsDuringACutLearnsOfIt(t *testing.T) {
	for _, disk := range []string{"node0", "empty"} {
		inCluster(t, 3, func(c *cluster) {
			c.startEdge("a", busy)
			time.Sleep(10 * time.Second)
			c.stranded.Store("a", true)
			time.Sleep(10 * time.Second)
			c.kill("node0")
			time.Sleep(4 * time.Second)
			c.start("node0", idle, wayin.NewWatch(filepath.Join(c.dir, disk)))
			c.wantDoubts(watermark.Doubts{CutOff: true}, 3*time.Second, "after a start on the disk "+disk)
		})
	}
}

func TestANodeThatStartsAfterAGatewaysDeathLearnsOfIt(t *testing.T) {
	for _, disk := range []string{"node0", "empty"} {
		inCluster(t, 3, func(c *cluster) {
			c.startEdge("a", busy)
			time.Sleep(10 * time.Second)
			c.kill("a")
			c.wantDoubts(watermark.Doubts{Dead: true}, 4*time.Second, "after the death")
			c.kill("node0")
			time.Sleep(4 * time.Second)
			c.start("node0", idle, wayin.NewWatch(filepath.Join(c.dir, disk)))
			c.wantDoubts(watermark.Doubts{Dead: true}, 3*time.Second, "after a start on the disk "+disk)
			c.startEdge("a", busy)
			c.wantDoubts(watermark.Doubts{}, 3*time.Second, "once the gateway is back")
		})
	}
}

func TestAHangThatBeginsWhileAllNodesAreDownIsNoticed(t *testing.T) {
	for _, firstDisk := range []string{"node0", "empty"} {
		inCluster(t, 3, func(c *cluster) {
			c.startEdge("a", busy)
			c.startEdge("b", busy)
			c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
			c.kill(c.nodes...)
			c.freeze("a")
			time.Sleep(time.Hour)
			for i, disk := range []string{firstDisk, "node1", "node2"} {
				c.start(c.nodes[i], idle, wayin.NewWatch(filepath.Join(c.dir, disk)))
				time.Sleep(time.Second)
			}
			c.wantDoubts(watermark.Doubts{Hung: 1}, 7*time.Second, "after the outage, with the first node on the disk "+firstDisk)
			c.wantDoubts(watermark.Doubts{}, 11*time.Minute, "long after it")
		})
	}
}

func TestANodeThatSleptThroughAGoodbyeTakesItForNoHang(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		c.wantDoubts(watermark.Doubts{}, 10*time.Second, "with no fault")
		c.kill("node0")
		c.freeze("a") // as its address vanishes with it
		wayin.Beacon{Gateway: "a", Caller: c, Nodes: func() []string { return c.nodes }}.Leave(c.Context())
		time.Sleep(5 * time.Second)
		c.start("node0", idle, wayin.NewWatch(filepath.Join(c.dir, "node0")))
		for range 10 {
			c.wantDoubts(watermark.Doubts{}, time.Second, "after the restart")
		}
	})
}

// network is the cluster as one process reaches it.
type network struct {
	*cluster
	from string
}

// drops waits until ctx ends if the way to a process is cut, and reports whether it is.
func (n network) drops(ctx context.Context, to string) bool {
	alone := n.alone.Load()
	cut := (n.from == alone) != (to == alone)
	if cut {
		<-ctx.Done()
	}
	return cut
}

func (n network) Call(ctx context.Context, node, method string, body []byte) ([]byte, error) {
	if _, stranded := n.stranded.Load(n.from); stranded {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	dropped := n.drops(ctx, node)
	if dropped {
		return nil, ctx.Err()
	}
	n.record(node, body)
	return n.cluster.Call(ctx, node, method, body)
}

func (n network) knock(ctx context.Context, at wayin.Other) wayin.Finding {
	found, dropped := wayin.Hangs, n.drops(ctx, at.URL)
	if !dropped {
		found = n.cluster.knock(ctx, at.URL)
	}
	n.record(at.URL, found)
	return found
}

func (c *cluster) record(to string, what any) {
	if c.recording.Load() {
		c.inputs.Store(fmt.Sprint(time.Now().UnixMilli(), to, what), nil)
	}
}
