package dispatch

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/cpuspeed"
)

// Description is what the directory's leader and operators ask of a node, and routing does not need.
type Description struct {
	// LatestClusterVersion is the latest that the node knows.
	LatestClusterVersion int
	// OldClientsSilentFor is how long the node has run without hearing from a node or edge of an earlier release.
	OldClientsSilentFor time.Duration
	// OldEdges names the edges that may run an earlier release and have not said goodbye, whether or not they are heard.
	OldEdges []string `cbor:",omitempty"`
	// Flags are the settings that the node was started with.
	Flags placement.Settings
	// NeedsVouch means that some copy waits for an absent peer, or for an operator.
	NeedsVouch bool
	// LostData means that some such copy has lost data which the absent peer may hold.
	LostData bool
	// ReliesOn has the addresses of the absent nodes that a vouch must name as stopped.
	ReliesOn []string `cbor:",omitempty"`
	// Halted counts the copies that a panic has stopped.
	Halted int
	// Faults describes the work that fails, though the node serves.
	Faults []string
	// Warnings are for the operator.
	Warnings []string
	// Speed is zero from a node that has just started.
	Speed cpuspeed.Speed `cbor:",omitzero"`
	// Copies has those that are current, by shard.
	Copies map[uint32]CopyDescription
	// Lagging has the others that are open. On overloaded nodes no copy is current, and the cluster must still be able to grow.
	Lagging map[uint32]CopyDescription
}

// Upgraded reports whether the node answered, and runs this release.
func (d *Description) Upgraded() bool {
	return d != nil && d.LatestClusterVersion >= placement.LatestClusterVersion
}

// CopyDescription is a node's account of its copy of a shard.
type CopyDescription struct {
	// KeptUnder is the settings that the shard's data has had, as far as they are known.
	KeptUnder placement.Settings
	// KnownShards is how many shards its log has told it of.
	KnownShards int
	// BytesPerSecond is how fast its log has grown of late.
	BytesPerSecond float64
}

// LoadOf returns each shard's load as its copies describe it.
func LoadOf(m *placement.Map, nodes []*Description) placement.Load {
	load := make(placement.Load, len(m.Shards))
	for _, d := range nodes {
		for shard := range load {
			if d != nil {
				load[shard] = max(load[shard], d.Copies[uint32(shard)].BytesPerSecond)
			}
		}
	}
	return load
}

// SpeedsOf returns the speeds in the descriptions of a map's nodes.
func SpeedsOf(m *placement.Map, nodes []*Description) placement.Speeds {
	speeds := placement.Speeds{}
	for i, d := range nodes {
		if d != nil {
			speeds[m.Nodes[i].ID] = d.Speed
		}
	}
	return speeds
}

// Describe asks each of a map's nodes. It gives nil for one that does not answer in time.
func (c *Client) Describe(ctx context.Context, m *placement.Map) []*Description {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	all := make([]*Description, len(m.Nodes))
	var calls sync.WaitGroup
	for i, node := range m.Nodes {
		calls.Go(func() {
			if d, err := rpc.Ask[Description](ctx, c.config.Peers, node.Addr, MethodDescribe, m.Cluster); err == nil {
				all[i] = d
			}
		})
	}
	calls.Wait()
	return all
}
