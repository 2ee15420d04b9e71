package node

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/storage/backup"
)

// Founder takes `freezeframe init` to a node whose Start is waiting for a cluster.
type Founder struct {
	dir     string
	cluster membership.Founder
}

// NewFounder returns a Founder for the node with this data directory.
func NewFounder(dir string) *Founder { return &Founder{dir: dir} }

// Found is membership.Founder's. restore, if not nil, gives the bytes of a backup, and the erasures that it may lack.
func (f *Founder) Found(ctx context.Context, as placement.Purpose, restore func() (backup io.Reader, erasures []byte, err error)) (membership.Predecessor, error) {
	if restore == nil {
		return f.cluster.Found(ctx, nil)
	}
	var spool *os.File
	defer func() { _ = spool.Close() }()
	return f.cluster.Found(ctx, func() (*membership.Backup, error) {
		stream, erasures, err := restore()
		if err != nil {
			return nil, err
		}
		// A backup is read from its end, so it needs a file. One without a name leaves nothing behind in a crash.
		spool, err = os.CreateTemp(f.dir, "backup")
		if err != nil {
			return nil, cannotReceive(err)
		}
		if err := os.Remove(spool.Name()); err != nil {
			return nil, cannotReceive(err)
		}
		size, err := io.Copy(spool, stream)
		if err != nil {
			return nil, cannotReceive(err)
		}
		from, err := describeBackup(spool, size, erasures)
		if err != nil {
			return nil, apierr.New(apierr.Invalid, "the backup cannot be restored: %v", err)
		}
		from.As = as
		return from, nil
	})
}

func cannotReceive(err error) error {
	return apierr.New(apierr.Unavailable, "the node could not store the backup: %v", err)
}

func describeBackup(file io.ReaderAt, size int64, erasures []byte) (*membership.Backup, error) {
	from, err := backup.Read(file, size)
	if err != nil {
		return nil, err
	}
	owed, err := erasure.DecodeOwed(erasures)
	if err != nil {
		return nil, fmt.Errorf("its erasures are damaged: %w", err)
	}
	members := owed.Nodes
	if len(members) == 0 {
		members = from.Members
	}
	refers, err := from.RefersToArchive()
	return &membership.Backup{
		Source: placement.Source(from.Source()), Origin: from.Origin, TokenOrigin: from.TokenOrigin, LaterTokenOrigin: owed.TokenOrigin,
		Members: slices.Sorted(slices.Values(members)), Host: from.Host, OtherNodes: slices.Concat(from.Members, owed.NodesBeside),
		Shards: from.Shards, FoundingShards: from.FoundingShards, Snapshot: from.Snapshot,
		Needs: membership.Needs{Archive: refers, Edges: from.Edges}, Erasures: erasures,
	}, err
}

// beforeRestore readies the node for its shards of a backup.
func (n *Node) beforeRestore(needs membership.Needs) error {
	if needs.Archive && n.archive == nil {
		return apierr.New(apierr.Invalid, "the backup leaves most reports to an archive: start node %s with the --archive of the cluster that it was taken from", n.server.Addr())
	}
	if needs.Edges > 0 {
		n.Watch.AwaitEdges() // so that no window closes before one has been restarted
	}
	return nil
}

// awaitRestore keeps an edge from serving until a restored cluster has applied its erasures.
func (n *Node) awaitRestore(ctx context.Context) error {
	for {
		m, changed := n.Route.Map()
		if m.Restoring == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
}
