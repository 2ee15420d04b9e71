package membership_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/durable"
	"example.com/freezeframe/internal/storage/wal"
)

// needsVouch returns a node's status, once that says that it waits.
func (c *cluster) needsVouch(n *node) (status dispatch.NodeStatus) {
	c.t.Helper()
	c.eventually(func() error {
		status = c.status().Nodes[slices.Index(c.nodes, n)]
		if !status.NeedsVouch || !status.Reachable {
			return errors.New("status does not ask for a vouch")
		}
		return nil
	})
	return status
}

// vouch repeats its call while a node does not answer.
func (c *cluster) vouch(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.eventually(func() error {
			_, err := c.route.Vouch(c.ctx(patience), n.name)
			return err
		})
	}
}

// One node restarts on its own disk, with a flipped bit in its log, and cannot reach the other two. Those have everything, and serve.
// It gets a vouch. That may lose "the writes that only it and the absent node had", and there are none such.
func TestAVouchForOneCopyDoesNotRollBackTheOtherTwo(t *testing.T) {
	t.Parallel()
	for place := range 3 {
		t.Run(fmt.Sprint("member ", place), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, nil)
			damaged := c.roles()[place]
			c.write(4 * checkpointEvery)
			c.verify()
			c.kill(damaged)
			corrupt(damaged.disk, "/data/log")
			for _, other := range c.nodes { // the edge still reaches all three
				c.net.block(damaged.name, other.name)
				c.net.block(other.name, damaged.name)
			}
			c.start(damaged)
			c.write(4 * checkpointEvery) // both whole copies have these
			if problem := c.needsVouch(damaged).Problem; strings.Contains(problem, "member vouch") {
				t.Errorf("a node that hears no other says: %s", problem)
			}
			c.vouch(damaged)
			if _, err := c.route.AcceptLoss(c.ctx(patience), damaged.name); err == nil {
				t.Error("a node that hears no other has accepted its loss")
			}
			c.net.heal()

			c.ready(c.nodes...)
			c.roles()
			c.write(1)
			c.verify()
			if term := c.status().Shards[0].Term; term>>32 != 0 {
				t.Errorf("the vouch began an era, though it was not needed: the term is %x", term)
			}
		})
	}
}

// All nodes lose power, and one stays away for a while. Another has the very disk that it stopped with, but finds its log damaged.
// It knows that it has lost entries, so status must not offer the vouch as if the disk's origin were the only question.
func TestStatusSaysThatAVouchForADamagedLogLosesData(t *testing.T) {
	t.Parallel()
	prepare := func(t *testing.T) (c *cluster, away, damaged *node) {
		t.Parallel()
		c = newCluster(t, 3, 1, nil)
		roles := c.roles()
		behind := roles[2]
		away, damaged = roles[0], roles[1]
		c.write(3)
		c.net.isolate(behind.name)
		c.write(10)
		c.kill(c.nodes...)
		c.net.heal()
		corrupt(damaged.disk, "/data/log")
		c.start(damaged, behind)
		if n := c.needsVouch(damaged); !n.LostData || !strings.Contains(strings.Join(n.Warnings, " "), "lost") {
			t.Errorf("status says only: %+v", n)
		}
		c.needsVouch(behind)
		c.vouch(behind)
		c.eventually(func() error {
			if _, err := c.route.Vouch(c.ctx(patience), damaged.name); !apierr.Is(err, apierr.Conflict) || !strings.Contains(err.Error(), "--accept-loss") {
				return fmt.Errorf("the vouch is not refused: %w", err)
			}
			return nil
		})
		c.refuses(damaged, behind)
		return c, away, damaged
	}

	t.Run("the absent node brings all back", func(t *testing.T) {
		c, away, _ := prepare(t)
		c.start(away)
		c.ready(c.nodes...)
		c.write(1)
		c.verify()
	})

	t.Run("the operator accepts the loss", func(t *testing.T) {
		c, away, damaged := prepare(t)
		c.eventually(func() error {
			_, err := c.route.AcceptLoss(c.ctx(patience), damaged.name)
			return err
		})
		c.acked[0] = nil
		c.write(1)
		c.start(away)
		c.ready(c.nodes...)
		c.verify()
	})
}

// unfetchable machines cannot finish a fetch, like one that takes hours.
type unfetchable struct {
	membership.Machines
	fails *atomic.Bool
}

func (u unfetchable) Restore(dir string, stream io.Reader) error {
	if u.fails.Load() {
		return errors.New("not yet")
	}
	return u.Machines.Restore(dir, stream)
}

