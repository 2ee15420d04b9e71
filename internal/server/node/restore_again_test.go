package node_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/node"
)

// restoredAndGrown returns a cluster whose founders are empty and keep their --restore, and whose third node has stopped.
// With replace, that path has a later backup, which has the room "saved".
func restoredAndGrown(t *testing.T, replace bool) *cluster {
	path := start(t, 1, node.Config{}).backupFile()
	c := outgrown(t, 1, path)
	if replace {
		check(t, os.Rename(c.backupFile(), path))
	}
	c.emptyFounders()
	return c
}

// wantRefusal starts some nodes together, and wants each to fail with the text.
func (c *cluster) wantRefusal(configs []node.Config, text string) {
	var starting sync.WaitGroup
	for _, config := range configs {
		starting.Go(func() {
			if n, err := node.Start(c.ctx, config); err == nil {
				c.t.Errorf("node %s has started: %v", config.Address, n.Close())
			} else if !strings.Contains(err.Error(), text) {
				c.t.Error(err)
			}
		})
	}
	starting.Wait()
}

// The regular job may have replaced the file, and the third node may only be down. Only the operator knows.
func TestALaterBackupUnderTheSamePathIsRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := restoredAndGrown(t, true)
	c.configs = c.configs[:founders]
	c.wantRefusal(c.configs, ".peers on every founder")
	for _, founder := range c.configs {
		check(t, os.Remove(founder.Dir+".peers"))
	}
	if c.up(); len(must(c.export("saved"))) != 1 {
		t.Error("the room has lost its session")
	}
}

func TestALaterBackupIsRestoredOnceEveryNodeIsEmpty(t *testing.T) {
	t.Parallel()
	c := restoredAndGrown(t, true)
	check(t, os.RemoveAll(c.configs[founders].Dir))
	if c.up(); len(must(c.export("saved"))) != 1 {
		t.Error("the room has lost its session")
	}
}

func TestTheSameBackupIsRestoredOnceEveryNodeIsEmpty(t *testing.T) {
	t.Parallel()
	c := restoredAndGrown(t, false)
	check(t, os.RemoveAll(c.configs[founders].Dir))
	c.up()
	if lines, err := c.export("saved"); err == nil {
		t.Errorf("the backup has no such room, and the cluster has %q", lines)
	}
}

func TestFoundersThatKeptTheirRestoreFoundNoSecondCluster(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"the same backup": false, "a later backup, and a member that is silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := restoredAndGrown(t, silent)
			if silent {
				defer must(new(net.ListenConfig).Listen(c.ctx, "tcp", c.configs[founders].Address)).Close()
			}
			c.wantRefusal(c.configs[:founders], ".peers on every founder")
		})
	}
}

// A proxy that has lost its way to a member accepts each connection, and closes it.
func TestAMemberWhoseConnectionsAreClosedIsNotTakenForGone(t *testing.T) {
	t.Parallel()
	c := restoredAndGrown(t, true)
	proxy := must(new(net.ListenConfig).Listen(c.ctx, "tcp", c.configs[founders].Address))
	defer proxy.Close()
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			_ = conn.Close()
		}
	}()
	c.wantRefusal(c.configs[:founders], ".peers on every founder")
}

func TestFoundersThatKeptTheirRestoreFindTheirCluster(t *testing.T) {
	t.Parallel()
	c := outgrown(t, 1, start(t, 1, node.Config{}).backupFile())
	c.eventually("the third node has its copies", func() bool {
		m, _ := c.nodes[0].Route.Map()
		return !m.Moving() && len(m.Shards[0].Members) == placement.Copies
	})
	m, _ := c.nodes[0].Route.Map()
	check(t, os.Rename(c.backupFile(), c.configs[0].Restore))
	c.emptyFounders()
	c.nodes = []*node.Node{must(node.Start(c.ctx, c.configs[founders]))}
	for _, founder := range c.configs[:founders] {
		n := must(node.Start(c.ctx, founder))
		c.nodes = append(c.nodes, n)
		if found, _ := n.Route.Map(); found.Cluster != m.Cluster {
			t.Error("it founded a second cluster")
		}
	}
}

func TestFoundersRefuseARestoreWhileAnOldNodeRuns(t *testing.T) {
	t.Parallel()
	c := outgrown(t, 1, "")
	backup, old := c.backupFile(), c.nodes[founders]
	for i := range founders {
		check(t, errors.Join(c.nodes[i].Close(), os.RemoveAll(c.configs[i].Dir)))
		c.configs[i].Restore = backup
	}
	c.configs, c.nodes = c.configs[:founders], []*node.Node{old}
	c.wantRefusal(c.configs, "stop and empty those nodes")
	c.down()
	if c.up(); len(must(c.export("saved"))) != 1 {
		t.Error("the room has lost its session")
	}
}
