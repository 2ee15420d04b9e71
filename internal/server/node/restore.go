package node

import (
	"fmt"
	"io"
	"log/slog"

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
