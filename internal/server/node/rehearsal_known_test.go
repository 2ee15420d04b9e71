package node_test

import (
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/node"
)

// The backup names no node that the restore could ask. See journal/bugs/trial-of-the-upgrade.md.
func TestARestoreOfAnEarlierReleasesBackupBesideItsClusterIsATrial(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "takes itself for the replacement") {
		return
	}
	old := nameless(t, start(t, 1, node.Config{}).backupFile())
	if m, _ := restore(t, old, nil, 1, node.Config{}).nodes[0].Route.Map(); !m.Lineage.Trial {
		t.Error("the rehearsal takes itself for the replacement of a cluster that still runs")
	}
}

// It looks just like a replacement on new machines. See journal/trial-or-replacement.md.
func TestARehearsalThatCannotReachItsClusterRefusesThatClustersTokens(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "takes the running cluster's token") {
		return
	}
	c, now := start(t, 1, node.Config{}), time.Now()
	session := c.register(simulate(36, 3, time.Minute, time.Hour))[0]
	firewall := dialUnless(func(to string) bool { return slices.Contains(c.configs[0].Peers, to) })
	rehearsal := restore(t, c.backupFile(), nil, 1, node.Config{Dial: firewall})
	file := auth.NewFile(now)
	keysOf := func(c *cluster) *auth.Keys {
		keys := auth.NewKeys(file)
		m, _ := c.nodes[0].Route.Map()
		keys.Origin, keys.Trial = m.Origin(), m.Lineage.Trial
		return keys
	}
	if _, _, err := keysOf(rehearsal).Session(keysOf(c).Token(session, "u-1", now), now); err == nil {
		t.Error("the rehearsal takes the running cluster's token")
	}
}
