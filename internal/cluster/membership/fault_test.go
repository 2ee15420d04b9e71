package membership_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// losses are the ways in which a leader goes away.
var losses = []struct {
	name string
	lose func(*cluster, *node)
}{
	{"killed", func(c *cluster, n *node) { c.kill(n) }},
	{"cut off", func(c *cluster, n *node) { c.net.isolate(n.name) }},
	{"mute", func(c *cluster, n *node) { c.net.block(n.name, "*") }},
	{"deaf", func(c *cluster, n *node) { c.net.block("*", n.name) }},
	{"cut off from its peers only", func(c *cluster, n *node) {
		for _, other := range c.nodes {
			c.net.block(n.name, other.name)
			c.net.block(other.name, n.name)
		}
	}},
	{"disk full", func(_ *cluster, n *node) { n.full.Store(true) }},
}

func (c *cluster) mend() {
	c.net.heal()
	for _, n := range c.nodes {
		n.full.Store(false)
		if n.started == nil {
			c.start(n)
		}
	}
	c.ready(c.nodes...)
}

func TestLeaderIsLost(t *testing.T) {
	t.Parallel()
	for _, loss := range losses {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3, nil)
			c.write(3)
			roles := c.roles()
			loss.lose(c, roles[0])
			c.write(10)
			for _, n := range roles[1:] {
				must(c.read(c.ctx(patience), n.host, 0))
			}
			if roles[0].host != nil {
				_, _ = c.read(c.ctx(aWhile/4), roles[0].host, 0) // may refuse, but must not be stale
			}
			c.eventually(func() error {
				if order := c.route.Replicas(0); order[2] != roles[0].name {
					return fmt.Errorf("the lost node is not last in %v", order)
				}
				return c.try(c.ctx(patience), 0)
			})
			c.mend()
			c.even(c.nodes...)
			c.verify()
		})
	}
}

func TestElectionOnSlowDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, nil)
	leader := c.roles()[0]
	for _, n := range c.nodes {
		n.slow.Store(int64(600 * time.Millisecond)) // outlasts an election
	}
	c.kill(leader)
	c.write(2)
	c.verify()
}

// Its fsyncs are too quick for the node to give up leading, and too slow for a handover to end.
func TestNoHandoverToADiskThatLags(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	roles := c.roles()
	preferred, deputy := roles[0], roles[1]
	c.net.isolate(preferred.name)
	c.eventually(func() error {
		_, err := deputy.host.Propose(c.ctx(patience), 0, []byte("first"))
		return err
	})
	preferred.slow.Store(int64(450 * time.Millisecond))
	c.net.heal()
	for start := time.Now(); time.Since(start) < 4*aWhile; time.Sleep(time.Millisecond) {
		if _, err := deputy.host.Propose(c.ctx(patience), 0, []byte("more")); err != nil && strings.Contains(err.Error(), "handing over") {
			t.Fatal(err)
		}
	}
	preferred.slow.Store(0)
	c.roles()
}

func TestFullDisksNeverAcknowledge(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, 1, nil)
			c.write(3)
			for _, n := range c.roles()[:size/2+1] {
				n.full.Store(true)
			}
			c.refuses()
			c.mend()
			c.write(3)
			c.kill(c.nodes...)
			c.start(c.nodes...)
			c.verify()
		})
	}
}

func TestStartOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(3)
	n := c.nodes[0]
	c.kill(n)
	files := len(must(n.disk.List("/data/log")))
	n.full.Store(true)
	c.start(n)
	select {
	case <-n.started:
		t.Fatalf("the start ended, with %v", n.err)
	case <-time.After(2 * aWhile):
	}
	if left := len(must(n.disk.List("/data/log"))) - files; left > 1 {
		t.Errorf("the attempts have left %d files", left)
	}
	c.write(3)
	c.mend()
	c.verify()
}

func TestEveryMachineFailsAtOnce(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	c := newCluster(t, 3, 1, func(_ *node, config *membership.Config) {
		config.Machines = lists{config.FS, func() error {
			if failing.Load() {
				return errors.New("the disk is failing")
			}
			return nil
		}}
	})
	c.logIsCut()
	failing.Store(true)
	c.refuses(c.nodes...)
	failing.Store(false)
	c.write(3)
	c.verify()
}

// It runs alone. Under the race detector its megabytes take so much of the process that the clusters of other tests stand still.
func TestBacklogIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		slow []string
		gap  time.Duration
	}{
		"everywhere":       {slow: []string{"n000", "n001", "n002"}},
		"on the followers": {slow: []string{"n001", "n002"}},
		// The leader cuts its log several times meanwhile, which must not hide the backlog.
		"on the followers, growing slowly": {slow: []string{"n001", "n002"}, gap: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var hold sync.RWMutex
			c := newCluster(t, 3, 1, func(n *node, config *membership.Config) {
				config.Machines = lists{config.FS, func() error {
					if slices.Contains(test.slow, n.name) {
						hold.RLock()
						defer hold.RUnlock()
					}
					return nil
				}}
			})
			c.roles()
			hold.Lock()
			release := sync.OnceFunc(hold.Unlock)
			defer release()
			// No proposal is given up on, or a slow machine would never get its megabytes to the leader.
			offering, stop := context.WithCancel(t.Context())
			var offers sync.WaitGroup
			for sent := 0; sent <= 200 && offering.Err() == nil; sent++ {
				answered, done := context.WithTimeout(offering, aWhile/10)
				offers.Go(func() {
					defer done()
					if _, err := c.route.Propose(offering, 0, make([]byte, 1<<20)); apierr.Is(err, apierr.Overloaded) {
						stop()
					}
				})
				<-answered.Done()
				time.Sleep(test.gap)
			}
			select {
			case <-offering.Done():
			case <-time.After(patience):
				t.Error("200 MiB that were never applied got no refusal")
			}
			stop()
			offers.Wait()
			release()
			c.eventually(func() error { return c.try(c.ctx(patience), 0) })
			c.verify()
		})
	}
}

