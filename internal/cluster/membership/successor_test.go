package membership_test

import (
	"errors"
	"testing"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
)

// Whichever cluster has the version after the latest takes this release for one that it has left behind.
func TestARestoreIsNoticedByAProcessOfAnotherRelease(t *testing.T) {
	t.Parallel()
	const later = placement.LatestClusterVersion + 1
	for name, versions := range map[string]struct{ replaced, restored int }{
		"restored by a later release":    {placement.LatestClusterVersion, later},
		"restored by an earlier release": {later, placement.LatestClusterVersion},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, nil)
			restored, _ := c.nodes[0].host.Route().Map()
			c.nodes[0].server.RefuseClientsBefore(versions.restored)
			replaced := *restored
			replaced.Cluster, replaced.Upgraded = restored.Cluster+2, versions.replaced
			replaced.Lineage = placement.Lineage{Inherited: restored.Origin(), Founded: restored.Lineage.Founded - 1}

			peers := must(rpc.NewClient(rpc.ClientConfig{Secrets: secrets, Dial: c.net.dialer("old")}))
			defer peers.Close()
			old := dispatch.New(dispatch.Config{Peers: peers, Map: &replaced})
			defer old.Close()
			c.eventually(func() error {
				if old.Superseded() == nil {
					return errors.New("the process of the replaced cluster still serves")
				}
				return nil
			})
		})
	}
}
