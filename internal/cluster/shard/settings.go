package shard

import (
	"cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
)

// settings is what a shard knows of its cluster.
type settings struct {
	Cluster command.Settings
	// LastLateness and LastRetention are what ticks gave at cluster version 1, or 0. They decide nothing in Apply.
	LastLateness, LastRetention int64
	// RestoredAt is the log time of the last backup that the shard's data has been through. Restores counts those of release 3.
	// ResumedAt is the time of the first registration since, or 0.
	Restores              int   `cbor:",omitempty"`
	RestoredAt, ResumedAt int64 `cbor:",omitempty"`
	// Splits is Restores, if the last was at lastPartingVersion.
	Splits int `cbor:",omitempty"`
	// OldRulesThrough is the last lane that was made before the rules last changed.
	OldRulesThrough uint64 `cbor:",omitempty"`
	// OldVotesUntil is the log time from which votes have counted sessions, in a shard that had lanes before.
	OldVotesUntil int64 `cbor:",omitempty"`
	// OldVotesCorrected says that a pass had corrected all the votes from before that by the time that the rules last changed.
	OldVotesCorrected bool `cbor:",omitempty"`
	Era               Era  `cbor:",omitzero"`
}

// ClusterVersion returns the cluster version that the log has given the shard so far.
// Within Apply it is the same on every replica, so it may decide what a command does.
func (s *Shard) ClusterVersion() int { return s.Settings().ClusterVersion }

// Settings returns the cluster's settings as the log has given them so far. All but the version are 0 until it has.
func (s *Shard) Settings() command.Settings { return s.settings.Load().Cluster }

// KeptUnder returns the lateness, retention and lane size that the shard's data has had, or 0 for what is not known.
func (s *Shard) KeptUnder() (lateness, retention int64, laneSize int) {
	known := s.settings.Load()
	return cmp.Or(known.Cluster.Lateness, known.LastLateness), cmp.Or(known.Cluster.Retention, known.LastRetention), known.Cluster.LaneSize
}

func (s *Shard) openSettings() {
	s.openEarlier()
	s.publishSettings()
}

func (s *Shard) publishSettings() {
	known := s.counters.Settings
	known.Cluster.ClusterVersion = s.counters.Version
	s.settings.Store(&known)
}

// raiseVersion ignores a version that the shard has reached.
func (s *Shard) raiseVersion(version int) {
	s.noteNewRules(version)
	if s.replaysBefore(erasFrom) && version >= erasFrom {
		s.noteFirstEra()
	}
	s.counters.Version = max(s.counters.Version, version)
	s.chooseVoting()
}

func (s *Shard) applySettings(c *command.Settings) (command.Result, error) {
	s.raiseVersion(c.ClusterVersion)
	switch have := &s.counters.Settings.Cluster; {
	case c.MapVersion == 0:
		have.MapVersion = 0
		s.noteRestore()
		s.noteNewLog()
	case c.MapVersion <= have.MapVersion:
	case c.RoomShards > have.RoomShards && have.RoomShards != 0 && s.frozen():
		// The backup has counted the shards. The leader proposes this again.
		s.publishSettings()
		return refused(apierr.Overloaded, "a backup is starting")
	default:
		if have.Retention == 0 {
			s.counters.Timekeeper.StartRetention(c.Retention)
		}
		*have = *c
	}
	s.publishSettings()
	return command.Result{}, nil
}

// firmClocksFrom is the cluster version from which a gateway's restart, a young shard and a raised allowance shorten no wait.
const firmClocksFrom = 6

// underSettings returns a tick with the cluster's allowances in place of its leader's.
func (s *Shard) underSettings(t watermark.Tick) watermark.Tick {
	if known := &s.counters.Settings.Cluster; known.Retention != 0 {
		t.Lateness, t.Retention = known.Lateness, s.counters.Timekeeper.Retain(t.Now, known.Retention)
	}
	if !s.replaysBefore(gatewayClocksFrom) { // or else what was late then would not be now
		t.Margin = watermark.Margin(t.Lateness)
	}
	t.Earlier = s.replaysBefore(firmClocksFrom)
	s.noteOldTick(t)
	return t
}