// One copy has been away for longer than the log is kept. Then the power goes, and another node stays away. Both vouches are right.
// The copy that is behind must keep its history until it has a better one: it is one of only two that are left.
func TestARightVouchDeletesNoHistoryBeforeItIsReplaced(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	c := newCluster(t, 3, 1, func(_ *node, config *membership.Config) {
		config.RetainBytes, config.Machines = 1, unfetchable{config.Machines, &fails}
	})
	roles := c.roles()
	whole, gone, behind := roles[0], roles[1], roles[2]
	c.write(4 * checkpointEvery)
	// This write needs the fsync of behind's log. A copy whose history is ahead of its log cannot show that it is only behind.
	c.net.isolate(gone.name)
	c.write(1)
	c.net.heal()
	c.verify()
	c.kill(behind)
	c.logIsCut()
	c.write(1)
	c.kill(whole, gone)
	must(behind.disk.Stat("/data/shards/0/list"))
	fails.Store(true)
	c.start(whole, behind)
	c.refuses(whole, behind)
	c.vouch(whole, behind)
	<-c.ctx(2 * aWhile).Done()
	if _, err := behind.disk.Stat("/data/shards/0/list"); err != nil {
		t.Errorf("the shard's history is now on one disk alone: %v", err)
	}
	fails.Store(false)
	c.write(1)
	c.verify()
	if aside, _ := behind.disk.List("/data/aside"); len(aside) > 0 {
		t.Errorf("a copy that was only behind has been set aside: %v", aside)
	}
}

// After a mistaken vouch, the copy that was left out has applied further than the new log reaches. Until it hears the new leader,
// it must not answer a read at an index of the new log, which a router sends to any copy, and first to the one that has applied most.
func TestACopyThatAVouchLeftBehindAnswersNoRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(5)
	roles := c.roles()
	left, forgetful, ignorant := roles[0], roles[1], roles[2]
	old, kept := forgetful.copyOfDisk(), slices.Clone(c.acked[0])
	c.net.isolate(ignorant.name)
	c.write(2 * checkpointEvery)
	c.kill(forgetful, ignorant)
	c.net.heal()
	for _, other := range []*node{forgetful, ignorant} { // the edge still reaches all three
		c.net.block(left.name, other.name)
		c.net.block(other.name, left.name)
	}
	forgetful.disk, c.acked[0] = old, kept
	c.start(forgetful, ignorant)
	c.needsVouch(forgetful)
	c.vouch(forgetful, ignorant)
	c.write(5) // acknowledged after the vouch
	c.eventually(func() error {
		_, err := c.readBy(c.ctx(aWhile), byPoll(hostsOf(c.nodes...)...), forgetful.host, 0)
		return err
	})
	known, counts := left.host.Known(0)
	t.Logf("the copy that was left out counts in a poll: %v, %+v", counts, known)
	_, _ = c.readBy(c.ctx(aWhile), byPoll(hostsOf(c.nodes...)...), left.host, 0) // fails the test if it lacks an acknowledged item
}

// One bit flips in the header of a lone node's only segment. Its history is whole, and a vouch should bring that back.
func TestALoneNodeWithADamagedSegmentHeaderCanBeVouchedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, nil)
	n := c.nodes[0]
	c.write(2 * checkpointEvery)
	var segments []string
	c.eventually(func() error { // as on any quiet node
		segments = must(n.disk.List("/data/log"))
		if len(segments) > 1 || strings.HasSuffix(segments[0], "01.log") {
			return errors.New("the first segment is still there")
		}
		return nil
	})
	if err := durable.SyncDir(n.disk, "/data/log"); err != nil {
		t.Fatal(err)
	}
	c.kill(n)
	must(n.disk.UnsafeGetFileDataBuffer("/data/log/" + segments[0]))[10] ^= 1
	c.start(n)
	c.refuses(n)
	c.needsVouch(n)
	c.vouch(n)
	c.write(1)
	c.verify()
}

func TestHistoryOutlivesTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, 1, nil)
			c.write(checkpointEvery)
			c.verify()
			// Those that are vouched for first have least.
			poor, old := c.nodes[:size-1], map[*node]*vfs.MemFS{}
			for _, n := range poor {
				old[n] = n.copyOfDisk()
			}
			c.write(2 * checkpointEvery)
			c.verify()
			c.kill(c.nodes...)
			for _, n := range poor {
				n.disk = old[n]
			}
			c.acked[0] = c.acked[0][:2*checkpointEvery] // an item that was proposed twice moves the checkpoints
			for _, n := range c.nodes {
				if err := n.disk.RemoveAll("/data/log"); err != nil {
					t.Fatal(err)
				}
			}
			c.shown[0] = 0
			c.start(c.nodes...)
			c.vouch(poor...)
			c.refuses(c.nodes...)
			c.vouch(c.nodes...)
			c.write(1)
			c.verify()
		})
	}
}

// erasing machines say that the command at some index has erased something.
type erasing struct {
	membership.Machines
	at *atomic.Uint64
}

type erasingList struct {
	*list
	at *atomic.Uint64
}

func (e erasing) Open(shard uint32, dir string) (membership.Machine, error) {
	m, err := e.Machines.Open(shard, dir)
	if err != nil {
		return nil, err
	}
	return erasingList{m.(*list), e.at}, nil
}

