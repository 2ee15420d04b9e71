package membership

import (
	"context"
	"log/slog"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
)

// Warn has the cluster's status show these faults of the node's gateway, or of edges.
func (h *Host) Warn(warnings []string) { h.warnings.Store(&warnings) }

func (h *Host) describe(_ context.Context, cluster *uint64) (*dispatch.Description, error) {
	if err := h.route.Admit(*cluster); err != nil {
		return nil, err
	}
	d := &dispatch.Description{
		LatestClusterVersion: placement.LatestClusterVersion, OldClientsSilentFor: h.config.Server.OldClientsSilentFor(), OldEdges: h.oldEdges(),
		Flags: h.config.Flags, Faults: h.faults(), Copies: map[uint32]dispatch.CopyDescription{}, Lagging: map[uint32]dispatch.CopyDescription{},
	}
	if warnings := h.warnings.Load(); warnings != nil {
		d.Faults = append(d.Faults, *warnings...)
	}
	if h.config.Speed != nil {
		d.Speed = h.config.Speed()
	}
	h.describeTrouble(d)
	for number, g := range h.node.Groups() {
		if machine, current := g.Machine(); number != placement.Directory && machine != nil {
			described := dispatch.CopyDescription{BytesPerSecond: g.BytesPerSecond()}
			if h.config.Describe != nil {
				h.config.Describe(machine, &described)
			}
			if current {
				d.Copies[number] = described
			} else {
				d.Lagging[number] = described
			}
		}
	}
	return d, nil
}

// settle returns the map with the latest cluster version, and its first settings if it has none, or nil if the time has not come.
// A new, an upgraded and a restored cluster all get theirs here, once a current copy of every shard has been heard.
func (h *Host) settle(ctx context.Context, m *placement.Map) *placement.Map {
	nodes := h.route.Describe(ctx, m)
	var flags, inherited placement.Settings
	heard, unknown := map[uint32]bool{}, false
	for _, d := range nodes {
		if d == nil {
			continue
		}
		flags = flags.Max(d.Flags)
		for number, described := range d.Copies {
			heard[number], inherited = true, inherited.Max(described.KeptUnder)
			unknown = unknown || described.KeptUnder.RetentionWasBuildingUp()
		}
	}
	if len(heard) < len(m.Shards) {
		return nil
	}
	version := h.nextVersion(ctx, m, nodes)
	if version == m.ClusterVersion() && !m.Unsettled() {
		return nil
	}
	// The ticks in a log of release 1.0.0 give the retention, but a backup has no log.
	if unknown && m.Unsettled() && flags.Retention < inherited.Retention {
		inherited.Retention = placement.UnknownRetention
	}
	next := m.Next()
	next.Upgraded, next.Settings = version, m.Settings.Or(placement.FirstSettings(flags, inherited))
	slog.Info("the cluster takes its settings", "cluster_version", next.Upgraded,
		"lateness", next.Settings.Lateness, "retention", placement.FormatDuration(next.Settings.Retention), "lane_size", next.Settings.LaneSize)
	return next
}
