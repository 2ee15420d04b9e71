package membership

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
)

const (
	// surveyEvery is how often the directory's leader asks all nodes for their load, unless shards are being added.
	surveyEvery = 5 * time.Second
	// unevenFor is how long load must have been uneven before anything moves because of it.
	unevenFor = 30 * time.Second
	// Between regions, a handover stops a shard's writes for a second, and a move is paid traffic. So a cluster that spans them
	// counts as idle below leastFarLoad bytes a second on the mean node. That is some 50,000 reports, or a quarter of a core.
	leastFarLoad = 4 << 20
)

// survey is what the directory's leader has learned from the nodes' descriptions.
type survey struct {
	at    time.Time
	nodes []*dispatch.Description
	load  placement.Load
	// evenAt is when load was last seen to be even.
	evenAt time.Time
}

func (s *survey) refresh(ctx context.Context, route *dispatch.Client, spansRegions bool) {
	m, _ := route.Map()
	if time.Since(s.at) < surveyEvery && !m.Growing() {
		return
	}
	s.at, s.nodes = time.Now(), route.Describe(ctx, m)
	s.load = dispatch.LoadOf(m, s.nodes)
	if _, mean := m.NodeLoads(s.load); spansRegions && mean < leastFarLoad {
		clear(s.load)
	}
	if s.evenAt.IsZero() || !m.Uneven(s.load, s.uneven()) {
		s.evenAt = s.at
	}
}

func (s *survey) uneven() bool { return s.at.Sub(s.evenAt) >= unevenFor }

func (s *survey) inform(facts *placement.Facts, m *placement.Map) {
	facts.Load, facts.Uneven = s.load, s.uneven()
	known := make([]int, m.RunningShards())
	for _, d := range s.nodes {
		for number := range known {
			if d != nil {
				known[number] = max(known[number], d.Copies[uint32(number)].KnownShards, d.Lagging[uint32(number)].KnownShards)
			}
		}
	}
	facts.KnownShards = slices.Min(known)
}
