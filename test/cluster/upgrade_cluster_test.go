package cluster_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/storage/durable"
)

// The cluster.zip of each release has three nodes and, but for 1.0.0, the archive that alone holds the first room. node2 crashed after
// that room, and the other two were stopped in good order after two more, the last of which is only in their logs.
// earlier/ has node1's history from a checkpoint between node2's and its last.
type clusterFixture struct {
	Peers []string `json:"peers"`
	Rooms []served `json:"rooms"`
	// Token is of a session that has sent nothing, and Keys is the keys file that it was signed with.
	Token string `json:"token"`
	Keys  []byte `json:"keys"`
}

func (c *cluster) addFlags(flags ...string) {
	for i := range c.Nodes {
		c.Nodes[i].Command = append(c.Nodes[i].Command, flags...)
	}
}

func archiveFlags(dir string) []string { return []string{"--archive=file://" + dir, "--keep-local=0s"} }

func TestWriteAReleasesClusterFixture(t *testing.T) {
	if *releaseBinary == "" {
		t.Skip("needs -release-binary")
	}
	help, err := exec.CommandContext(t.Context(), *releaseBinary, "node", "--help").Output()
	check(t, err)
	c, out, archives := emptied(t, *releaseBinary, 3), t.TempDir(), strings.Contains(string(help), "--archive")
	c.addFlags(fixtureFlags...)
	if archives {
		c.addFlags(archiveFlags(filepath.Join(out, "archive"))...)
	}
	for i := range c.Nodes {
		check(t, c.Restart(i))
	}
	c.foundAs(*releaseBinary)
	c.restart()
	fixture := clusterFixture{Rooms: []served{c.play("first")}}
	c.backup() // seals
	if archives {
		c.awaitArchived(filepath.Join(out, "archive"))
	}
	c.Kill(2)
	c.backup()
	check(t, c.Signal(1, syscall.SIGSTOP))
	check(t, os.CopyFS(filepath.Join(out, "earlier"), os.DirFS(filepath.Join(c.Nodes[1].Dir, "shards"))))
	check(t, c.Signal(1, syscall.SIGCONT))
	fixture.Rooms = append(fixture.Rooms, c.play("sealed"))
	c.backup()
	fixture.Rooms = append(fixture.Rooms, c.play("logged"))
	fixture.Token = c.openRoom("waiting", 2).tokens[anna]
	for i, node := range c.Nodes {
		c.Terminate(i)
		fixture.Peers = append(fixture.Peers, node.Peer)
		check(t, os.CopyFS(filepath.Join(out, fmt.Sprint("node", i)), os.DirFS(node.Dir)))
	}
	fixture.Keys, err = os.ReadFile(filepath.Join(c.Dir, "keys.json"))
	check(t, err)
	text, err := json.Marshal(fixture)
	check(t, errors.Join(err, os.WriteFile(filepath.Join(out, "fixture.json"), text, 0o600)))
	content := zipped(t, func(w *zip.Writer) error { return w.AddFS(os.DirFS(out)) })
	check(t, os.WriteFile(filepath.Join(fixtureDir(t), "cluster.zip"), content, 0o644))
}

// oldCluster is a release's cluster, stopped and ready for today's binary.
type oldCluster struct {
	*cluster
	clusterFixture
	release, unzipped string
}

func stoppedCluster(t *testing.T, release string) *oldCluster {
	t.Parallel()
	c := &oldCluster{cluster: emptied(t, binary(), 3), release: release, unzipped: t.TempDir()}
	unzip(t, filepath.Join(releases, release, "cluster.zip"), c.unzipped)
	text, err := os.ReadFile(filepath.Join(c.unzipped, "fixture.json"))
	check(t, errors.Join(err, json.Unmarshal(text, &c.clusterFixture)))
	c.takeKeys()
	var addresses []string
	for i, node := range c.Nodes {
		addresses = append(addresses, c.Peers[i], node.Peer)
		if len(node.Peer) != len(c.Peers[i]) {
			t.Fatalf("%s cannot stand in the place of %s", node.Peer, c.Peers[i])
		}
	}
	// A node's name is its address, so the files that name the fixture's nodes are given this cluster's.
	for i, node := range c.Nodes {
		check(t, os.CopyFS(node.Dir, os.DirFS(filepath.Join(c.unzipped, fmt.Sprint("node", i)))))
		forgetGateways(t, node.Dir)
		for _, path := range []string{filepath.Join(node.Dir, "identity"), filepath.Join(node.Dir, "directory", "map")} {
			if content, err := durable.ReadFile(vfs.Default, path); !errors.Is(err, fs.ErrNotExist) {
				renamed := strings.NewReplacer(addresses...).Replace(string(content))
				check(t, errors.Join(err, durable.WriteFile(vfs.Default, path, []byte(renamed))))
			}
		}
	}
	c.addFlags("--archive=file://" + filepath.Join(c.unzipped, "archive"))
	return c
}

func (c *oldCluster) takeKeys() {
	path := filepath.Join(c.Dir, "keys.json")
	check(c.t, os.WriteFile(path, c.Keys, 0o600))
	keys, err := auth.ReadFile(path)
	check(c.t, err)
	c.BackendKey, c.AgentKey, c.OperatorKey = keys.Secret(auth.Backend), keys.Secret(auth.Agent), keys.Secret(auth.Operator)
	c.Token = prolonged(c.t, c.Token, keys.Secret(auth.Signing))
	c.Client, err = c.Cluster.Client()
	check(c.t, err)
}

