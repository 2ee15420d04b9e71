package node_test

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

// edge returns the link of an edge that has only an edge's secret. dial may be nil.
func (c *cluster) edge(dial func(ctx context.Context, addr string) (net.Conn, error)) *node.Node {
	secret := must(rpc.EdgeSecret(c.configs[0].Secrets[0]))
	edge := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: []string{secret}, Dial: dial}))
	c.t.Cleanup(func() { check(c.t, edge.Close()) })
	return edge
}

func TestAnEdgesSecretIsEnoughToSearchTheCohorts(t *testing.T) {
	t.Parallel()
	c := start(t, 1, node.Config{})
	edge := c.edge(nil)
	for _, shared := range []bool{false, true} {
		q := query.CohortsQuestion{Scope: cohort.Scope{Seconds: query.RecentSeconds(time.Now(), 10)}, Shared: shared}
		check(t, c.despiteStalls(func() error {
			_, err := edge.Router.FindCohorts(c.ctx, q)
			return err
		}))
	}
}
