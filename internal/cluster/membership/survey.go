package membership

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
)

const (
	// surveyEvery is how often the directory's leader asks all nodes for their load and speed, unless shards are being added.
	surveyEvery = 5 * time.Second
	// unevenFor is how long load must have been uneven before anything moves because of it.
	unevenFor = 30 * time.Second
	// Meanwhile the whole load must have stayed within a factor of steadyWithin. The rates are means that fade slowly, so in an
	// outage they show a load that is no longer there, and after it a backlog. A handover would then only stop writes once more.
	steadyWithin = 1.5
	// Between regions, a handover stops a shard's writes for a second, and a move is paid traffic. So a cluster that spans them
	// counts as idle below leastFarLoad bytes a second on the mean node. That is some 50,000 reports, or a quarter of a core.
	leastFarLoad = 4 << 20
)

// survey is what the directory's leader has learned from the nodes' descriptions.
type survey struct {
	at    time.Time
	nodes []*dispatch.Description
	load  placement.Load
	// since is when load was last seen to be even or unsteady, and mean is what the mean node had then.
	since time.Time
	mean  float64
	// slow is what speeds has last found.
	speeds placement.SpeedWatch
	slow   []placement.SlowNode
}

func (s *survey) refresh(ctx context.Context, route *dispatch.Client, spansRegions bool) {
	m, _ := route.Map()
	if time.Since(s.at) < surveyEvery && !m.Growing() {
		return
	}
	s.at, s.nodes = time.Now(), route.Describe(ctx, m)
	s.weigh(m, dispatch.LoadOf(m, s.nodes), spansRegions)
	s.slow = s.speeds.Judge(m, dispatch.SpeedsOf(m, s.nodes), s.at)
}

func (s *survey) weigh(m *placement.Map, load placement.Load, spansRegions bool) {
	s.load = load
	_, mean := m.NodeLoads(load)
	if spansRegions && mean < leastFarLoad {
		clear(s.load)
	}
	steady := max(mean, s.mean) <= steadyWithin*min(mean, s.mean)
	if s.since.IsZero() || !steady || !m.Uneven(s.load, s.uneven()) {
		s.since, s.mean = s.at, mean
	}
}

func (s *survey) uneven() bool { return s.at.Sub(s.since) >= unevenFor }

func (s *survey) inform(facts *placement.Facts, m *placement.Map) {
	facts.Load, facts.Uneven, facts.Slow = s.load, s.uneven(), s.slow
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
