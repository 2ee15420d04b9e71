package node_test

import (
	"testing"

	"example.com/freezeframe/internal/lib/knownbug"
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
