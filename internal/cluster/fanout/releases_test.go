package fanout

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
)

// rolling has the nodes a to d, with shard 0 on the first three and shard 1 on the last three.
// Each of them runs the release that its place in the text says, or is down.
func rolling(clusterVersion int, runs string) releases {
	m := &placement.Map{Upgraded: clusterVersion, Shards: []placement.Group{{Members: []placement.ReplicaID{1, 2, 3}}, {Members: []placement.ReplicaID{2, 3, 4}}}}
	for i, addr := range []string{"a", "b", "c", "d"} {
		m.Nodes = append(m.Nodes, placement.Node{ID: placement.NodeID(i + 1), Addr: addr})
	}
	return releasesIn(m, func(addr string) int {
		return map[byte]int{'4': placement.LeastClusterVersion, '5': placement.VersionOfRelease5}[runs[addr[0]-'a']]
	})
}

func TestNoLaneOfRelease4IsAskedWhatItWouldMisread(t *testing.T) {
	everybody := &scan.Question{Windows: new(window.Query)}
	panel, toll := &scan.Question{Windows: new(window.Query), Panel: true}, &scan.Question{Toll: new(timeline.TollQuestion)}
	for name, c := range map[string]struct {
		releases releases
		question *scan.Question
		first    []string
		method   string
		rough    bool
	}{
		"a probe of everybody":              {rolling(6, "4454"), everybody, []string{"a", "d"}, askMethod, false},
		"a probe of the panel":              {rolling(6, "4454"), panel, []string{"c", "c"}, askUpgradedMethod, false},
		"the same, once that copy has died": {rolling(6, "44-4"), panel, []string{"a", "d"}, askUpgradedMethod, false},
		"a toll":                            {rolling(6, "4545"), toll, []string{"b", "d"}, askUpgradedMethod, false},
		"a toll on a shard with no choice":  {rolling(6, "4445"), toll, []string{"a", "d"}, askMethod, true},
		"a toll after the upgrade":          {rolling(7, "-5-5"), toll, []string{"a", "d"}, askMethod, false},
	} {
		r := &round{
			request: askRequest{Questions: []*scan.Question{everybody, c.question}, Shards: []shardRef{{Shard: 0}, {Shard: 1}}},
			order:   map[uint32][]string{0: {"a", "b", "c"}, 1: {"d", "c", "b"}},
		}
		r.heedReleases(func() releases { return c.releases })
		if first := []string{r.order[0][0], r.order[1][0]}; !slices.Equal(first, c.first) || r.method() != c.method || r.roughToll != c.rough {
			t.Errorf("%s goes to %v by %s, and rough is %v", name, first, r.method(), r.roughToll)
		}
	}
}

func TestANodeOfRelease4JudgesWhileOneServes(t *testing.T) {
	for runs, c := range map[string]struct {
		judge       string
		lacksPanels bool
	}{
		"5--4": {"d", true}, "5554": {"d", false}, "4555": {"a", false}, "555-": {}, "5---": {}, "5555": {},
	} {
		if all := rolling(6, runs); all.oldNodeFor("room") != c.judge || all.anyLacksUpgraded() != c.lacksPanels {
			t.Errorf("%s: the judge is %q, and panels lack: %v", runs, all.oldNodeFor("room"), all.anyLacksUpgraded())
		}
	}
}

// SeeOnlyRelease4 has a router take every node for one of that release.
func (r *Router) SeeOnlyRelease4() {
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
