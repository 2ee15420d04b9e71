package node_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/node"
)

// takesTokensOf reports whether c would take another cluster's tokens if they had the same keys.
func (c *cluster) takesTokensOf(other *placement.Map) bool {
	now := time.Now()
	file := auth.NewFile(now)
	keysOf := func(m *placement.Map) *auth.Keys {
		keys := auth.NewKeys(file)
		keys.ServeCluster(m)
		return keys
	}
	own, _ := c.nodes[0].Route.Map()
	_, _, err := keysOf(own).Session(keysOf(other).Token(command.Address{}, "u-1", now), now)
	return err == nil
}

// restoreGives tries a restore on a new node. It returns whether that takes the old cluster's tokens, or the refusal.
func restoreGives(t *testing.T, old *placement.Map, backup string, as placement.Purpose, config node.Config) string {
	c := plan(t, 1, config)
	defer c.down()
	c.restoreAs = as
	if config.Secrets != nil {
		c.configs[0].Secrets = config.Secrets
	}
	if err := c.found(backup, nil); err != nil {
		return err.Error()
	}
	return fmt.Sprint("takes tokens: ", c.takesTokensOf(old))
}

// outOfReach configures a node that cannot reach c.
func (c *cluster) outOfReach() node.Config {
	return node.Config{Dial: func(ctx context.Context, to string) (net.Conn, error) {
		if slices.Contains(c.configs[0].Peers, to) {
			return nil, syscall.EHOSTUNREACH
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	}}
}

func TestASecondRestoreOfABackupTakesTheTokensOfAFirstThatWasUnsure(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	old, _ := c.nodes[0].Route.Map()
	backup := c.backupFile()
	c.down()
	unsure := restore(t, backup, nil, 1, c.outOfReach())
	first, _ := unsure.nodes[0].Route.Map()
	unsure.eraseAndLog("unknown", "") // so that its log is sure to have a mark
	unsure.down()
	// The old cluster may still run, unless the operator says that it is gone.
	for as, takesOld := range map[placement.Purpose]bool{"": false, placement.Replacement: true} {
		second := plan(t, 1, c.outOfReach())
		second.restoreAs = as
		check(t, second.found(backup, must(owedTo(backup, unsure.auditLogs...))))
		if !second.takesTokensOf(first) || second.takesTokensOf(old) != takesOld {
			t.Errorf("a second restore as %q takes the first one's tokens: %v, and the old cluster's: %v", as, second.takesTokensOf(first), second.takesTokensOf(old))
		}
		second.down()
	}
}

// The first rehearsal's nodes have stopped, which says nothing of the cluster that ran on beside it.
func TestASecondRehearsalWithTheFirstOnesLogsRefusesTheClustersTokens(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	running, _ := c.nodes[0].Route.Map()
	backup := c.backupFile()
	first := restore(t, backup, nil, 1, c.outOfReach())
	first.eventually("the first rehearsal has logged a mark", func() bool {
		return strings.Contains(string(must(os.ReadFile(first.auditLogs[0]))), "erasures_logged")
	})
	first.down()
	c.eraseAndLog("unknown", "") // which shows that it ran on
	second := restore(t, backup, must(owedTo(backup, c.auditLogs[0], first.auditLogs[0])), 1, c.outOfReach())
	if second.takesTokensOf(running) {
		t.Error("the second rehearsal takes the running cluster's tokens")
	}
}

func TestARehearsalThatCannotReachItsClusterRefusesThatClustersTokens(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	old, _ := c.nodes[0].Route.Map()
	backup := c.backupFile()
	cutOff := c.outOfReach()
	expect := func(what, backup string, as placement.Purpose, config node.Config, want string) {
		t.Helper()
		if got := restoreGives(t, old, backup, as, config); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", what, got, want)
		}
	}
	expect("a rehearsal that is cut off", backup, "", cutOff, "takes tokens: false")
	expect("the same, as it was told", backup, placement.Trial, cutOff, "takes tokens: false")
	expect("one of an earlier release's backup", nameless(t, backup), placement.Trial, node.Config{}, "takes tokens: false")
	expect("one with another cluster key", backup, "", node.Config{Secrets: []string{"another secret for tests"}}, "takes tokens: false")
	expect("a replacement of a cluster that runs", backup, placement.Replacement, node.Config{}, "still runs")
	c.down()
	// This is the first one's twin: the new node sees the same of a cluster whose machine is gone.
	unsure := restore(t, backup, nil, 1, cutOff)
	next, _ := unsure.nodes[0].Route.Map()
	if next.Lineage.Trial || !next.Succeeds(old) || unsure.takesTokensOf(old) {
		t.Errorf("a replacement on a new machine is %+v", next.Lineage)
	}
	expect("the same, as it was told", backup, placement.Replacement, cutOff, "takes tokens: true")
	expect("a replacement of a cluster that has stopped", backup, "", node.Config{}, "takes tokens: true")
	old, backup = next, unsure.backupFile()
	unsure.down()
	expect("a replacement of the one that was unsure", backup, "", node.Config{}, "takes tokens: true")
}

func TestAnEdgeWhosePeersAreAllATrialsServesItOnlyIfItWasStartedForOne(t *testing.T) {
	t.Parallel()
	trial := restore(t, start(t, 1, node.Config{}).backupFile(), nil, 1, node.Config{})
	config := node.Config{Peers: trial.configs[0].Peers, Secrets: trial.configs[0].Secrets}
	trial.expectEdgeToRefuseTrial(config)
	config.ServeTrial = true
	check(t, must(node.Connect(trial.ctx, config)).Close())
}
