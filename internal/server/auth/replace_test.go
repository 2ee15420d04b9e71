package auth

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// docs/deployment.md installs the file as root:freezeframe with mode 0640, and runs the node in that group.
func TestARewrittenKeysFileKeepsItsReaders(t *testing.T) {
	// Only root can give a file away. Others can give it to one of their groups.
	owner, group := os.Getuid(), os.Getgid()
	if groups, _ := os.Getgroups(); owner == 0 {
		owner, group = 65533, 65534
	} else if len(groups) > 0 {
		group = groups[len(groups)-1]
	}
	dir, keys := t.TempDir(), NewFile(noon)
	path, link := filepath.Join(dir, "keys.json"), filepath.Join(dir, "link.json")
	if err := errors.Join(keys.Write(path), os.Chown(path, owner, group), os.Chmod(path, 0o640), os.Symlink(path, link), keys.Remove(Agent, "first"), keys.Write(link)); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := info.Sys().(*syscall.Stat_t); int(got.Uid) != owner || int(got.Gid) != group || info.Mode() != 0o640 {
		t.Errorf("the file is %d:%d %v, and was %d:%d", got.Uid, got.Gid, info.Mode(), owner, group)
	}
	if read, err := ReadFile(path); err != nil || read.Secret(Agent) != "" {
		t.Errorf("the file behind the link still has the key, or %v", err)
	}
}
