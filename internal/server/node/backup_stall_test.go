package node_test

import (
	"io"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/node"
)

// The stall begins as the shards are being frozen, and is longer than an export would wait.
func TestABackupOutlastsAStall(t *testing.T) {
	t.Parallel()
	const stall = 2200 * time.Millisecond
	c := start(t, 1, node.Config{})
	// A loaded machine can make one stall too long, but without patience no backup outlasts any.
	c.eventually("a backup outlasts a stall", func() bool {
		var links cutLinks
		remote := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.configs[0].Secrets, Dial: links.dial}))
		defer remote.Close()
		c.eventually("the clock is trusted", remote.ClockTrusted)
		links.armed.Store(true)
		outcome := make(chan error, 1)
		go func() { outcome <- remote.Router.Backups.Backup(c.ctx, io.Discard) }()
		c.eventually("the stall begins", func() bool { return !links.armed.Load() || len(outcome) > 0 })
		if links.armed.Swap(false) {
			return false
		}
		time.Sleep(stall)
		links.cut.Unlock()
		return <-outcome == nil
	})
}
