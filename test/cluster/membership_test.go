package cluster_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/tools/launch"
)

func TestANodeJoinsAndAnotherIsRemoved(t *testing.T) {
	c := start(t, spread)
	l := c.openRoom("7731", 16).startLoad()
	l.advance()

	// A cluster of one, with its node killed, holds two free addresses for the newcomer.
	spare, err := launch.Spawn(launch.Config{Binary: binary(), Dir: t.TempDir(), Nodes: 1})
	check(t, err)
	t.Cleanup(spare.Stop)
	spare.Kill(0)
	newcomer := spare.Nodes[0]
	background(t, t.TempDir(), []string{"FREEZEFRAME_KEYS=" + filepath.Join(c.Dir, "keys.json")}, binary(), "node", "--data", "data",
		"--listen", strings.TrimPrefix(newcomer.URL, "http://"), "--peer-address", newcomer.Peer, "--peers", c.Nodes[1].Peer)
	eventually(t, "the newcomer", func() error { return c.Ready(t.Context(), newcomer.URL) })

	mustRun(t, "member", "remove", c.Nodes[0].Peer, "--data", c.Dir)
	eventually(t, "the copies to move", func() error {
		stdout, stderr, code := run(t, nil, "status", "--url", newcomer.URL, "--keys", filepath.Join(c.Dir, "keys.json"))
		if code != 0 || strings.Contains(stdout, c.Nodes[0].Peer) || !strings.Contains(stdout, " 0 moving") {
			return fmt.Errorf("%s%s", stdout, stderr)
		}
		return nil
	})
	// Two of the founders are now gone, so what remains depends on the newcomer's copies.
	c.Kill(0)
	c.Kill(1)
	l.advance()
	l.finish()
}

func TestClusterKeyRotatesUnderLoad(t *testing.T) {
	c := start(t, spread)
	l := c.openRoom("7731", 8).startLoad()
	for _, step := range []string{"add cluster second", "promote second", "remove cluster first"} {
		mustRun(t, append([]string{"keys", "--keys", filepath.Join(c.Dir, "keys.json")}, strings.Fields(step)...)...)
		for i := range c.Nodes {
			c.Terminate(i)
			c.restart(i)
		}
		l.advance()
	}
	l.finish()
}
