package node

import (
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/ingest/presence"
	"example.com/freezeframe/internal/storage/backup"
)

// offerBackup has the cluster start from the backup, if it is founded now. A node keeps its command line
// long after that, so a backup that is gone or unfit stops nothing else. Call done once the node has joined.
func (c *Config) offerBackup(hosting *membership.Config, watch *presence.Watch) (done func()) {
	if c.Restore == "" {
		return func() {}
	}
	from, err := c.openBackup()
	if err != nil {
		slog.Warn("cannot use the backup of --restore, which matters only if the cluster is to be founded", "error", err)
		hosting.CannotFound = err
		return func() {}
	}
	hosting.Shards, hosting.FoundingShards = from.Shards, from.FoundingShards
	hosting.Seed = func(shard uint32) (io.ReadCloser, error) {
		watch.Expect(from.Edges) // so no window closes before they have been restarted
		return from.Snapshot(shard)
	}
	return func() { _ = from.Close() }
}

// watchRestore returns a function that warns, after the start, if an empty node has joined a cluster and so left its backup unused.
func (c *Config) watchRestore(hosting *membership.Config) (warnings func() []string) {
	var unused atomic.Bool
	if seed := hosting.Seed; seed != nil {
		unused.Store(peersNote{dir: c.Dir}.emptied())
		hosting.Seed = func(shard uint32) (io.ReadCloser, error) {
			unused.Store(false)
			return seed(shard)
		}
	}
	return func() []string {
		if !unused.Load() {
			return nil
		}
		warning := "its --restore was not used, as it has joined a cluster that still runs. To restore the backup instead, vouch for nothing, stop and empty every node, and start the founders again"
		slog.Warn(warning, "node", c.Address)
		return []string{warning}
	}
}

func (c *Config) openBackup() (*backup.File, error) {
	from, err := backup.Open(c.Restore)
	if err != nil {
		return nil, err
	}
	refers, err := from.RefersToArchive()
	if refers && c.Archive == "" {
		err = fmt.Errorf("%s leaves most reports to an archive: give the --archive of the cluster that it was taken from", c.Restore)
	}
	if err != nil {
		_ = from.Close()
		return nil, err
	}
	return from, nil
}
