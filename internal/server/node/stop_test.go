package node_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/node"
)

// A shard cannot write its history, and so much log has come since that it has stopped applying.
func TestANodeStopsWhileASealKeepsFailing(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{SealEvery: 200 * time.Millisecond})
	m := call{id: "room", relay: "fra-3", opened: time.Now().Add(-10 * time.Minute).UnixMilli(), people: 2}
	shard := must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, m.sessions()))[0].Shard
	// No segment can be made where a folder has its name.
	var obstacles []string
	for i := range 20 {
		obstacles = append(obstacles, filepath.Join(c.configs[0].Dir, "shards", fmt.Sprint(shard), "generation-000001", fmt.Sprintf("segment-%06d", i)))
		check(t, os.MkdirAll(filepath.Join(obstacles[i], "in the way"), 0o700))
	}
	c.hold(m)
	time.Sleep(time.Second) // for a seal to begin
	// These stand in for some minutes of reports.
	filler := command.Compress(nil, append(command.NewReports(nil), bytes.Repeat([]byte{0xff}, 30<<20)...))
	for range 14 {
		brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, _ = c.nodes[0].Route.Propose(brief, shard, filler)
		cancel()
	}
	time.Sleep(time.Second) // for a tick to wait for it

	stopping, stopped := c.nodes[0], make(chan error, 1)
	c.nodes = nil
	go func() { stopped <- stopping.Close() }()
	select {
	case err := <-stopped:
		check(t, err)
	case <-time.After(patience):
		t.Error("the node does not stop")
		for _, path := range obstacles {
			check(t, os.RemoveAll(path))
		}
		check(t, <-stopped)
	}
}
