package dispatch

import (
	"context"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
)

// Description is what the directory's leader and operators ask of a node, and routing does not need.
type Description struct {
	// OldClientsSilentFor is how long the node has run without hearing from a node or edge of release 1.0.0.
	OldClientsSilentFor time.Duration
}

// Describe asks each of a map's nodes. It gives nil for one that does not answer in time, or runs release 1.0.0.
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
