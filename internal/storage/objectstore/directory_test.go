package objectstore_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/freezeframe/internal/storage/objectstore"
)

// Under the shipped unit, an operator can write the archive only with sudo.
func TestRootLeavesAnObjectAndItsLockToTheNodes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const nodes = 65533
	dir := t.TempDir()
	store, err := objectstore.Open("file://"+dir, nil)
	want(t, err, nil)
	content := func() objectstore.Content { return objectstore.Content{Size: 1, Body: strings.NewReader("x")} }
	want(t, store.Put(t.Context(), "f/owner", objectstore.Absent, content()), nil)
	want(t, os.Chown(filepath.Join(dir, "f/owner"), nodes, nodes), nil)
	old, err := store.Stat(t.Context(), "f/owner")
	want(t, err, nil)
	want(t, store.Put(t.Context(), "f/owner", old.Version, content()), nil)
	for _, name := range []string{"owner", ".lock"} {
		info, err := os.Stat(filepath.Join(dir, "f", name))
		want(t, err, nil)
		if got := info.Sys().(*syscall.Stat_t); got.Uid != nodes || got.Gid != nodes || info.Mode() != 0o600 {
			t.Errorf("%s is %d:%d %v", name, got.Uid, got.Gid, info.Mode())
		}
	}
}
