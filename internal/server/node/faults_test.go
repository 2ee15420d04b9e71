package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/node"
)

// showsFault waits until the status says that the first node fails at some work, or with "" at none.
func (c *cluster) showsFault(work string) {
	c.t.Helper()
	c.eventually("the status shows: "+work, func() bool {
		n := c.status().Nodes[0]
		return n.Ready && n.Failing == (work != "") && strings.Contains(strings.Join(n.Warnings, "\n"), work)
	})
}

func TestStatusNamesAnArchiveThatFails(t *testing.T) {
	t.Parallel()
	archive := filepath.Join(t.TempDir(), "archive")
	check(t, os.Mkdir(archive, 0o700))
	c := start(t, 1, node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + archive, KeepLocal: time.Second})
	c.play(simulate(35, 3, time.Minute, time.Hour))
	c.archived()
	c.showsFault("")
	check(t, os.Rename(archive, archive+".away"))
	c.showsFault("it cannot keep the archive up to date")
	check(t, os.Rename(archive+".away", archive))
	c.showsFault("")
}

func TestStatusNamesAnArchiveThatIsLeftOutOrNotHandedOver(t *testing.T) {
	t.Parallel()
	config := node.Config{SealEvery: 200 * time.Millisecond, Archive: "file://" + t.TempDir(), KeepLocal: time.Second}
	c, s := start(t, 1, config), simulate(35, 3, time.Minute, time.Hour)
	c.play(s)
	c.archived()
	file := c.backupFile()
	c.down()
	c.configs[0].Archive = ""
	c.up()
	c.showsFault("started without --archive")
	c.down()

	restored := plan(t, 1, config)
	check(t, restored.found(file, nil))
	check(t, restored.despiteStalls(func() error { return restored.nodes[0].Router.Erasures.EraseRoom(restored.ctx, s.room) }))
	restored.showsFault("freezeframe hand-over")
}

// fillingDisk takes everything until it is full.
type fillingDisk struct{ full atomic.Bool }

func (d *fillingDisk) Write(line []byte) (int, error) {
	if d.full.Load() {
		return 0, syscall.ENOSPC
	}
	return len(line), nil
}

func TestStatusNamesAnAuditLogThatFails(t *testing.T) {
	t.Parallel()
	var disk fillingDisk
	c := plan(t, 1, node.Config{})
	c.configs[0].Audit = audit.New(&disk)
	check(t, c.found("", nil))
	c.showsFault("")
	disk.full.Store(true)
	if c.configs[0].Audit.Keep(c.ctx, []audit.Entry{{Action: "backup"}}) == nil {
		t.Fatal("a full disk has taken an entry")
	}
	c.showsFault("it cannot write its audit log")
	disk.full.Store(false)
	c.showsFault("")
}
