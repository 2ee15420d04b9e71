package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/freezeframe/internal/server/node"
)

func fetched() float64 {
	for _, family := range must(prometheus.DefaultGatherer.Gather()) {
		if family.GetName() == "freezeframe_reports_borrowed_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

// A follower that cannot fetch codes its own blocks, so no other test would notice if fetching never worked.
func TestFollowersFetchTheirLeadersBlocks(t *testing.T) {
	c, before := start(t, 4, node.Config{LaneSize: 8, SealEvery: time.Second}), fetched()
	s := simulate(1, 20, time.Minute, time.Minute)
	addresses, batches := c.register(s), s.batches(rand.New(rand.NewPCG(1, 1)))
	c.eventually("a follower has borrowed a block", func() bool {
		if len(batches) > 0 {
			c.post(addresses, batches[:1])
			batches = batches[1:]
			time.Sleep(time.Second / 2) // so that many seals have a try
		}
		return fetched() > before
	})
}
