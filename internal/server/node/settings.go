package node

import (
	"context"
	"log/slog"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/upgrade"
)

// firstCommand starts every new shard's log, and gives it the cluster version.
func firstCommand(clusterVersion int) []byte {
	if clusterVersion < placement.VersionOfRelease4 {
		return upgrade.FirstCommand(clusterVersion)
	}
	return command.Encode(command.KindSettings, &command.Settings{ClusterVersion: clusterVersion})
}

// settings returns those that the process was given.
func (c *Config) settings() placement.Settings {
	return placement.Settings{Lateness: c.Lateness, Retention: c.Retention, LaneSize: c.LaneSize}
}

// Change makes an operator's change. New settings are in every shard's log by the time it succeeds.
func (n *Node) Change(ctx context.Context, change placement.Change) error {
	if err := n.Route.Change(ctx, change); err != nil || change.Action != placement.Configure {
		return err
	}
	m, _ := n.Route.Map()
	return n.Router.Configure(ctx, settingsOf(m))
}

// settingsOf returns what a map has to tell a shard.
func settingsOf(m *placement.Map) command.Settings {
	return command.Settings{
		ClusterVersion: m.ClusterVersion(), MapVersion: m.Version,
		Lateness: m.Settings.Lateness.Milliseconds(), Retention: m.Settings.Retention.Milliseconds(), LaneSize: m.Settings.LaneSize,
		FoundingShards: m.FoundingShards(), Shards: m.RunningShards(), RoomShards: m.RoomShards(),
	}
}

// settingsFor also says whether the shard lacks any of it.
func settingsFor(replica *shard.Shard, m *placement.Map) (wanted command.Settings, behind bool) {
	have, wanted := replica.Settings(), settingsOf(m)
	older := have.MapVersion < wanted.MapVersion
	have.MapVersion = wanted.MapVersion
	return wanted, m.Settings != placement.Settings{} && older && wanted != have
}

func keptUnder(replica *shard.Shard) placement.Settings {
	lateness, retention, laneSize := replica.KeptUnder()
	return placement.Settings{Lateness: time.Duration(lateness) * time.Millisecond, Retention: time.Duration(retention) * time.Millisecond, LaneSize: laneSize}
}

func describeShard(machine membership.Machine, d *dispatch.CopyDescription) {
	replica := machine.(*shard.Shard)
	d.KeptUnder, d.KnownShards = keptUnder(replica), replica.ShardsForRooms()
}

// warnOfIgnoredFlags says so whenever the cluster's settings come to differ from the process's flags.
func warnOfIgnoredFlags(ctx context.Context, route *dispatch.Client, flags placement.Settings) {
	for checked := (placement.Settings{}); ctx.Err() == nil; {
		m, changed := route.Map()
		if m.Settings != checked {
			for _, warning := range m.Settings.Warnings(flags) {
				slog.Warn(warning)
			}
			checked = m.Settings
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}
