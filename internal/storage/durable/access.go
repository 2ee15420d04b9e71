package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// CopyAccess gives a file the owner, group and permissions of the one that it is to replace, if there is one.
func CopyAccess(to *os.File, from string) error {
	old, err := os.Stat(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	if err := errors.Join(to.Chown(int(owner.Uid), int(owner.Gid)), to.Chmod(old.Mode().Perm())); err != nil {
		return err
	}
	const aclName, mostACLBytes = "system.posix_acl_access", 64 << 10
	acl := make([]byte, mostACLBytes)
	if size, err := unix.Getxattr(from, aclName, acl); err == nil {
		return unix.Fsetxattr(int(to.Fd()), aclName, acl[:size], 0)
	}
	return nil
}
