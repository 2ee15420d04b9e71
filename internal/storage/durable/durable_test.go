package durable_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/freezeframe/internal/storage/durable"
)

func failing(disk vfs.FS, kind errorfs.OpKind, path string, err error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && op.Path == path {
			return err
		}
		return nil
	}))
}

func survives(t *testing.T, disk *vfs.MemFS, dir string) {
	t.Helper()
	if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat(dir); err != nil {
		t.Errorf("after a power cut: %v", err)
	}
}

func TestRemoveDirDoesNotTakeAFailureForAbsence(t *testing.T) {
	disk := vfs.NewMem()
	if err := errors.Join(durable.RemoveDir(disk, "/shard"), durable.MakeDir(disk, "/shard")); err != nil {
		t.Fatal(err)
	}
	if err := durable.RemoveDir(failing(disk, errorfs.OpStat, "/shard", syscall.EIO), "/shard"); !errors.Is(err, syscall.EIO) {
		t.Errorf("the directory is still there, and RemoveDir gave %v", err)
	}
}

func TestMakeDirCanBeRetried(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if durable.MakeDir(failing(disk, errorfs.OpOpenDir, "/data", syscall.EIO), "/data/shard") == nil {
		t.Fatal("the failure was not reported")
	}
	if err := durable.MakeDir(disk, "/data/shard"); err != nil {
		t.Fatal(err)
	}
	survives(t, disk, "/data/shard")
}

func TestSyncPathKeepsADirectoryThatAnotherMade(t *testing.T) {
	disk := vfs.NewCrashableMem()
	err := errors.Join(durable.MakeDir(disk, "/var"), disk.MkdirAll("/var/lib/freezeframe", 0o700),
		durable.SyncPath(failing(disk, errorfs.OpOpenDir, "/", syscall.EACCES), "/var/lib/freezeframe/"))
	if err != nil {
		t.Fatal(err)
	}
	survives(t, disk, "/var/lib/freezeframe")
}
