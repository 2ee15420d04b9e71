package node_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

const founders = 2

// outgrown returns a cluster that has so many members beside its founders, and a room.
func outgrown(t *testing.T, members int, restore string) *cluster {
	c := start(t, founders, node.Config{Restore: restore})
	must(c.nodes[0].Router.Register(c.ctx, "saved", []report.Session{{ID: "s", Participant: "u"}}))
	for range members {
		c.join(node.Config{})
	}
	for _, founder := range c.configs[:founders] {
		c.eventually("the founder has noted another member", func() bool {
			_, err := os.Stat(founder.Dir + ".peers")
			return err == nil
		})
	}
	return c
}

func (c *cluster) emptyFounders() {
	c.down()
	for _, founder := range c.configs[:founders] {
		check(c.t, os.RemoveAll(founder.Dir))
	}
}

// wantNoFounding starts the founders alone.
func (c *cluster) wantNoFounding(wait time.Duration) {
	unheard, cancel := context.WithTimeout(c.ctx, wait)
	defer cancel()
	var starting errgroup.Group
	for _, founder := range c.configs[:founders] {
		starting.Go(func() error {
			n, err := node.Start(unheard, founder)
			if err != nil {
				return nil //nolint:nilerr // it has waited, as it should
			}
			c.t.Error("it founded a second cluster")
			return n.Close()
		})
	}
	check(c.t, starting.Wait())
}

func TestTheEmptiedFoundersOfAGrownClusterFindIt(t *testing.T) {
	t.Parallel()
	c := outgrown(t, 3, "")
	for _, founder := range c.configs[:founders] {
		check(t, c.nodes[founders].Route.Change(c.ctx, placement.Change{Action: placement.Drain, Addr: founder.Address}))
	}
	c.eventually("the founders hold nothing", func() bool {
		status := c.status()
		return !slices.ContainsFunc(status.Shards, func(s dispatch.ShardStatus) bool {
			return s.Moving || slices.ContainsFunc(s.Replicas, func(addr string) bool { return slices.Contains(c.configs[0].Peers, addr) })
		})
	})
	c.eventually("the directory has left them too", func() bool {
		m, _ := c.nodes[founders].Route.Map()
		return !m.Group(placement.Directory).Moving() && !slices.ContainsFunc(c.nodes[founders].Route.Replicas(placement.Directory),
			func(addr string) bool { return slices.Contains(c.configs[0].Peers, addr) })
	})
	c.emptyFounders()

	c.wantNoFounding(3 * time.Second)
	if c.up(); len(must(c.export("saved"))) != 1 {
		t.Error("the room has lost its session")
	}
}

// The other member is down, and the founders' machines are new.
func TestFoundersOnNewMachinesFoundNoSecondCluster(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "it founded a second cluster") {
		return
	}
	c := outgrown(t, 1, "")
	c.emptyFounders()
	for _, founder := range c.configs[:founders] {
		check(t, os.Remove(founder.Dir+".peers"))
	}
	c.wantNoFounding(patience)
}

func TestTheFoundersOfAGrownClusterCanStillRestoreABackup(t *testing.T) {
	t.Parallel()
	c := outgrown(t, 1, "")
	backup := c.backupFile()
	c.emptyFounders()
	c.configs = c.configs[:founders]
	for i := range c.configs {
		c.configs[i].Restore = backup
	}
	if c.up(); len(must(c.export("saved"))) != 1 {
		t.Error("the room has lost its session")
	}
}

func TestAFounderThatCouldForgetItsClusterIsWarnedOf(t *testing.T) {
	t.Parallel()
	c := start(t, founders, node.Config{})
	check(t, os.MkdirAll(c.configs[0].Dir+".peers/in the way", 0o700))
	c.join(node.Config{})
	c.eventually("the status says which --peers to give, of that founder alone", func() bool {
		var warned []string
		for _, n := range c.status().Nodes {
			if strings.Contains(strings.Join(n.Warnings, " "), "restart it with --peers "+c.configs[founders].Address) {
				warned = append(warned, n.Addr)
			}
		}
		return slices.Equal(warned, []string{c.configs[0].Address})
	})
}

func TestANodeThatJoinsSaysThatItsBackupWasNotRestored(t *testing.T) {
	t.Parallel()
	backup := start(t, 1, node.Config{}).backupFile()
	c := start(t, 1, node.Config{Restore: backup})
	c.join(node.Config{Restore: backup})
	c.eventually("only the node that has joined is warned of", func() bool {
		nodes := c.status().Nodes
		unused := func(n dispatch.NodeStatus) bool {
			return strings.Contains(strings.Join(n.Warnings, " "), "--restore was not used")
		}
		return len(nodes) == 2 && nodes[0].Reachable && !unused(nodes[0]) && unused(nodes[1])
	})
}
