package node_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/diagnosis/cohort"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
)

// edge returns the link of an edge that has only an edge's secret. dial may be nil.
func (c *cluster) edge(dial func(ctx context.Context, addr string) (net.Conn, error)) *node.Node {
	edge := must(node.Connect(c.ctx, node.Config{Peers: c.configs[0].Peers, Secrets: c.edgeSecrets(), Dial: dial}))
	c.t.Cleanup(func() { check(c.t, edge.Close()) })
	return edge
}

func (c *cluster) edgeSecrets() []string {
	return []string{must(rpc.EdgeSecret(c.configs[0].Secrets[0]))}
}

func roundsOfSearches(t *testing.T) (count float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	check(t, err)
	for _, family := range families {
		for _, series := range family.GetMetric() {
			if family.GetName() == "freezeframe_peer_calls_total" && series.GetLabel()[0].GetValue() == "cohorts.v1" {
				count += series.GetCounter().GetValue()
			}
		}
	}
	return count
}

// A lone node's calls to itself are not counted. An edge whose question stalls searches by itself, so then another time is tried.
func TestEdgesLeaveASharedSearchToANode(t *testing.T) {
	c := start(t, 1, node.Config{})
	edge, at := c.edge(nil), time.Now()
	c.eventually("the edge has a finding, and has asked no shard for it", func() bool {
		before := roundsOfSearches(t)
		at = at.Add(-time.Second)
		found, err := edge.Router.FindCohorts(c.ctx, query.CohortsQuestion{Scope: cohort.Scope{Seconds: query.RecentSeconds(at, 10)}, Shared: true})
		return err == nil && found != nil && roundsOfSearches(t) == before
	})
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
