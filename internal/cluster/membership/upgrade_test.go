package membership_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/rpc"
)

// The version rises once every node has heard no earlier release for a while, and that would lock out an old edge for good.
func TestAMissingEdgesSilenceDoesNotShowThatOldReleasesAreGone(t *testing.T) {
	t.Parallel()
	var missing atomic.Bool
	c := newCluster(t, 1, 1, func(_ *node, config *membership.Config) { config.EdgeMissing = missing.Load })
	silence := func() (told time.Duration) {
		c.eventually(func() error {
			d, err := rpc.Ask[dispatch.Description](c.ctx(patience), c.nodes[0].peers, c.nodes[0].name, dispatch.MethodDescribe, c.route.Cluster())
			if err == nil {
				told = d.OldClientsSilentFor
			}
			return err
		})
		return told
	}
	if silence() == 0 {
		t.Error("no silence is counted with every edge there")
	}
	if missing.Store(true); silence() != 0 {
		t.Error("silence is counted while an edge is missing")
	}
}
