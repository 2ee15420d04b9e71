package membership_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/storage/wal"
)

// While b is down, c is drained and its copy moves to d. Then d goes down, a loses its disk, and b returns. The shard waits for d.
// Nobody vouches for anything. When --dead-after has passed, it must still be waiting, or have all that a and d acknowledged.
func TestDeadAfterDoesNotEndTheWaitOfAnEmptiedCopy(t *testing.T) {
	t.Parallel()
	const deadAfter = 15 * time.Second
	c := newCluster(t, 7, 1, func(_ *node, config *membership.Config) { config.DeadAfter = deadAfter })
	holders := func() (nodes []*node) {
		for _, name := range c.status().Shards[0].Replicas {
			nodes = append(nodes, c.named(name))
		}
		return nodes
	}
	first := holders() // with seven founders, the directory is on others
	a, b, drained := first[0], first[1], first[2]
	c.write(5)
	c.kill(b)
	c.change(placement.Change{Action: placement.Drain, Addr: drained.name})
	c.eventually(func() error {
		if now := holders(); slices.Contains(now, drained) || len(now) != 3 {
			return errors.New("the copy has not moved")
		}
		return nil
	})
	d := slices.DeleteFunc(holders(), func(n *node) bool { return n == a || n == b })[0]
	c.write(5)
	c.kill(a, d)
	a.disk = vfs.NewCrashableMem()
	c.start(a, b)
	c.refuses(a, b)

	c.eventually(func() error {
		c.status()
		if m, _ := c.route.Map(); !slices.ContainsFunc(m.Shards[0].Leaving, func(r placement.ReplicaID) bool { return m.Node(r.Node()).Addr == d.name }) {
			return errors.New("the directory has not given the dead node up")
		}
		return nil
	})
	if err := c.try(c.ctx(2*aWhile), 0); err == nil {
		t.Errorf("the shard takes writes again, though %s is still down and nobody has vouched", d.name)
		_, _ = c.read(c.ctx(aWhile), b.host, 0) // fails the test if it lacks an acknowledged item
	}
}

// A dead node is being replaced. Meanwhile another is stopped in good order and started again.
func TestAPlannedRestartWhileADeadNodeIsReplaced(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{500, 900, 1300, 1700} {
		t.Run(fmt.Sprint(after*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 12, nil)
			c.write(5)
			dead, restarted := c.nodes[0], c.nodes[1]
			c.kill(dead)
			c.change(placement.Change{Action: placement.Replace, Addr: dead.name, Heir: c.join().name})
			time.Sleep(after * time.Millisecond)
			c.stop(restarted)
			c.start(restarted)
			c.ready(restarted)
			c.forgotten(dead)
			c.verify()
		})
	}
}

// A copy that is being moved away is one of three voters until the new one has been filled. Its node loses its disk meanwhile.
// The runbook's rule is to restart one node at a time, and to wait until it is ready.
func TestANodeIsNotReadyWhileItsLeavingVoterIsEmpty(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	c := newCluster(t, 4, 1, func(_ *node, config *membership.Config) {
		config.RetainBytes, config.Machines = 1, unfetchable{config.Machines, &slow}
	})
	roles := c.roles()
	next, leaving := roles[1], roles[2]
	c.logIsCut()
	c.eventually(func() error { // or the new copy could be filled from the log
		for _, n := range roles {
			if logs := must(wal.Open(n.copyOfDisk(), "/data/log", wal.Options{Stepped: true})); logs.Logs()[0].State().Base == 0 {
				return errors.Join(errors.New("the log is not cut"), logs.Close(), c.try(c.ctx(patience), 0))
			}
		}
		return nil
	})
	slow.Store(true)
	c.change(placement.Change{Action: placement.Drain, Addr: leaving.name})
	c.eventually(func() error {
		if len(c.status().Shards[0].Replicas) < 4 {
			return errors.New("the move has not begun")
		}
		return nil
	})
	<-c.ctx(aWhile).Done() // for the new copy to become a learner
	c.kill(leaving)
	leaving.disk = vfs.NewCrashableMem()
	c.start(leaving)
	<-leaving.started
	for watch := c.ctx(2 * aWhile); watch.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if leaving.readiness() != nil {
			continue
		}
		if machine, _ := leaving.host.Machine(0); machine == nil || len(machine.(*list).items()) < len(c.acked[0]) {
			if slices.Contains(c.status().Shards[0].Replicas, leaving.name) {
				t.Fatalf("%s is ready, and its voter is empty", leaving.name)
			}
		}
	}
	slow.Store(false)
	c.ready(leaving)
	c.stop(next)
	c.write(1)
	c.start(next)
	c.even(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == leaving })...)
	c.verify()
}
