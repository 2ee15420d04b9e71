package shard_test

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// raiseTo gives every shard a cluster version, and leaves its other settings.
func (r *rig) raiseTo(version int) *rig {
	for _, s := range r.shards {
		s.do(command.KindSettings, &command.Settings{ClusterVersion: version})
	}
	return r
}

// atEachVersion runs a test at every cluster version that counts votes.
func atEachVersion(t *testing.T, test func(t *testing.T, version int)) {
	t.Helper()
	for version := 2; version <= placement.LatestClusterVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}
