package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

func refusedAs(code apierr.Code, err error) error {
	if !apierr.Is(err, code) {
		return fmt.Errorf("got %w, want %s", err, code)
	}
	return nil
}

func errorOf[T any](_ T, err error) error { return err }

func TestAccess(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, Edges: 1, NodeFlags: []string{"--log-level=debug"}})
	ctx, r, keysFile := t.Context(), c.openRoom("7731", 2), filepath.Join(c.Dir, "keys.json")
	holding := func(key string) *apiclient.Client {
		return apiclient.New(apiclient.Config{URLs: c.ReportURLs(), BackendKey: key, AgentKey: key, OperatorKey: key})
	}
	read := func(key string) error {
		return errorOf(holding(key).Verdict(ctx, r.id, person(anna), r.span(), apiclient.Options{}))
	}
	one := []report.Report{r.report(anna, 0)}
	for what, err := range map[string]error{
		"a backend reads":    read(c.BackendKey),
		"a session reads":    read(r.tokens[anna]),
		"an agent registers": errorOf(holding(c.AgentKey).Register(ctx, r.id, []report.Session{{ID: "s", Participant: "u"}})),
		"an agent reports":   errorOf(c.Report(ctx, c.AgentKey, one)),
		"an agent erases":    holding(c.AgentKey).EraseRoom(ctx, r.id),
		"an agent profiles":  errorOf(holding(c.AgentKey).Operate(ctx, http.MethodGet, "/debug/pprof/heap", nil)),
	} {
		if err := refusedAs(apierr.Forbidden, err); err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
	check(t, refusedAs(apierr.Unauthorized, errorOf(holding("").Metrics(ctx, c.Nodes[0].URL))))
	r.send(anna, 0, 1)
	if saved := r.saved(); len(saved) != 1 || saved[identity{"s-1", 0}] == nil {
		t.Errorf("Anna's token saved %v", saved)
	}

	keys, err := auth.ReadFile(keysFile)
	check(t, err)
	next := strings.TrimSpace(mustRun(t, "keys", "add", "agent", "second", "--keys", keysFile))
	eventually(t, "the new key to work beside the old", func() error { return errors.Join(read(next), read(c.AgentKey)) })
	mustRun(t, "keys", "remove", "agent", "first", "--keys", keysFile)
	eventually(t, "the old key to stop", func() error { return refusedAs(apierr.Unauthorized, read(c.AgentKey)) })

	c.Stop()
	written := fmt.Sprint(c.Nodes, c.Edges)
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*"))
	for _, path := range logs {
		text, err := os.ReadFile(path)
		check(t, err)
		written += string(text)
	}
	if !strings.Contains(written, `"who":"key:second"`) {
		t.Error("the audit log does not show the new key's look-up")
	}
	for _, key := range append(keys.Keys, auth.Key{Secret: next}, auth.Key{Secret: r.tokens[anna]}) {
		if strings.Contains(written, key.Secret) {
			t.Errorf("a secret (%s) is in a log or a command line", key.Role)
		}
	}
}

func TestBackupRestoreAndErase(t *testing.T) {
	c := start(t, launch.Config{Nodes: 3, NodeFlags: []string{"--lane-size=3"}})
	r := c.openRoom("a/b ☎", 5)
	r.sendAll(roomSeconds)
	final, backup := r.final(), filepath.Join(t.TempDir(), "backup.zip")
	mustRun(t, "backup", backup, "--data", c.Dir)

	mustRun(t, "erase", "name", r.id, person(anna), "--data", c.Dir)
	if text := r.recording(); strings.Contains(text, "Kowalska") || len(r.saved()) != 5*roomSeconds {
		t.Error("erasing a name must remove it, and keep the reports")
	}
	mustRun(t, "erase", "room", r.id, "--url", c.Nodes[2].URL, "--keys", filepath.Join(c.Dir, "keys.json"))
	check(t, refusedAs(apierr.UnknownRoom, errorOf(c.Export(context.Background(), r.id, clock.Always))))
	c.halt()

	r.cluster = resume(t, launch.Config{Binary: binary(), Dir: t.TempDir(), Nodes: 1, Restore: apiclient.Restore{Backup: backup}})
	if restored := r.final(); restored.Digest != final.Digest || len(r.saved()) != 5*roomSeconds {
		t.Errorf("after the restore: %s", restored.Sentence)
	}
}

func TestAnEdgeWithoutNodesRefusesWithTheReason(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1, Edges: 1})
	r, edge := c.openRoom("7731", 2), c.at(c.Edges[0].URL)
	c.Kill(0)
	check(t, refusedAs(apierr.Unavailable, errorOf(edge.Verdict(t.Context(), r.id, person(anna), r.span(), apiclient.Options{}))))
	check(t, refusedAs(apierr.Unavailable, errorOf(edge.Export(t.Context(), r.id, clock.Always))))
	eventually(t, "the edge to say so", func() error { return refusedAs(apierr.Unavailable, edge.Ready(t.Context(), c.Edges[0].URL)) })
	c.restart(0)
	r.verdictAt(edge)
}
