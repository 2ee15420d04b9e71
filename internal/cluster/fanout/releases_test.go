package fanout

import (
	"context"
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

// rolling has the nodes a to d, with shard 0 on the first three and shard 1 on the last three.
// Each of them runs the old release or the new one, as its place in the text says, or is down.
func rolling(clusterVersion int, runs string) releases {
	m := &placement.Map{Upgraded: clusterVersion, Shards: []placement.Group{{Members: []placement.ReplicaID{1, 2, 3}}, {Members: []placement.ReplicaID{2, 3, 4}}}}
	for i, addr := range []string{"a", "b", "c", "d"} {
		m.Nodes = append(m.Nodes, placement.Node{ID: placement.NodeID(i + 1), Addr: addr})
	}
	return releasesIn(m, func(addr string) int {
		return map[byte]int{'o': placement.LeastClusterVersion, 'n': placement.LatestClusterVersion}[runs[addr[0]-'a']]
	})
}

func TestNoOldLaneIsAskedWhatItWouldCountOtherwise(t *testing.T) {
	const during, after = placement.LeastClusterVersion, placement.LatestClusterVersion
	probe, toll := &scan.Question{Windows: new(window.Query), Panel: true}, &scan.Question{Toll: new(timeline.TollQuestion)}
	for name, c := range map[string]struct {
		releases releases
		question *scan.Question
		first    []string
		method   string
	}{
		"a probe":                          {rolling(during, "oono"), probe, []string{"a", "d"}, askMethod},
		"a toll":                           {rolling(during, "onon"), toll, []string{"b", "d"}, askUpgradedMethod},
		"a toll on a shard with no choice": {rolling(during, "ooon"), toll, []string{"a", "d"}, askMethod},
		"a toll after the upgrade":         {rolling(after, "-n-n"), toll, []string{"a", "d"}, askUpgradedMethod},
	} {
		r := &round{
			request: askRequest{Questions: []*scan.Question{probe, c.question}, Shards: []shardRef{{Shard: 0}, {Shard: 1}}},
			order:   map[uint32][]string{0: {"a", "b", "c"}, 1: {"d", "c", "b"}},
		}
		r.heedReleases(func() releases { return c.releases })
		if first := []string{r.order[0][0], r.order[1][0]}; !slices.Equal(first, c.first) || r.method() != c.method {
			t.Errorf("%s goes to %v by %s", name, first, r.method())
		}
	}
}

func TestAnOldProcessIsToldThatAnUpgradedLanesTollIsAnEstimate(t *testing.T) {
	response, err := forAnyRelease(func(context.Context, *askRequest) (*askResponse, error) {
		return &askResponse{Replies: []laneReplies{{}, {Answer: scan.Answer{Toll: new(timeline.Toll)}}}}, nil
	})(t.Context(), nil)
	if err != nil || !response.Replies[1].Answer.Toll.Estimated {
		t.Errorf("got %+v: %v", response, err)
	}
}

func TestAnOldNodeJudgesWhileOneServes(t *testing.T) {
	for runs, want := range map[string]string{"n--o": "d", "nnno": "d", "onnn": "a", "nnn-": "", "n---": "", "nnnn": ""} {
		if got := rolling(placement.LeastClusterVersion, runs).oldNodeFor("room"); got != want {
			t.Errorf("%s: the judge is %q", runs, got)
		}
	}
}

// SeeOnlyOldNodes has a router take every node for one of the release before.
func (r *Router) SeeOnlyOldNodes() {
	r.releases = func() releases {
		m, _ := r.cluster.Map()
		all := releases{m: m}
		for _, node := range m.Nodes {
			all.old = append(all.old, node.Addr)
		}
		return all
	}
}

const MostFetchedReports = mostFetchedReports

var ErrNoExactToll = errNoExactToll
