package node

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/history"
	"example.com/freezeframe/internal/storage/objectstore"
)

// DefaultKeepLocal covers most tickets, and a night in which the archive is down.
const DefaultKeepLocal = 24 * time.Hour

// archiveWorkers is how many of a node's shards work on the archive at once.
const archiveWorkers = 3

// OpenArchive returns the archive that the configuration names, or nil. It makes no request.
func (c *Config) OpenArchive() (*history.Archive, error) {
	if c.Archive == "" {
		return nil, nil
	}
	getenv := c.Getenv
	if getenv == nil {
		getenv = os.Getenv
	}
	objects, err := objectstore.Open(c.Archive, getenv)
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	archive := history.NewArchive(objects, c.KeepLocal)
	archive.Location = c.Archive
	return archive, nil
}

// tendArchive gives each of the node's shards its rounds. It does not wait for them, as a mount that hangs would keep the node from stopping.
func (n *Node) tendArchive(ctx context.Context, host *membership.Host) {
	archive, address := n.archive, n.server.Addr()
	m, _ := host.Route().Map()
	if archive == nil {
		return
	}
	// What a trial wrote would outlast it, and no erasure or retention would ever reach that.
	archive.ReadOnly = m.Lineage.Trial
	archive.Predecessor, archive.Shards = m.Lineage.RestoredFrom.Cluster, uint32(len(m.Shards))
	archive.BackedUp, archive.Origin, archive.SameLine = m.Lineage.RestoredFrom.Taken, m.Lineage.Inherited, placement.SameLine
	archive.CallRoll(func(shard uint32) (uint32, []uint32) { return copiesOf(host, address, shard) })
	archive.Committed = func(ctx context.Context, shard uint32) (uint64, error) {
		_, index, err := host.Barrier(ctx, shard)
		return index, err
	}
	workers := make(chan struct{}, archiveWorkers)
	for sleep.For(ctx, archive.RoundEvery()) {
		for id := range uint32(host.Route().Shards()) {
			machine, current := host.Machine(id)
			if !current {
				continue
			}
			select {
			case workers <- struct{}{}:
			case <-ctx.Done():
				return
			}
			go func() {
				defer func() { <-workers }()
				machine.(*shard.Shard).TendArchive(ctx, host.Route().Cluster(), slices.Contains(host.Leading(), id))
			}()
		}
	}
}

// copiesOf gives the nodes that are to sign a shard's roll, and the one at an address.
func copiesOf(host *membership.Host, address string, shard uint32) (self uint32, nodes []uint32) {
	m, _ := host.Route().Map()
	if own := m.NodeAt(address); own != nil {
		self = uint32(own.ID)
	}
	for _, member := range m.Group(shard).Members {
		nodes = append(nodes, uint32(member.Node()))
	}
	return self, nodes
}

// CatchUp makes machines a multiraft.Incremental.
func (m machines) CatchUp(dir string, ask func(request []byte) (io.ReadCloser, error), damaged bool) error {
	return history.Options{Stopping: m.History.Stopping}.CatchUp(dir, ask, damaged)
}
