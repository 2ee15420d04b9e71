package shard

import "example.com/freezeframe/internal/cluster/shard/command"

// ClusterVersion returns the cluster version that the log has given the shard so far.
// Within Apply it is the same on every replica, so it may decide what a command does.
func (s *Shard) ClusterVersion() int { return s.Settings().ClusterVersion }

// Settings returns the cluster's settings as the log has given them so far.
func (s *Shard) Settings() command.Settings { return *s.settings.Load() }

func (s *Shard) publishSettings() {
	s.settings.Store(&command.Settings{ClusterVersion: s.counters.Version})
}

func (s *Shard) applySettings(c *command.Settings) (command.Result, error) {
	s.counters.Version = max(s.counters.Version, c.ClusterVersion)
	s.publishSettings()
	return command.Result{}, nil
}
