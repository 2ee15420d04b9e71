package cluster_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/wayin"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/server/auth"
)

func TestTheVersionWaitsForAPausedEdgeOfTheReleaseBefore(t *testing.T) {
	c := stoppedCluster(t, "v5.0.0")
	keysPath := filepath.Join(c.Dir, "keys.json")
	keys, err := auth.ReadFile(keysPath)
	check(t, err)
	edge, err := rpc.NewClient(rpc.ClientConfig{Secrets: keys.Secrets(auth.Cluster)})
	check(t, err)
	defer edge.Close()
	paused, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0") // which accepts nobody
	check(t, err)
	defer paused.Close()
	signal := func(node int, body map[int]any) {
		eventually(t, "the edge's signal", func() error {
			_, err := edge.Call(t.Context(), c.Nodes[node].Peer, wayin.Method, cborenc.Marshal(body))
			return err
		})
	}

	check(t, c.Restart(0))
	signal(0, map[int]any{4: true, 5: "paused-edge", 6: "http://" + paused.Addr().String()})
	c.restart(1, 2)
	time.Sleep(8 * time.Second) // after which silence alone would have let the version rise
	c.awaitVersion(placement.LeastClusterVersion)
	eventually(t, "status to name the edge", func() error {
		if said, _, _ := run(t, nil, "status", "--url", c.Nodes[0].URL, "--keys", keysPath); !strings.Contains(said, "paused-edge") {
			return errors.New(said)
		}
		return nil
	})
	for node := range c.Nodes {
		signal(node, map[int]any{5: "paused-edge", 11: true})
	}
	check(t, paused.Close())
	c.awaitLatestVersion()
}

func TestANodeOfRelease4CanGoBackUntilItsClusterHasStopped(t *testing.T) {
	c := stoppedCluster(t, "v4.0.0")
	files := func() []byte {
		return zipped(t, func(w *zip.Writer) error { return w.AddFS(os.DirFS(c.Nodes[0].Dir)) })
	}
	before := files()
	check(t, c.Restart(0))
	c.awaitLogged("is converted once most nodes run this one")
	if !bytes.Equal(before, files()) {
		t.Error("a node that the old cluster may still need has changed its directory")
	}
}
