package wayin_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/bubble"
)

var (
	idle = wayin.Health{Serves: true}
	busy = wayin.Health{Serves: true, InUse: true}
	shut = wayin.Health{InUse: true}
)

// cluster is some nodes and edges on simulated time.
type cluster struct {
	*testing.T
	dir     string
	nodes   []string
	running sync.WaitGroup

	mu        sync.Mutex
	processes map[string]*process
	calls     int
	// deaf is a node that no other process can call.
	deaf string
	// frozen has the gateways whose ports neither answer nor refuse.
	frozen sync.Map
	// stranded has the edges that reach no node, though their ports can be reached.
	stranded sync.Map
	// alone is the name of a process that is cut off from all others, both ways.
	alone atomic.Value
	// inputs has, as its keys, every signal and the outcome of every knock while recording, with their times.
	inputs    sync.Map
	recording atomic.Bool
}

type process struct {
	wayin.Contact
	watch  *wayin.Watch
	health wayin.Health
	stop   func()
}

func inCluster(t *testing.T, nodes int, test func(c *cluster)) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{T: t, dir: dir, processes: map[string]*process{}}
		defer c.running.Wait()
		defer c.killAll()
		for i := range nodes {
			c.nodes = append(c.nodes, fmt.Sprint("node", i))
		}
		c.startNodes()
		test(c)
	})
}

func (c *cluster) Call(ctx context.Context, node, _ string, body []byte) ([]byte, error) {
	c.mu.Lock()
	p := c.processes[node]
	c.calls++
	if node == c.deaf {
		p = nil
	}
	c.mu.Unlock()
	if p == nil {
		return nil, errors.New("refused")
	}
	return p.watch.Handle(ctx, body)
}

func (c *cluster) startNodes() {
	for _, name := range c.nodes {
		c.start(name, idle, wayin.NewWatch(filepath.Join(c.dir, name)))
	}
}

func (c *cluster) startEdge(name string, health wayin.Health) *process {
	return c.start(name, health, nil)
}

func (c *cluster) start(name string, health wayin.Health, watch *wayin.Watch) *process {
	ctx, stop := context.WithCancel(c.Context())
	p := &process{watch: watch, health: health, stop: stop}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processes[name] = p
	beacon := wayin.Beacon{Gateway: name, URL: name, Knock: network{c, name}.knock, Watch: watch, Caller: network{c, name}, Contact: &p.Contact, Nodes: func() []string { return c.nodes }, Health: func() wayin.Health {
		c.mu.Lock()
		defer c.mu.Unlock()
		return p.health
	}}
	c.running.Go(func() { beacon.Run(ctx) })
	return p
}

func (c *cluster) set(name string, health wayin.Health) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processes[name].health = health
}

func (c *cluster) kill(names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if p := c.processes[name]; p != nil {
			p.stop()
			delete(c.processes, name)
		}
	}
}

func (c *cluster) killAll() {
	c.kill(c.nodes...)
	c.kill("a", "b")
}

// want checks each node each second, from one time from now until another.
func (c *cluster) want(open bool, from, until time.Duration, why string) {
	c.Helper()
	time.Sleep(from + time.Millisecond)
	for ; from <= until; from += time.Second {
		c.mu.Lock()
		for name, p := range c.processes {
			if p.watch != nil && p.watch.Open() != open {
				c.Errorf("%s: after %v, open is %t at %s", why, from, !open, name)
				from = until
			}
		}
		c.mu.Unlock()
		time.Sleep(time.Second)
	}
}

func TestWhenClientsHaveAWayIn(t *testing.T) {
	for nodes, notice := range map[int]time.Duration{3: 2 * time.Second, 100: 8 * time.Second} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inCluster(t, nodes, func(c *cluster) {
				const span = 15 * time.Second
				c.want(true, 0, span, "a cluster that never had edges")
				c.startEdge("a", idle)
				c.want(true, 0, span, "one with an idle edge")
				c.kill("a")
				c.want(true, 0, span, "its death")

				c.startEdge("a", busy)
				c.startEdge("b", idle)
				c.want(true, notice, span, "a busy edge and an idle one")
				c.set("a", shut)
				c.want(true, 0, span, "the busy one is shut")
				c.kill("b")
				c.want(false, notice, span, "and the other dies")
				c.set("a", busy)
				c.want(true, notice, span, "it serves again")
				c.kill("a")
				c.want(false, notice, span, "it dies too")

				c.killAll()
				time.Sleep(time.Hour)
				c.startNodes()
				c.want(false, 0, span, "the nodes are back from a power cut")
				c.set("node1", busy)
				c.want(true, notice, span, "clients use a node")
				c.set("node1", idle)
				c.want(true, 0, span, "and have ended")
				c.killAll()
				time.Sleep(time.Hour)
				c.startNodes()
				c.want(true, 0, span, "the edges are no longer awaited")
				c.set("node1", shut)
				c.want(false, notice, span, "nothing reaches the one node that has clients")
			})
		})
	}
}

