package node_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/server/node"
)

func (c *cluster) backupFile() string {
	var backup bytes.Buffer
	check(c.t, c.backUp(0, &backup))
	path := filepath.Join(c.t.TempDir(), "backup.zip")
	check(c.t, os.WriteFile(path, backup.Bytes(), 0o600))
	return path
}

// docs/runbook.md: "A node always starts with the same command line". The backup "is read only when the cluster is founded".
func TestARestoredNodeRestartsWithoutTheBackup(t *testing.T) {
	t.Parallel()
	source := start(t, 1, node.Config{})
	path := source.backupFile()
	restored := start(t, 1, node.Config{Restore: path})
	restored.down()
	check(t, os.Remove(path))
	restored.up()
}

func TestARestoredNodeIsRebuiltWithoutTheBackup(t *testing.T) {
	t.Parallel()
	path := start(t, 1, node.Config{}).backupFile()
	c := start(t, 3, node.Config{Restore: path})
	check(t, errors.Join(c.nodes[0].Close(), os.RemoveAll(c.configs[0].Dir), os.Truncate(path, 10)))
	c.nodes[0] = must(node.Start(c.ctx, c.configs[0]))
	c.eventually("the node votes again", func() bool { return c.nodes[0].Ready() == nil })
}

func TestNoClusterIsFoundedWithoutItsBackup(t *testing.T) {
	t.Parallel()
	config := node.Config{Dir: t.TempDir(), Address: freeAddress(t), Secrets: []string{"a secret for tests only"}, Restore: filepath.Join(t.TempDir(), "mistyped.zip")}
	if _, err := node.Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "mistyped.zip") {
		t.Errorf("the start gives %v", err)
	}
}
