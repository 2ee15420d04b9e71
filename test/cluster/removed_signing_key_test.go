package cluster_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/client"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/tools/launch"
	"example.com/freezeframe/report"
)

// docs/deployment.md: "After a leak, remove it at once: every session must then be registered again".
func TestRemovingTheSigningKeyEndsTheStreamsThatItOpened(t *testing.T) {
	c := start(t, launch.Config{Nodes: 1})
	token := insist(t, func(ctx context.Context) ([]string, error) {
		return c.Register(ctx, "7731", []report.Session{{ID: "s", Participant: "u"}})
	})[0]
	stream, err := client.New(client.Options{URLs: c.NodeURLs(), Token: token})
	check(t, err)
	eventually(t, "a stream", func() error {
		if !stream.Stats().Connected {
			return errors.New("not yet")
		}
		return nil
	})
	keys := filepath.Join(c.Dir, "keys.json")
	mustRun(t, "keys", "add", "signing", "new", "--keys", keys)
	mustRun(t, "keys", "remove", "signing", "first", "--keys", keys)
	eventually(t, "a post with the token to be refused", func() error {
		if _, err := c.Report(t.Context(), token, []report.Report{}); !apierr.Is(err, apierr.Unauthorized) {
			return errors.New("not yet")
		}
		return nil
	})
	_ = stream.Report(report.Report{Relay: "fra-3"})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_ = stream.Close(ctx)
	if saved := stream.Stats().Saved; saved > 0 {
		t.Errorf("after its key was removed, the token saved %d more reports", saved)
	}
}
