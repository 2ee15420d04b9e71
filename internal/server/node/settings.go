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
)

// firstCommand starts every new shard's log, so that it never applies anything as version 1.
func firstCommand(clusterVersion int) []byte {
	return command.Encode(command.KindSettings, &command.Settings{ClusterVersion: clusterVersion})
}

// settings returns those that the process was given.
func (c *Config) settings() placement.Settings {
	return placement.Settings{Lateness: c.Lateness, Retention: c.Retention, LaneSize: c.LaneSize}
}

// settingsFor returns what a map has to tell a shard, and whether the shard lacks any of it.
func settingsFor(replica *shard.Shard, m *placement.Map) (wanted command.Settings, behind bool) {
	have := replica.Settings()
	wanted = command.Settings{
		ClusterVersion: m.ClusterVersion(), MapVersion: have.MapVersion,
		Lateness: m.Settings.Lateness.Milliseconds(), Retention: m.Settings.Retention.Milliseconds(), LaneSize: m.Settings.LaneSize,
		FoundingShards: m.FoundingShards(), Shards: m.RunningShards(), RoomShards: m.RoomShards(),
	}
	behind = m.Settings != placement.Settings{} && m.Version > have.MapVersion && wanted != have
	wanted.MapVersion = m.Version
	return wanted, behind
}

func keptUnder(replica *shard.Shard) placement.Settings {
	lateness, retention, laneSize := replica.KeptUnder()
	return placement.Settings{Lateness: time.Duration(lateness) * time.Millisecond, Retention: time.Duration(retention) * time.Millisecond, LaneSize: laneSize}
}

func describeShard(machine membership.Machine, d *dispatch.CopyDescription) {
	replica := machine.(*shard.Shard)
	d.KeptUnder, d.KnownShards = keptUnder(replica), replica.Settings().Shards
}

// warnOfIgnoredFlags says so whenever the cluster's settings come to differ from the process's flags.
func warnOfIgnoredFlags(ctx context.Context, route *dispatch.Client, flags placement.Settings) {
	for checked := (placement.Settings{}); ctx.Err() == nil; {
		m, changed := route.Map()
		if m.Settings != checked {
			for _, warning := range m.Settings.Ignored(flags) {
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
