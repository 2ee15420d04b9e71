package membership_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

// backupOf returns a backup in which each shard has one item.
func backupOf(shards int, item string) *membership.Backup {
	snapshot := cborenc.Marshal(listState{Index: 1000, Items: []string{item}})
	return &membership.Backup{As: placement.Replacement, Shards: shards, Snapshot: func(uint32) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(snapshot)), nil }}
}

// refusal waits until the node's init fails with the text, and returns that error.
func (c *cluster) refusal(at *node, text string) (err error) {
	c.t.Helper()
	c.eventually(func() error {
		err = at.init(c.ctx(patience), nil)
		if err == nil {
			c.t.Fatal("a cluster was founded")
		} else if !strings.Contains(err.Error(), text) {
			return err
		}
		return nil
	})
	return err
}

// oneClusterOf wants the nodes to be ready in one cluster, in which each copy of the first shard starts with these items.
func (c *cluster) oneClusterOf(nodes []*node, items ...string) {
	c.t.Helper()
	c.ready(nodes...)
	for _, n := range nodes {
		if got, want := n.host.Route().Cluster(), nodes[0].host.Route().Cluster(); got != want {
			c.t.Fatalf("%s is in cluster %x, and %s in %x", n.name, got, nodes[0].name, want)
		}
		c.eventually(func() error {
			machine, _, err := n.host.Barrier(c.ctx(patience), 0)
			if err == nil && !slices.Equal(machine.(*list).items(), items) {
				c.t.Fatalf("%s has %q, and should have %q", n.name, machine.(*list).items(), items)
			}
			return err
		})
	}
}

func TestEmptyNodesFoundNothingByThemselves(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 3, 1, func(n *node, config *membership.Config) {
		if n.name == "n002" {
			config.Seeds = nil
		}
	})
	time.Sleep(aWhile)
	for _, n := range c.nodes {
		select {
		case <-n.started:
			t.Errorf("the start of %s has ended: %v", n.name, n.err)
		default:
		}
	}
}

func TestInitNeedsEveryPeerToAnswer(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 3, 1, nil)
	c.kill(c.nodes[2])
	if err := c.refusal(c.nodes[0], "every peer must answer before a cluster is founded: n002"); !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("the refusal is %+v", apierr.From(err))
	}
	c.start(c.nodes[2])
	c.found(nil)
}

func TestInitRefusesAClusterThatRuns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(3)
	for _, n := range c.nodes {
		if err := n.init(c.ctx(patience), nil); !apierr.Is(err, apierr.Conflict) {
			t.Errorf("at %s, init gives %v", n.name, err)
		}
	}
	c.verify()
}

func TestInitLeavesDataAloneThatHasLostItsIdentity(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"identity"}, {"identity", "log"}} {
		c := newCluster(t, 1, 1, nil)
		c.write(3)
		c.kill(c.nodes...)
		for _, name := range lost {
			if err := c.nodes[0].disk.RemoveAll("/data/" + name); err != nil {
				t.Fatal(err)
			}
		}
		c.start(c.nodes...)
		if err := c.refusal(c.nodes[0], "holds data"); !apierr.Is(err, apierr.Conflict) {
			t.Errorf("without %v, the refusal is %+v", lost, apierr.From(err))
		}
	}
}

func TestFoundersMustAgreeOnTheShards(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 2, 1, func(n *node, config *membership.Config) {
		if n.name == "n001" {
			config.Shards = 2
		}
	})
	_ = c.refusal(c.nodes[0], "wants 2 shards")
}

// Each node is asked to restore a backup of its own. In the second case they also disagree on who the founders are.
func TestInitsAtOnceFoundOneCluster(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string]map[string][]string{
		"the same peers":     nil,
		"peers that overlap": {"n000": {"n001"}, "n001": {"n002"}, "n002": {"n000"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for range 3 {
				c := emptyCluster(t, 3, 1, func(n *node, config *membership.Config) {
					if seeds != nil {
						config.Seeds = seeds[n.name]
					}
				})
				var mu sync.Mutex
				var winners []string
				c.eventually(func() error {
					var calls sync.WaitGroup
					for _, n := range slices.Concat(c.nodes, c.nodes) {
						calls.Go(func() {
							if n.init(c.ctx(patience), backupOf(1, n.name)) == nil {
								mu.Lock()
								defer mu.Unlock()
								winners = append(winners, n.name)
							}
						})
					}
					calls.Wait()
					if len(winners) == 0 {
						return errors.New("the nodes are starting")
					}
					return nil
				})
				if len(winners) > 1 {
					t.Fatalf("the inits at %v all succeeded", winners)
				}
				c.eventually(func() error { // A node that was no founder has joined.
					if status := c.status(); len(status.Nodes) < 3 || status.Shards[0].Current < 3 {
						return errors.New("the shard lacks copies")
					}
					return nil
				})
				c.oneClusterOf(c.nodes, winners[0])
				c.kill(c.nodes...)
			}
		})
	}
}

