package membership_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/membership"
)

func TestPowerCutOnAllNodes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, 5, nil)
			stop := c.load()
			for range 2 {
				c.write(20)
				c.kill(c.nodes...)
				c.start(c.nodes...)
				c.verify()
			}
			stop()
			c.even(c.nodes...)
			c.verify()
		})
	}
}

// logIsCut waits until a node that was empty could not be refilled from the log alone.
func (c *cluster) logIsCut() {
	c.write(2 * checkpointEvery)
	time.Sleep(aWhile)
}

func TestEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, nil)
	cluster := c.status().Cluster
	c.logIsCut()
	stop := c.load()
	for _, n := range c.nodes {
		c.kill(n)
		n.disk = vfs.NewCrashableMem()
		c.start(n)
		c.ready(n)
	}
	stop()
	c.verify()
	c.even(c.nodes...)
	if got := c.status().Cluster; got != cluster {
		t.Errorf("the cluster is now %s, was %s", got, cluster)
	}
}

// The leader and one follower commit. The follower forgets, and meets the other
// follower, who never had the entries, while the leader is out of reach.
func TestForgetfulDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*node) *vfs.MemFS{
		"old copy": (*node).copyOfDisk,
		"empty":    func(*node) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1, nil)
			c.write(5)
			roles := c.roles()
			leader, forgetful, ignorant := roles[0], roles[1], roles[2]
			old := forget(forgetful)
			c.net.isolate(ignorant.name)
			c.write(5)
			c.kill(forgetful, leader)
			c.net.heal()
			forgetful.disk = old
			c.start(forgetful)
			c.refuses(forgetful, ignorant)
			// Until its first poll is answered, it gives that as its reason.
			c.eventually(func() error {
				if err := forgetful.readiness(); err == nil {
					t.Fatal("it is ready")
				} else if !strings.Contains(err.Error(), leader.name) {
					return fmt.Errorf("readiness does not name %s: %w", leader.name, err)
				}
				return nil
			})
			c.start(leader)
			c.write(5)
			c.verify()
		})
	}
}

// The same, but the leader still tells how far it got. It cannot write, so it can neither lead nor pass the entries on.
func TestOldCopyVotesAsIfItHadNotForgotten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	roles := c.roles()
	leader, forgetful, ignorant := roles[0], roles[1], roles[2]
	old := forgetful.copyOfDisk()
	c.net.block(leader.name, ignorant.name)
	c.write(5)
	c.kill(forgetful)
	leader.full.Store(true)
	_, _ = leader.host.Propose(c.ctx(aWhile/10), 0, []byte("meets the full disk"))
	c.refuses(leader)
	forgetful.disk = old
	c.start(forgetful)
	c.refuses(forgetful, ignorant)
	c.mend()
	c.verify()
}

// A leader that goes on believing in a follower's old acks would never send it the entries again.
func TestOldCopyUnderTheSameLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	roles := c.roles()
	old := roles[1].copyOfDisk()
	c.write(5)
	c.verify()
	c.kill(roles[1])
	roles[1].disk = old
	c.start(roles[1])
	c.ready(roles[1])
	c.kill(roles[0])
	c.write(1)
	c.verify()
}

func TestVouch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, nil)
	c.write(5)
	c.kill(c.nodes[0], c.nodes[1])
	c.start(c.nodes[1])
	c.refuses(c.nodes[1])
	if groups := must(c.route.Vouch(c.ctx(patience), c.nodes[1].name)); len(groups) != 3 {
		t.Errorf("vouched for %v, want two shards and the directory", groups)
	}
	c.write(5)
	c.verify()
}

// stop ends a node's process in good order.
func (c *cluster) stop(n *node) {
	<-n.started
	if err := n.host.Close(); err != nil {
		c.t.Error(err)
	}
	n.host = nil
	c.kill(n)
}

func TestRollingRestartWithANodeDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, nil)
	c.write(5)
	c.kill(c.nodes[0])
	stop := c.load()
	for _, n := range []*node{c.nodes[1], c.nodes[2], c.nodes[1]} {
		c.stop(n)
		c.start(n)
		c.ready(n)
		c.write(5)
	}
	c.start(c.nodes[0])
	stop()
	c.verify()
}

