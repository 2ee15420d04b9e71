package launch

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// runningDir holds a link to each announced cluster's directory, named by its launcher's pid.
func runningDir() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "freezeframe", "running"), err
}

// announce is a convenience, so a missing or read-only home does not stop the cluster.
func announce(dir string) (withdraw func()) {
	running, err := runningDir()
	if err != nil || os.MkdirAll(running, 0o700) != nil {
		return func() {}
	}
	link := filepath.Join(running, strconv.Itoa(os.Getpid()))
	withdraw = func() { _ = os.Remove(link) }
	withdraw()
	_ = os.Symlink(dir, link)
	return withdraw
}

// Find returns the manifest of this user's most recently announced cluster that still runs.
func Find() (*Manifest, error) {
	running, err := runningDir()
	if err != nil {
		return nil, err
	}
	links, _ := os.ReadDir(running) // absent until a cluster has run
	var newest *Manifest
	var since time.Time
	for _, link := range links {
		pid, badName := strconv.Atoi(link.Name())
		info, gone := link.Info()
		if badName != nil || gone != nil || syscall.Kill(pid, 0) != nil || info.ModTime().Before(since) {
			continue
		}
		if m, err := ReadManifest(filepath.Join(running, link.Name())); err == nil {
			newest, since = m, info.ModTime()
		}
	}
	if newest == nil {
		return nil, errors.New("no local cluster is running")
	}
	return newest, nil
}