// expectWhole has each pair of nodes serve by itself, so that no copy can differ from the others unseen.
func (c *oldCluster) expectWhole() {
	c.awaitLatestVersion()
	for i := range c.Nodes {
		c.Terminate(i)
		client := c.at(c.Nodes[(i+1)%len(c.Nodes)].URL)
		for _, want := range c.Rooms {
			r := &room{cluster: c.cluster, id: want.Room, opened: want.Opened}
			if diff := cmp.Diff(want.Recording, r.lines()); diff != "" {
				c.t.Errorf("without node %d, the recording of %s differs:\n%s", i, r.id, diff)
			}
			if v := r.verdictAt(client); v.Late != want.Late {
				c.t.Errorf("without node %d, %s has %d late reports, and had %d", i, r.id, v.Late, want.Late)
			}
		}
		c.restart(i)
	}
	c.expectRooms(c.release, c.Rooms)
	waiting := &room{cluster: c.cluster, id: "waiting", opened: time.Now().UnixMilli() - 1000, tokens: []string{anna: c.Token}}
	waiting.sendNew(anna, 0, 1, 1)
}

func (c *oldCluster) logged(node int, text string) bool {
	log, err := os.ReadFile(c.Nodes[node].Log)
	check(c.t, err)
	return strings.Contains(string(log), text)
}

func (c *oldCluster) awaitLogged(text string) {
	eventually(c.t, text, func() error {
		if !slices.ContainsFunc([]int{0, 1, 2}, func(node int) bool { return c.logged(node, text) }) {
			return errors.New("no node has logged it")
		}
		return nil
	})
}

func TestAClusterOfEveryReleaseIsConverted(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"v1.0.0", "v2.0.0", "v3.0.0", "v3.1.0", "v4.0.0-preview"} {
		t.Run(release, func(t *testing.T) {
			c := stoppedCluster(t, release)
			c.restart(0, 1, 2)
			if !c.logged(2, "fetched a snapshot") {
				t.Error("the node with older checkpoints went on from its own")
			}
			c.expectWhole()
		})
	}
}

func TestAClusterOfRelease4OrLaterOpensWithoutAConversion(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"v4.0.0", "v5.0.0"} {
		t.Run(release, func(t *testing.T) {
			c := stoppedCluster(t, release)
			c.restart(0, 1, 2)
			c.expectWhole()
			for node := range c.Nodes {
				if c.logged(node, "converting a shard") {
					t.Errorf("node %d converted a shard", node)
				}
			}
		})
	}
}

func TestAClusterWhoseCopiesAllHaveOtherCheckpointsIsConverted(t *testing.T) {
	c := stoppedCluster(t, "v3.1.0")
	shards := filepath.Join(c.Nodes[1].Dir, "shards")
	check(t, os.RemoveAll(shards))
	check(t, os.CopyFS(shards, os.DirFS(filepath.Join(c.unzipped, "earlier"))))
	c.restart(0, 1, 2)
	if kept := slices.DeleteFunc([]int{0, 1, 2}, func(node int) bool { return c.logged(node, "fetched a snapshot") }); len(kept) > 1 {
		t.Errorf("nodes %v went on from different checkpoints", kept)
	}
	c.expectWhole()
}

func TestAClusterThatLostADiskInTheStopIsConverted(t *testing.T) {
	c := stoppedCluster(t, "v3.1.0")
	check(t, os.RemoveAll(c.Nodes[0].Dir))
	c.restart(0, 1, 2)
	c.expectWhole()
}

func TestCrashesDuringAConversionLoseNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"v3.1.0", "v4.0.0-preview"} {
		t.Run(release, func(t *testing.T) { crashWhileConverting(t, stoppedCluster(t, release)) })
	}
}

func crashWhileConverting(t *testing.T, c *oldCluster) {
	for _, reached := range []string{"the earlier release has stopped", "converting a shard", "fetched a snapshot"} {
		for i := range c.Nodes {
			check(t, c.Restart(i))
		}
		c.awaitLogged(reached)
		for i := range c.Nodes {
			c.Kill(i)
		}
	}
	c.restart(0, 1, 2)
	c.expectWhole()
}

// The third node stays down, so the other two cannot tell that their disks are not old copies.
func TestAConversionWaitsForAMajorityAndThenForAVouch(t *testing.T) {
	c := stoppedCluster(t, "v3.1.0")
	files := func() []byte {
		return zipped(t, func(w *zip.Writer) error { return w.AddFS(os.DirFS(c.Nodes[0].Dir)) })
	}
	before := files()
	check(t, c.Restart(0))
	c.awaitLogged("is converted once most nodes run this one")
	if !bytes.Equal(before, files()) {
		t.Error("a node that the old cluster may still need has changed its directory")
	}
	check(t, c.Restart(2))
	for _, node := range []int{0, 2} {
		eventually(t, "a vouch", func() error {
			if _, said, code := run(t, nil, "member", "vouch", c.Nodes[node].Peer, "--url", c.Nodes[node].URL, "--keys", filepath.Join(c.Dir, "keys.json")); code != 0 {
				return errors.New(said)
			}
			return nil
		})
	}
	// The conversion needs only a majority. The version beyond that waits until every node is known to run this release.
	c.awaitVersion(placement.LeastClusterVersion)
	c.restart(1)
	c.awaitLatestVersion()
	c.expectWhole()
}
