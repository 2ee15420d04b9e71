package node

import (
	"context"
	"slices"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/cluster/shard"
)

// runMonitor watches the cluster's relays and rooms while this node leads shard 0.
func (n *Node) runMonitor(ctx context.Context, host *membership.Host, config Config) {
	monitor.Run(ctx, monitor.Config{Cluster: n.Router, Now: config.Now, OnDuty: func() bool {
		return n.Route.ClusterVersion() >= shard.VotesVersion && slices.Contains(host.Leading(), 0)
	}})
}