func TestMistakenVouch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(5)
	roles := c.roles()
	returning, forgetful, ignorant := roles[0], roles[1], roles[2]
	old, kept := forgetful.copyOfDisk(), slices.Clone(c.acked[0])
	c.net.isolate(ignorant.name)
	c.write(2 * checkpointEvery) // so that its machine holds them too
	c.kill(returning, forgetful, ignorant)
	c.net.heal()
	forgetful.disk, c.acked[0] = old, kept
	c.start(forgetful, ignorant)
	c.eventually(func() error {
		if status := c.status(); !status.Nodes[slices.Index(c.nodes, forgetful)].NeedsVouch {
			return errors.New("status does not ask for a vouch")
		}
		return nil
	})
	must(c.route.Vouch(c.ctx(patience), forgetful.name))
	must(c.route.Vouch(c.ctx(patience), ignorant.name))
	c.write(5)
	c.start(returning)
	c.ready(returning)
	c.verify()
	c.kill(forgetful)
	c.write(5)
	c.verify()
}

func TestTwoEmptyDisksNeedAnOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(5)
	c.verify()
	lost := c.nodes[:2]
	c.kill(lost...)
	for _, n := range lost {
		n.disk = vfs.NewCrashableMem()
	}
	c.start(lost...)
	c.refuses(c.nodes...)
	must(c.route.Vouch(c.ctx(patience), lost[0].name))
	c.ready(c.nodes...)
	c.verify()
}

func TestEmptyFounderDoesNotFoundAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.write(5)
	c.kill(c.nodes...)
	c.nodes[0].disk, c.nodes[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(c.nodes[:2]...)
	select {
	case <-c.nodes[0].started:
		t.Fatal("two empty founders started without the third")
	case <-time.After(aWhile):
	}
}

// corrupt flips a bit in each file under dir.
func corrupt(disk *vfs.MemFS, dir string) {
	if !must(disk.Stat(dir)).IsDir() {
		if data := must(disk.UnsafeGetFileDataBuffer(dir)); len(data) > 0 {
			data[len(data)/2] ^= 1
		}
		return
	}
	for _, name := range must(disk.List(dir)) {
		corrupt(disk, disk.PathJoin(dir, name))
	}
}

func TestDamageIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/data/log", "/data/shards", "/data/identity", "/data"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 2, nil)
			c.logIsCut()
			for _, n := range c.nodes {
				c.write(3)
				c.kill(n)
				corrupt(n.disk, path)
				c.start(n)
				c.ready(n)
			}
			c.verify()
		})
	}
}

func TestLoneNodeDoesNotHideDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, nil)
	c.write(2*checkpointEvery + 5)
	c.kill(c.nodes...)
	corrupt(c.nodes[0].disk, "/data/log")
	c.start(c.nodes...)
	c.refuses(c.nodes...)
	must(c.route.Vouch(c.ctx(patience), c.nodes[0].name))
	c.acked[0] = c.acked[0][:2*checkpointEvery]
	c.write(5)
	c.verify()
}

func TestDamagedMachineIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.logIsCut()
	host := c.roles()[0].host
	before, _, _ := host.Barrier(c.ctx(patience), 0)
	host.Damaged(0, errors.New("a bad checksum"))
	c.eventually(func() error {
		after, _, err := host.Barrier(c.ctx(patience), 0)
		if after == before {
			return errors.New("the damaged machine still serves")
		}
		return err
	})
	c.write(5)
	c.verify()
}

func TestLongAbsenceNeedsASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, func(_ *node, config *membership.Config) { config.RetainBytes = 1 })
	c.write(5)
	c.kill(c.nodes[0])
	c.logIsCut()
	stop := c.load()
	c.start(c.nodes[0])
	c.even(c.nodes...)
	stop()
	c.verify()
}

func TestFoundingFromSnapshots(t *testing.T) {
	t.Parallel()
	c := emptyCluster(t, 4, 4, nil)
	c.found(backupOf(4, "old"))
	for shard := range uint32(c.shards) {
		c.acked[shard] = []string{"old"}
	}
	c.write(3)
	c.kill(c.nodes...)
	c.nodes[0].disk = vfs.NewCrashableMem()
	c.start(c.nodes...)
	c.verify()
}
