package auth

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"example.com/freezeframe/internal/storage/durable"
)

// replaceFile puts a new file in place of the one that path leads to. A process that could not read the new one,
// or that reads the old one by another name, would keep the old keys.
func replaceFile(path string, text []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := durable.CopyAccess(file.File, path); err != nil {
		return fmt.Errorf("%s is unchanged, as a new one cannot be given the same owner, group and permissions: %w", path, err)
	}
	if _, err := file.Write(text); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}