func TestBadProposals(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 1, nil)
	c.write(1)
	for name, bad := range map[string]struct {
		shard uint32
		bytes int
		want  apierr.Code
	}{
		"empty":         {0, 0, apierr.Invalid},
		"too large":     {0, multiraft.MaxCommandBytes + 1, apierr.TooLarge},
		"no such shard": {1, 1, apierr.Unavailable},
	} {
		command := make([]byte, bad.bytes)
		if _, err := c.route.Propose(c.ctx(patience), bad.shard, command); !apierr.Is(err, bad.want) {
			t.Errorf("%s: got %v, want %s", name, err, bad.want)
		}
		if _, err := c.nodes[0].host.Propose(c.ctx(patience), bad.shard, command); !apierr.Is(err, bad.want) {
			t.Errorf("%s, at a node: got %v, want %s", name, err, bad.want)
		}
	}
}

func TestWrongClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, nil)
	trust := func(name string, trusted func() bool, want bool) {
		t.Helper()
		c.eventually(func() error {
			if trusted() != want {
				return fmt.Errorf("trust in the clock of %s is not %v", name, want)
			}
			return nil
		})
	}
	wrong := c.nodes[0]
	trust(wrong.name, wrong.host.ClockTrusted, true)
	wrong.skew.Store(int64(5 * time.Minute))
	if wrong.host.ClockTrusted() {
		t.Error("a clock that has just jumped is trusted")
	}
	c.eventually(func() error {
		if leading := wrong.host.Leading(); len(leading) > 0 {
			return fmt.Errorf("the node still leads %v", leading)
		}
		return nil
	})
	peers := must(rpc.NewClient(rpc.ClientConfig{Secrets: secrets, Dial: c.net.dialer("late edge")}))
	defer peers.Close()
	edge := dispatch.New(dispatch.Config{Peers: peers, Seeds: c.seeds, Now: func() time.Time { return time.Now().Add(-time.Minute) }})
	defer edge.Close()
	time.Sleep(aWhile)
	if wrong.host.ClockTrusted() || edge.ClockTrusted() {
		t.Error("a clock that is minutes off is trusted")
	}
	trust("a healthy node", c.nodes[1].host.ClockTrusted, true)
	trust("a healthy edge", c.route.ClockTrusted, true)
	wrong.skew.Store(0)
	trust(wrong.name, wrong.host.ClockTrusted, true)
	c.even(c.nodes...)
}

func TestStoppingHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, nil)
	c.even(c.nodes...)
	before := c.roles()[0]
	if err := before.host.Close(); err != nil {
		t.Fatal(err)
	}
	if leading := before.host.Leading(); len(leading) > 0 {
		t.Errorf("it stopped as the leader of %v", leading)
	}
	before.host = nil
	c.kill(before)
	c.write(3)
	c.mend()
	c.verify()
}

// TestRandomFaults does one bad thing after another under writes and reads. A disk
// loses data only when all nodes are ready, which is as much as is promised.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c := newCluster(t, 3+int(seed%2), 4, func(_ *node, config *membership.Config) { config.RetainBytes = int64(seed / 2 % 2) })
			copies := map[*node]*vfs.MemFS{}
			stop := c.load()
			for range 8 {
				n := c.nodes[random.IntN(len(c.nodes))]
				if copies[n] == nil || random.IntN(2) == 0 {
					copies[n] = n.copyOfDisk()
				}
				stopReading, stopPolling := c.readFromAll(), c.pollAll()
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				if random.IntN(2) == 0 {
					losses[random.IntN(len(losses))].lose(c, c.nodes[random.IntN(len(c.nodes))])
					time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
				}
				c.kill(n)
				switch random.IntN(5) {
				case 0:
					n.disk = vfs.NewCrashableMem()
				case 1:
					n.disk = copies[n].CrashClone(vfs.CrashCloneCfg{})
				case 2:
					corrupt(n.disk, "/data")
				case 3:
					c.kill(c.nodes...)
				}
				n.full.Store(false)
				c.start(n)
				time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
				c.mend()
				stopReading()
				stopPolling()
			}
			stop()
			c.verify()
		})
	}
}

// readFromAll keeps reading from the nodes that are now running. A refusal is fine, and a stale answer fails the test.
func (c *cluster) readFromAll() (stop func()) {
	var done atomic.Bool
	var readers sync.WaitGroup
	for _, n := range c.nodes {
		host := n.host
		readers.Go(func() {
			for shard := uint32(0); !done.Load(); shard = (shard + 1) % uint32(c.shards) {
				ctx, cancel := context.WithTimeout(context.Background(), aWhile/10)
				_, _ = c.read(ctx, host, shard)
				cancel()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() {
		done.Store(true)
		readers.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}
