package membership_test

import (
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
)

func TestARestoredClusterGuessesNoRetention(t *testing.T) {
	const day = 24 * time.Hour
	const odd, epoch = 9*day + 123*time.Millisecond, 20_000*day + 123*time.Millisecond
	for name, test := range map[string]struct {
		kept       placement.Settings
		flag, want time.Duration
	}{
		"building up":          {kept: placement.Settings{Retention: odd}, want: placement.UnknownRetention},
		"with the old flag":    {kept: placement.Settings{Retention: odd}, flag: 7 * day, want: placement.UnknownRetention},
		"with the new flag":    {kept: placement.Settings{Retention: odd}, flag: 30 * day, want: 30 * day},
		"built up":             {kept: placement.Settings{Retention: 9 * day}, want: 9 * day},
		"nothing ever expired": {kept: placement.Settings{Retention: epoch}, want: epoch},
		"a stored setting":     {kept: placement.Settings{Retention: odd, LaneSize: 8}, want: odd},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1, func(_ *node, config *membership.Config) {
				config.Flags.Retention = test.flag
				config.Describe = func(_ membership.Machine, d *dispatch.CopyDescription) { d.KeptUnder = test.kept }
			})
			m, _ := c.nodes[0].host.Route().Map()
			c.route.Learn(m)
			warned := strings.Contains(strings.Join(c.status().Nodes[0].Warnings, " "), "--set-retention")
			if m.Settings.Retention != test.want || warned != (test.want == placement.UnknownRetention) {
				t.Errorf("the retention is %v, and warned is %t", m.Settings.Retention, warned)
			}
		})
	}
}
