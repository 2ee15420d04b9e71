package membership

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
)

const (
	methodCommitVersion = "cluster.commit-version"
	// oldClientsGoneAfter is how long no node may have heard from an earlier release before the cluster version rises.
	// In that time a node that has just started learns from the others which edges are missed.
	oldClientsGoneAfter = 5 * time.Second
)

// nextVersion returns the cluster version that the next map may have.
func (h *Host) nextVersion(ctx context.Context, m *placement.Map, nodes []*dispatch.Description) int {
	switch version := m.ClusterVersion(); {
	case version == placement.LatestClusterVersion:
		return version
	case m.RunningShards() < len(m.Shards):
		return version // all copies of a forming shard must start its log with the same version, whichever map they have
	case version < placement.LeastClusterVersion:
		return placement.LeastClusterVersion // no earlier process is served, so none is waited for
	case h.leaveOldRelease(ctx, m, nodes):
		return placement.LatestClusterVersion
	default:
		return version
	}
}

// leaveOldRelease reports whether the cluster version may rise, because no process runs an earlier release.
// Every node first marks its directory, so that none can go back to one between the check and the new map.
func (h *Host) leaveOldRelease(ctx context.Context, m *placement.Map, nodes []*dispatch.Description) bool {
	if slices.ContainsFunc(nodes, holdsVersion) {
		return false
	}
	var calls errgroup.Group
	for _, n := range m.Nodes {
		calls.Go(func() error {
			_, err := rpc.Ask[struct{}](ctx, h.config.Peers, n.Addr, methodCommitVersion, struct{}{})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		slog.Warn("cannot raise the cluster version yet", "err", err)
		return false
	}
	return true
}

// oldEdges names those that the version waits for. After an upgrade that took a stop, none of the earlier release would be served anyway.
func (h *Host) oldEdges() []string {
	if m, _ := h.route.Map(); h.config.OldEdges == nil || h.tookAStop || m.ClusterVersion() == placement.LatestClusterVersion {
		return nil
	}
	return h.config.OldEdges()
}

func holdsVersion(d *dispatch.Description) bool {
	return !d.Upgraded() || d.OldClientsSilentFor < oldClientsGoneAfter || len(d.OldEdges) > 0
}

func (h *Host) commitVersion(context.Context, *struct{}) (struct{}, error) {
	return struct{}{}, h.remember(func(id *identity) { id.Format = placement.LatestClusterVersion })
}

// shutOutOld keeps a release from joining, voting and serving, once the cluster has left it behind.
func (h *Host) shutOutOld(m *placement.Map) {
	h.config.Server.RefuseClientsBefore(m.ClusterVersion())
}
