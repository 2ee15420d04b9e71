package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
)

// Both nodes that made an erasure lose their machines. Their audit logs have been shipped elsewhere.
func TestAVouchWaitsForTheAuditLogsThatWentWithTheDisks(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3})
	const survivor = 2
	c.Kill(1) // so that the survivor is sure to have the room
	erased := c.openRoom("7731", 2)
	c.restart(1)
	operate := func(want string, wantCode int, args ...string) {
		t.Helper()
		eventually(t, fmt.Sprint(args, " to say ", want), func() error {
			stdout, stderr, code := run(t, nil, append(args, "--url", c.Nodes[0].URL, "--keys", filepath.Join(c.Dir, "keys.json"))...)
			if code != wantCode || !strings.Contains(stdout+stderr, want) {
				return fmt.Errorf("exit %d: %s", code, stdout+stderr)
			}
			return nil
		})
	}
	operate("0 with a copy behind", 0, "status")
	c.Kill(survivor)
	operate("", 0, "erase", "room", erased.id)
	for lost := range survivor {
		c.Kill(lost)
		check(t, os.RemoveAll(c.Nodes[lost].Dir))
		check(t, os.Rename(c.auditLog(lost), filepath.Join(c.Dir, fmt.Sprint("shipped", lost))))
	}
	for node := range 3 {
		check(t, c.Restart(node))
	}
	operate("member vouch", 1, "status")
	operate("", 0, "member", "vouch", "--accept-loss", c.Nodes[0].Peer, c.Nodes[1].Peer, c.Nodes[survivor].Peer)
	operate("freezeframe erase repeat --erasures", 1, "status")

	operate("give either", 2, "erase", "repeat")
	operate("too few", 1, "erase", "repeat", "--erasures", c.auditLog(0)+","+c.auditLog(1)+","+c.auditLog(survivor))
	operate("", 0, "erase", "repeat", "--erasures", filepath.Join(c.Dir, "shipped0")+","+c.auditLog(survivor))
	operate("", 0, "status")
	check(t, refusedAs(apierr.UnknownRoom, c.patiently(func() error { return errorOf(c.Export(t.Context(), erased.id, clock.Always)) })))
}
