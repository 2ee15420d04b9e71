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
	"example.com/freezeframe/internal/server/erasure"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/internal/storage/backup"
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

// behindFirewall configures a node whose connections to c fail in some way.
func (c *cluster) behindFirewall(failure syscall.Errno) node.Config {
	return node.Config{Dial: func(ctx context.Context, to string) (net.Conn, error) {
		if slices.Contains(c.configs[0].Peers, to) || to == elsewhere {
			return nil, failure
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	}}
}

// elsewhere is a peer address on another machine. Only a node behindFirewall may be given it, which never dials it.
const elsewhere = "a.invalid:7700"

const asksForPurpose = "--as replacement if that cluster has stopped for good, or with --as trial"

// Release 4.0.0 founded a cluster with tokens of its own where it was unsure, and that cluster's audit logs say so.
func TestASecondRestoreOfABackupTakesTheTokensOfAFirstThatWasUnsure(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	old, _ := c.nodes[0].Route.Map()
	backup := c.backupFile()
	c.down()
	first := &placement.Map{Cluster: 42, Lineage: placement.Lineage{Inherited: old.Origin(), TokenOrigin: 42}}
	owed := erasure.Owed{Nodes: old.Addresses(), TokenOrigin: first.Lineage.TokenOrigin}
	for as, takesOld := range map[placement.Purpose]bool{"": false, placement.Replacement: true} {
		second := plan(t, 1, node.Config{})
		second.restoreAs = as
		check(t, second.found(backup, owed.Encode()))
		if !second.takesTokensOf(first) || second.takesTokensOf(old) != takesOld {
			t.Errorf("a second restore as %q takes the first one's tokens: %v, and the old cluster's: %v", as, second.takesTokensOf(first), second.takesTokensOf(old))
		}
		second.down()
	}
}

// The first rehearsal's nodes have stopped, which says nothing of the cluster that ran on beside it.
func TestASecondRehearsalWithTheFirstOnesLogsAsksWhatItIsFor(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	backup := c.backupFile()
	first := plan(t, 1, c.behindFirewall(syscall.EHOSTUNREACH))
	first.restoreAs = placement.Replacement // by mistake
	check(t, first.found(backup, nil))
	first.eventually("the first rehearsal has logged a mark", func() bool {
		return strings.Contains(string(must(os.ReadFile(first.auditLogs[0]))), "erasures_logged")
	})
	first.down()
	c.eraseAndLog("unknown", "") // which shows that it ran on
	second := plan(t, 1, c.behindFirewall(syscall.EHOSTUNREACH))
	if err := second.found(backup, must(owedTo(backup, c.auditLogs[0], first.auditLogs[0]))); !strings.Contains(fmt.Sprint(err), asksForPurpose) {
		t.Errorf("the second rehearsal gives %v", err)
	}
}

func TestARestoreThatCannotSeeWhetherItsClusterRunsAsksWhatItIsFor(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	old, _ := c.nodes[0].Route.Map()
	file := c.backupFile()
	remote := rewritten(t, file, func(m *backup.Manifest) { m.Members = []string{elsewhere} })
	silent, refused := c.behindFirewall(syscall.EHOSTUNREACH), c.behindFirewall(syscall.ECONNREFUSED)
	expect := func(what, backup string, as placement.Purpose, config node.Config, want string) {
		t.Helper()
		if got := restoreGives(t, old, backup, as, config); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", what, got, want)
		}
	}
	expect("a rehearsal that is cut off", file, "", silent, asksForPurpose)
	expect("one that a firewall refuses", remote, "", refused, asksForPurpose)
	expect("the same, as it was told", remote, placement.Trial, refused, "takes tokens: false")
	expect("one with another cluster key", file, "", node.Config{Secrets: []string{"another secret for tests"}}, "takes tokens: false")
	expect("a replacement of a cluster that runs", file, placement.Replacement, node.Config{}, "still runs")
	c.down()
	// This is the first one's twin: the new node sees the same of a cluster whose machine is gone.
	expect("a replacement on a new machine", file, "", silent, asksForPurpose)
	expect("the same, as it was told", file, placement.Replacement, silent, "takes tokens: true")
	expect("a rehearsal on another machine, with the same loopback addresses", rewritten(t, file, func(m *backup.Manifest) { m.Host += "-other" }), "", node.Config{}, asksForPurpose)
	expect("a replacement of a cluster that has stopped on this machine", file, "", node.Config{}, "takes tokens: true")
}

// The backup names no node that the restore could ask. The refusal leaves the node fit for the next try.
func TestARestoreOfAnEarlierReleasesBackupBesideItsClusterIsATrial(t *testing.T) {
	t.Parallel()
	old := nameless(t, start(t, 1, node.Config{}).backupFile())
	c := plan(t, 1, node.Config{})
	if err := c.found(old, nil); !strings.Contains(fmt.Sprint(err), asksForPurpose) {
		t.Fatalf("with no purpose, the restore gives %v", err)
	}
	c.restoreAs = placement.Trial
	check(t, c.found(old, nil))
	if m, _ := c.nodes[0].Route.Map(); !m.Lineage.Trial {
		t.Error("the rehearsal takes itself for the replacement of a cluster that still runs")
	}
}

func TestAnEdgeWhosePeersAreAllATrialsServesItOnlyIfItWasStartedForOne(t *testing.T) {
	t.Parallel()
	trial := restore(t, start(t, 1, node.Config{}).backupFile(), nil, 1, node.Config{})
	config := node.Config{Peers: trial.configs[0].Peers, Secrets: trial.configs[0].Secrets}
	trial.expectEdgeToRefuseTrial(config)
	config.ServeTrial = true
	check(t, must(node.Connect(trial.ctx, config)).Close())
}

// replace is restore with the operator's word that the backup's cluster has stopped.
func replace(t *testing.T, backup string, erasures []byte, size int, config node.Config) *cluster {
	c := plan(t, size, config)
	c.restoreAs = placement.Replacement
	check(t, c.found(backup, erasures))
	return c
}