func (e erasingList) Erased() uint64 { return e.at.Load() }

func TestACopyThatAVouchLeftOutIsSetAsideUntilAnErasure(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	var erased atomic.Uint64
	c := newCluster(t, 3, 1, func(_ *node, config *membership.Config) {
		config.Machines = unfetchable{erasing{config.Machines, &erased}, &fails}
	})
	roles := c.roles()
	left, forgetful, ignorant := roles[0], roles[1], roles[2]
	old := forgetful.copyOfDisk()
	c.net.isolate(ignorant.name)
	c.write(2*checkpointEvery + 3)
	lost := slices.Clone(c.acked[0])
	c.kill(c.nodes...)
	c.net.heal()
	forgetful.disk, c.acked[0] = old, nil
	c.start(forgetful, ignorant)
	c.needsVouch(forgetful)
	c.vouch(forgetful, ignorant)
	c.write(1)

	fails.Store(true)
	c.start(left)
	c.eventually(func() error {
		if err := left.readiness(); err == nil || !strings.Contains(err.Error(), "left out") {
			return fmt.Errorf("its readiness is %w", err)
		}
		return nil
	})
	c.kill(left)
	must(left.disk.Stat("/data/shards/0/list"))
	fails.Store(false)
	c.start(left)
	c.ready(left)

	asides := func() []string {
		names, _ := left.disk.List("/data/aside")
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "0-") })
	}
	if len(asides()) != 1 {
		t.Fatalf("set aside are %v", asides())
	}
	dir, disk := "/data/aside/"+asides()[0], left.copyOfDisk()
	kept := must(lists{fs: disk}.Open(0, dir+"/machine")).(*list).items()
	logs := must(wal.Open(disk, dir+"/log", wal.Options{Stepped: true}))
	defer logs.Close()
	log := logs.Logs()[0]
	last, _ := log.Last()
	for _, e := range must(log.Entries(log.State().Base+1, last+1, 1<<30)) {
		kept = append(kept, string(e.GetData()))
	}
	if i := slices.IndexFunc(lost, func(item string) bool { return !slices.Contains(kept, item) }); i >= 0 {
		t.Errorf("no copy has %s any more", lost[i])
	}
	c.eventually(func() error {
		if warnings := c.status().Nodes[slices.Index(c.nodes, left)].Warnings; !strings.Contains(strings.Join(warnings, " "), dir) {
			return fmt.Errorf("status warns only of %v", warnings)
		}
		return nil
	})

	erased.Store(1)
	c.eventually(func() error {
		if len(asides()) > 0 {
			return errors.New("what was erased may still be set aside")
		}
		return nil
	})
}

// The other cluster takes longer to answer than the status waits.
func TestNoVouchIsTakenBesideAnotherClusterThatIsSlow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.kill(c.nodes[2])
	stranger := must(rpc.Listen(rpc.ServerConfig{Listener: must(c.net.listen("n002")), Advertise: "n002", Secrets: secrets}))
	defer stranger.Close()
	stranger.Handle(dispatch.MethodPoll, rpc.Answer(func(context.Context, *dispatch.Poll) (dispatch.Health, error) {
		time.Sleep(1500 * time.Millisecond)
		return dispatch.Health{Cluster: 2}, nil
	}))
	c.eventually(func() error {
		if _, err := c.route.Vouch(c.ctx(patience), "n000"); !apierr.Is(err, apierr.Conflict) {
			return fmt.Errorf("the vouch gives %w", err)
		}
		return nil
	})
}

// The node was anchored to one that is now silent, and the third is back.
func TestAVouchMustNameTheAbsentHolderAsStopped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	third, restarted, holder := c.nodes[0], c.nodes[1], c.nodes[2]
	c.write(1)
	c.kill(third)
	c.write(1)
	c.stop(restarted)
	c.net.isolate(holder.name)
	c.start(third, restarted)
	expectRefusal := func(want string, stopped ...string) {
		t.Helper()
		c.eventually(func() error {
			if _, err := c.route.Vouch(c.ctx(patience), restarted.name, stopped...); !strings.Contains(fmt.Sprint(err), want) {
				return fmt.Errorf("the vouch is not refused with %q: %w", want, err)
			}
			return nil
		})
	}
	expectRefusal("--stopped " + holder.name)
	c.kill(holder)
	c.net.heal()
	expectRefusal("--stopped " + holder.name) // A port that refuses shows nothing.
	expectRefusal("but it answers", holder.name, third.name)
	expectRefusal("no node of the cluster", "mistyped")
	if named := c.needsVouch(restarted).ReliesOn; !slices.Equal(named, []string{holder.name}) {
		t.Errorf("status asks for %q to be named", named)
	}
	must(c.route.Vouch(c.ctx(patience), restarted.name, holder.name))
	c.vouch(third)
	c.write(1)
	c.verify()
}
