package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/tools/launch"
)

// One node is dead and another comes back empty. The operator does what status says.
func TestAnEmptiedNodeBesideADeadOneNeedsItsLossAccepted(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3})
	const dead, emptied, whole = 0, 1, 2
	c.Kill(emptied)
	c.Kill(dead)
	check(t, os.RemoveAll(c.Nodes[emptied].Dir))
	check(t, c.Restart(emptied))
	operate := func(args ...string) (string, int) {
		stdout, stderr, code := run(t, nil, append(args, "--url", c.Nodes[whole].URL, "--keys", filepath.Join(c.Dir, "keys.json"))...)
		return stdout + stderr, code
	}
	until := func(want string, wantCode int, args ...string) {
		t.Helper()
		eventually(t, fmt.Sprint(args, " to say ", want), func() error {
			if said, code := operate(args...); code != wantCode || !strings.Contains(said, want) {
				return fmt.Errorf("exit %d: %s", code, said)
			}
			return nil
		})
	}
	peer := c.Nodes[emptied].Peer
	until("  freezeframe member vouch --accept-loss "+peer+"\n", 1, "status")
	until("has lost data", 1, "member", "vouch", peer)
	until("", 0, "member", "vouch", "--accept-loss", peer)
	until(" 0 without a leader", 1, "status")
	c.restart(dead)
	until(" 0 without a leader", 0, "status")
}