// stalledRestore has the first node begin a restore, and returns once the last founder to read the backup is held up.
func (c *cluster) stalledRestore() (release func()) {
	backup, reads, released := backupOf(1, "abandoned"), make(chan struct{}, len(c.nodes)), make(chan struct{})
	whole, held := backup.Snapshot, make(chan struct{})
	var mu sync.Mutex
	backup.Snapshot = func(shard uint32) (io.ReadCloser, error) {
		mu.Lock()
		reads <- struct{}{}
		last := len(reads) == cap(reads)
		mu.Unlock()
		if !last {
			return whole(shard)
		}
		close(held)
		<-released
		return nil, errors.New("the backup is gone")
	}
	var call sync.WaitGroup
	call.Go(func() {
		for len(reads) == 0 && c.nodes[0].init(context.Background(), backup) != nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
	<-held
	return func() {
		close(released)
		call.Wait()
	}
}

func TestAnInitThatBrokeOffLeavesNothingInTheNextCluster(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 3, 1, nil)
	release := c.stalledRestore()
	_ = c.refusal(c.nodes[0], "another init is under way at node n000")
	release()
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.eventually(func() error { return c.nodes[2].init(c.ctx(patience), nil) })
	c.oneClusterOf(c.nodes)
}

// Only the coordinator knows whether it wrote the map before it fell silent.
func TestAFounderKeepsItsPromiseWhileTheCoordinatorIsSilent(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 3, 1, nil)
	c.stalledRestore()()
	c.kill(c.nodes...)
	c.seeds = c.seeds[1:]
	c.start(c.nodes[1:]...)
	_ = c.refusal(c.nodes[1], "took part in an init at node n000")

	c.nodes[0].disk = vfs.NewCrashableMem()
	c.start(c.nodes[0])
	c.eventually(func() error { return c.nodes[1].init(c.ctx(patience), nil) })
	c.oneClusterOf(c.nodes[1:])
}

// The power of some nodes fails at a random moment of a restore. The next init, of another backup, founds the cluster or is refused.
func TestInitIsSafeToRepeatAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3 * *seeds) {
		rng := rand.New(rand.NewPCG(seed, 0))
		c := emptyCluster(t, 3, 1, func(n *node, _ *membership.Config) { n.slow.Store(int64(3 * time.Millisecond)) })
		ctx, cancel := context.WithCancel(t.Context())
		first, begun, founder := make(chan error), make(chan struct{}), c.nodes[0].founder
		begin := sync.OnceFunc(func() { close(begun) })
		go func() {
			for {
				_, err := founder.Found(ctx, func() (*membership.Backup, error) {
					begin()
					return backupOf(1, "first"), nil
				})
				select {
				case <-begun:
					first <- err
					return
				case <-time.After(time.Millisecond):
				}
			}
		}()
		<-begun
		time.Sleep(time.Duration(rng.Int64N(int64(25 * time.Millisecond))))
		victims := [][]*node{c.nodes, c.nodes[:1], c.nodes[1:2]}[seed%3]
		c.kill(victims...)
		cancel()
		t.Logf("seed %d: the first init gave %v", seed, <-first)
		c.start(victims...)

		want := "second"
		c.eventually(func() error {
			err := c.nodes[rng.IntN(3)].init(c.ctx(patience), backupOf(1, "second"))
			if apierr.Is(err, apierr.Conflict) {
				want, err = "first", nil
			}
			return err
		})
		t.Logf("seed %d: the %s init founded the cluster", seed, want)
		c.oneClusterOf(c.nodes, want)
		c.kill(c.nodes...)
	}
}

func TestARestoresErasuresOutlastTheNodeThatBeganThem(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 3, 1, nil)
	backup := backupOf(1, "old")
	backup.Erasures = []byte("owed")
	c.found(backup)
	finish := func(ctx context.Context, eraseAgain func(context.Context, []byte) error) error {
		failures := make([]error, len(c.nodes))
		var all sync.WaitGroup
		for i, n := range c.nodes {
			all.Go(func() { failures[i] = n.host.FinishRestore(ctx, eraseAgain) })
		}
		all.Wait()
		if slices.Contains(failures, nil) {
			return nil
		}
		return errors.Join(failures...)
	}
	ctx, cancel := context.WithCancel(c.ctx(patience))
	defer cancel()
	if finish(ctx, func(context.Context, []byte) error { cancel(); return errors.New("cut short") }) == nil {
		t.Fatal("a node may serve, though the erasures have failed")
	}
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.ready(c.nodes...)
	applied := make(chan string, 100)
	if err := finish(c.ctx(patience), func(_ context.Context, erasures []byte) error { applied <- string(erasures); return nil }); err != nil {
		t.Fatal(err)
	}
	if len(applied) == 0 || <-applied != "owed" {
		t.Error("the nodes may serve, and the erasures were not applied")
	}
}
