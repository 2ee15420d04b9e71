package node_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/audit"
	"example.com/freezeframe/internal/server/auth"
	"example.com/freezeframe/internal/server/gateway"
	"example.com/freezeframe/internal/server/node"
)

// An edge that knows that its clock is wrong must not judge or date tokens by it: clients stop for good at a 401.
func TestAnEdgeWithAWrongClockEndsNoSession(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{})
	keys, path := auth.NewFile(time.Now().Add(-30*day)), filepath.Join(t.TempDir(), "keys.json")
	check(t, keys.Write(path))
	edge := func(off time.Duration) *apiclient.Client {
		now, listen := func() time.Time { return time.Now().Add(off) }, freeAddress(t)
		ctx, stop := context.WithCancel(c.ctx)
		stopped := make(chan error)
		t.Cleanup(func() { stop(); check(t, <-stopped) })
		go func() {
			config := gateway.Config{
				Listen: listen, KeysFile: path, Edge: true, AuditLog: filepath.Join(t.TempDir(), "audit"),
				TokenLife: auth.DefaultTokenLife, TicketWait: 2 * time.Second, Pace: 1, Now: now,
			}
			stopped <- gateway.Run(ctx, config, func(ctx context.Context, _ []string, _ *audit.Log) (*node.Node, error) {
				return node.Connect(ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.edgeSecrets(), Now: now})
			})
		}()
		client := apiclient.New(apiclient.Config{URLs: []string{"http://" + listen}, BackendKey: keys.Secret(auth.Backend)})
		c.eventually("the edge is ready", func() bool { return client.Ready(ctx, "http://"+listen) == nil })
		return client
	}
	right, ahead, behind := edge(0), edge(2*day), edge(-2*day)
	m := call{id: "room", relay: "fra-3", opened: time.Now().Add(-time.Minute).UnixMilli(), people: 2}

	token := must(right.Register(c.ctx, m.id, m.sessions()))[0]
	if _, err := ahead.Report(c.ctx, token, m.reports(0, 0, 5)); apierr.Is(err, apierr.Unauthorized) {
		t.Errorf("a ready edge whose clock is two days ahead says of a new token: %v", err)
	}
	var tokens []string
	c.eventually("the edge that is behind registers", func() (done bool) {
		tokens, _ = behind.Register(c.ctx, m.id, m.sessions())
		return tokens != nil
	})
	if _, err := right.Report(c.ctx, tokens[1], m.reports(1, 0, 5)); apierr.Is(err, apierr.Unauthorized) {
		t.Errorf("a ready edge whose clock is two days behind gave a token of which the others say: %v", err)
	}
	expired := auth.NewKeys(keys).Token(command.Address{}, "u-1", time.Now().Add(-2*day))
	if _, err := behind.Report(c.ctx, expired, m.reports(0, 0, 5)); !apierr.Is(err, apierr.Unauthorized) {
		t.Errorf("the edge that is behind says of an expired token: %v", err)
	}
}
