package node_test

import (
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/fanout"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

func TestDuringAnUpgradeOnlyARegistrationWithARemarkIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	c.send("weekly", firstToJoin)
	current, _ := c.nodes[0].Route.Map()
	old := *current
	old.Upgraded = placement.VersionOfRelease5 - 1
	old.Version += 1000 // so that no newer map replaces it
	route := dispatch.New(dispatch.Config{Peers: c.nodes[0].Peers, Map: &old})
	defer route.Close()
	upgrading := fanout.New(route, c.nodes[0].Peers, 0, time.Now)

	anna := annaIn("a")
	anna.JoinedAt = time.Now().UnixMilli()
	for _, anna.Remark = range []report.Remark{{LeftReason: "removed"}, {Measured: report.False}} {
		_, err := upgrading.Registrar.Register(c.ctx, "weekly", []report.Session{anna})
		if !apierr.Is(err, apierr.Unavailable) || !strings.Contains(err.Error(), "until the upgrade") {
			t.Errorf("%+v gets %v", anna.Remark, err)
		}
	}
	c.expectWithout("weekly", anna.Name)
	for _, anna.Remark = range []report.Remark{{}, {Measured: report.True}} {
		check(t, c.asTold(func() error {
			_, err := upgrading.Registrar.Register(c.ctx, "weekly", []report.Session{anna})
			return err
		}))
	}
}
