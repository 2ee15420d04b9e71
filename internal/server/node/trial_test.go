package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/storage/backup"
)

// besideATrial replaces a cluster's third founder, and tries a restore on that machine. The other founders still have it among their peers.
func besideATrial(t *testing.T) *cluster {
	c := start(t, 3, node.Config{})
	file, former := c.backupFile(), c.configs[2].Address
	c.join(node.Config{})
	check(t, c.nodes[0].Route.Change(c.ctx, placement.Change{Action: placement.Replace, Addr: former, Heir: c.configs[3].Address}))
	c.eventually("the node is replaced", func() bool {
		return len(c.nodes[0].Route.Nodes()) == 3 && len(c.nodes[1].Route.Nodes()) == 3 && len(c.nodes[3].Route.Nodes()) == 3
	})
	check(t, c.nodes[2].Close())
	c.configs, c.nodes = append(c.configs[:2], c.configs[3]), append(c.nodes[:2], c.nodes[3])

	trial := plan(t, 1, node.Config{})
	trial.configs[0].Address, trial.configs[0].Peers = former, nil
	check(t, trial.found(file, nil))
	return c
}

func TestAnEmptiedNodeReturnsToItsClusterBesideATrial(t *testing.T) {
	t.Parallel()
	c := besideATrial(t)
	check(t, c.nodes[1].Close())
	check(t, os.RemoveAll(c.configs[1].Dir))
	c.nodes[1] = must(node.Start(c.ctx, c.configs[1]))
	if c.nodes[1].Route.Cluster() != c.nodes[0].Route.Cluster() {
		t.Fatal("the node has joined the trial")
	}
	for _, n := range c.nodes {
		c.eventually("the nodes are ready", func() bool { return n.Ready() == nil })
	}
}

func TestAnEdgeNeverServesATrialOnAFormerNodesMachine(t *testing.T) {
	t.Parallel()
	c := besideATrial(t)
	config := node.Config{Peers: c.configs[0].Peers, Secrets: c.configs[0].Secrets}
	for range 20 {
		edge := must(node.Connect(c.ctx, config))
		check(t, edge.Close())
		if edge.Route.Cluster() != c.nodes[0].Route.Cluster() {
			t.Fatal("the edge serves the trial")
		}
	}
	c.down()
	c.expectEdgeToRefuseTrial(config)
}

func (c *cluster) expectEdgeToRefuseTrial(config node.Config) {
	c.eventually("the edge says why it waits", func() bool {
		brief, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		edge, err := node.Connect(brief, config)
		if err == nil {
			check(c.t, edge.Close())
			c.t.Fatal("an edge that hears only the trial serves it")
		}
		return strings.Contains(fmt.Sprint(err), "only a trial restore answers")
	})
}

// nameless returns a copy of a backup as a release before 4.0.0 wrote it, which does not say whose it is.
func nameless(t *testing.T, path string) string {
	return rewritten(t, path, func(m *backup.Manifest) { *m = backup.Manifest{Taken: m.Taken, FoundingShards: m.FoundingShards} })
}

// rewritten returns a copy of a backup with another manifest.
func rewritten(t *testing.T, path string, change func(*backup.Manifest)) string {
	from := must(backup.Open(path))
	defer from.Close()
	var snapshots []io.Reader
	for shard := range uint32(from.Shards) {
		snapshots = append(snapshots, must(from.Snapshot(shard)))
	}
	var content bytes.Buffer
	manifest := from.Manifest
	change(&manifest)
	check(t, backup.Write(&content, manifest, snapshots))
	check(t, os.WriteFile(path+".old", content.Bytes(), 0o600))
	return path + ".old"
}

func TestLeftoversStopBesideTheRestoreOfABackupThatNamesNoCluster(t *testing.T) {
	t.Parallel()
	old := nameless(t, start(t, 1, node.Config{}).backupFile())
	c := replace(t, old, nil, 2, node.Config{})
	leftOver := c.configs[1]
	c.down()
	c.configs = c.configs[:1]
	c.configs[0].Peers = nil
	check(t, os.RemoveAll(c.configs[0].Dir))
	check(t, c.found(old, nil))
	woken := must(node.Start(c.ctx, leftOver))
	defer woken.Close()
	c.eventually("the old node stops serving", func() bool { return woken.Route.Superseded() != nil })
}

func TestATrialLeavesNothingInTheArchive(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	config := node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + archive, KeepLocal: time.Second}
	c, s := start(t, 1, config), simulate(36, 3, time.Minute, time.Hour)
	c.play(s)
	trial := restore(t, c.backupFile(), nil, 1, config)
	// The trial has as long as the cluster takes to archive another room.
	c.play(simulate(37, 3, time.Minute, time.Hour))
	c.archived()
	if !slices.Equal(must(trial.export(s.room)), must(c.export(s.room))) {
		t.Error("the trial's room differs")
	}
	if folders := must(os.ReadDir(archive)); len(folders) != 1 {
		t.Errorf("the archive has %v", folders)
	}
}