func TestStreamsThatAllFallSilentShowThatTheWayInIsCut(t *testing.T) {
	hushed := wayin.Health{Serves: true, InUse: true, SilentFor: 3000, SilentStreams: 2}
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		for _, node := range c.nodes {
			c.set(node, hushed)
		}
		c.startEdge("b", hushed)
		c.want(true, time.Second, 10*time.Second, "one edge still hears its clients")
		c.set("a", wayin.Health{Serves: true, SilentFor: 3000})
		c.want(false, 2*time.Second, 10*time.Second, "nobody hears any")
		c.kill("b")
		c.want(true, 5*time.Second, 10*time.Second, "too few are silent")
	})
}

func TestAnIdleEdgeNeverShowsThatNoClientWaits(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		time.Sleep(10 * time.Second)
		for _, life := range []time.Duration{3 * time.Second, 15 * time.Second, time.Minute} {
			c.kill("a")
			time.Sleep(4 * time.Second)
			c.startEdge("a", idle)
			time.Sleep(life)
			c.kill("a")
			c.want(false, 2*time.Second, time.Minute, fmt.Sprint("it died again after ", life))
		}
		c.startEdge("a", idle)
		time.Sleep(3 * time.Minute)
		c.kill("a")
		c.want(false, 2*time.Second, time.Minute, "no client came in three minutes")
		c.set("node1", busy)
		c.want(true, 2*time.Second, time.Minute, "clients use a node")
	})
}

func TestAnEdgeThatHasHungWasNotUnusedMeanwhile(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		ctx, stop := context.WithCancel(c.Context())
		began := time.Now()
		wayin.Beacon{Gateway: "a", Caller: c, Contact: new(wayin.Contact), Nodes: func() []string { return c.nodes }, Health: func() wayin.Health {
			if time.Since(began) < 10*time.Second {
				return busy
			}
			time.Sleep(130 * time.Second)
			stop()
			return idle
		}}.Run(ctx)
		c.want(false, 2*time.Second, time.Minute, "it was stopped as it woke")
	})
}

func TestAnEdgeIsNoWayInForANodeThatItCannotReach(t *testing.T) {
	for nodes, notice := range map[int]time.Duration{3: 8 * time.Second, 20: 20 * time.Second} {
		inCluster(t, nodes, func(c *cluster) {
			c.startEdge("a", busy)
			c.want(true, notice, time.Minute, "it reaches all")
			c.mu.Lock()
			c.deaf = "node0"
			deaf, other := c.processes["node0"].watch, c.processes["node1"].watch
			c.mu.Unlock()
			time.Sleep(notice + time.Millisecond)
			for range 300 {
				if deaf.Open() || !other.Open() {
					c.Fatalf("among %d nodes, open is %t at the one that it has lost, and %t at another", nodes, deaf.Open(), other.Open())
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestEdgesAreAwaitedForADayAfterAnUpgrade(t *testing.T) {
	wantEdgesAwaited(t, "version 1, edges 84\nlowered 1799093520000\n")
}

func TestEdgesAreAwaitedThoughTheyWereStoppedBeforeTheUpgradedNodes(t *testing.T) {
	wantEdgesAwaited(t, "version 1, edges 0\nlowered 1799093520000\n")
}

func wantEdgesAwaited(t *testing.T, memo string) {
	path := filepath.Join(t.TempDir(), "edges")
	if err := os.WriteFile(path, []byte(memo), 0o600); err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		w := wayin.NewWatch(path)
		time.Sleep(23 * time.Hour)
		before := w.Open()
		time.Sleep(2 * time.Hour)
		if before || !w.Open() {
			t.Errorf("open is %t within the day, and %t after it", before, w.Open())
		}
	})
}

func TestAGatewayIsCutOffOnlyFromMostNodes(t *testing.T) {
	inCluster(t, 21, func(c *cluster) {
		edge := c.startEdge("a", idle)
		c.startEdge("b", idle)
		time.Sleep(time.Minute)
		c.mu.Lock()
		if each := c.calls / 60 / len(c.processes); each > 5 {
			c.Errorf("each process makes %d calls a second", each)
		}
		c.mu.Unlock()
		if others, known := edge.Others(); !known || len(others) != 1 || others[0].Gateway != "b" {
			c.Errorf("the other gateways are %v", others)
		}
		c.kill(c.nodes[:10]...)
		for range 60 {
			time.Sleep(time.Second)
			if edge.CutOff() {
				c.Fatal("it is cut off, with most nodes up")
			}
		}
		c.kill(c.nodes[10])
		time.Sleep(10 * time.Second)
		if !edge.CutOff() || edge.Err() != nil {
			c.Errorf("with most nodes down, cut off is %t and the error %v", edge.CutOff(), edge.Err())
		}
		c.kill(c.nodes...)
		time.Sleep(4 * time.Second)
		if edge.Err() == nil {
			c.Error("it has contact with no node up")
		}
	})
}
