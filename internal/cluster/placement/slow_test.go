package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/cpuspeed"
)

func clusterOf(nodes int) *Map {
	var founders []Node
	for i := range nodes {
		founders = append(founders, Node{Addr: fmt.Sprintf("n%02d", i)})
	}
	return Genesis(founders, nodes)
}

func steadySpeeds(speeds ...float64) Speeds {
	all := Speeds{}
	for i, speed := range speeds {
		all[NodeID(i+1)] = cpuspeed.Speed{Best: speed, Mean: speed}
	}
	return all
}

func TestANodeIsSlowOnlyBesideOthersThatAreWell(t *testing.T) {
	of24 := func(slow int) Speeds {
		return steadySpeeds(slices.Concat(slices.Repeat([]float64{0.6}, slow), slices.Repeat([]float64{0.95}, 24-slow))...)
	}
	for name, c := range map[string]struct {
		speeds Speeds
		want   []NodeID
	}{
		"calm":                         {steadySpeeds(1, 0.97, 0.86), nil},
		"a tenth":                      {steadySpeeds(1, 0.1, 1), []NodeID{2}},
		"half":                         {steadySpeeds(0.9, 0.9, 0.5), []NodeID{3}},
		"a host keeps a quarter":       {steadySpeeds(0.75, 1, 1), []NodeID{1}},
		"five of 24":                   {of24(5), []NodeID{1, 2, 3, 4, 5}},
		"nine of 24":                   {of24(9), nil},
		"two of three":                 {steadySpeeds(0.1, 0.12, 1), nil},
		"beside one that is down":      {steadySpeeds(0.1, 0, 1), nil},
		"one that has just started":    {steadySpeeds(1, 0, 1), nil},
		"one of two":                   {steadySpeeds(0.1, 1), nil},
		"a crowded machine":            {steadySpeeds(0.08, 0.25, 0.3), nil},
		"starved on a crowded machine": {steadySpeeds(0.05, 0.5, 0.5), []NodeID{1}},
		"a pause":                      {Speeds{1: {Best: 1, Mean: 0.2}, 2: {Best: 1, Mean: 1}, 3: {Best: 1, Mean: 1}}, nil},
		"the first to see a shared load": {
			Speeds{1: {Best: 0.2, Mean: 0.2}, 2: {Best: 1, Mean: 0.33}, 3: {Best: 1, Mean: 0.33}}, nil,
		},
	} {
		if got := new(SpeedWatch).Judge(clusterOf(len(c.speeds)), c.speeds, time.Unix(0, 0)); !slices.Equal(got, c.want) {
			t.Errorf("%s: the slow nodes are %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowNodeGetsItsWorkBackOnlyOnceItHasLongBeenWell(t *testing.T) {
	m, watch, now := clusterOf(3), new(SpeedWatch), time.Unix(0, 0)
	expect := func(what string, lasts time.Duration, speeds Speeds, want string) {
		t.Helper()
		for end := now.Add(lasts); now.Before(end); now = now.Add(5 * time.Second) {
			if next := m.Plan(Facts{Slow: watch.Judge(m, speeds, now)}); next != nil {
				m = next
			}
			for _, n := range m.Nodes {
				if n.Slow != (n.Addr == want) {
					t.Fatalf("%s, with %v to go: the nodes are %+v", what, end.Sub(now), m.Nodes)
				}
			}
		}
	}
	well := steadySpeeds(1, 1, 1)
	expect("starved", time.Minute, steadySpeeds(0.1, 1, 1), "n00")
	expect("well for a while", WellFor-time.Minute, well, "n00")
	expect("near the limit", time.Hour, steadySpeeds(0.85, 1, 1), "n00")
	watch = new(SpeedWatch)
	expect("under another leader of the directory", WellFor, well, "n00")
	expect("long well", time.Minute, well, "")
	expect("starved again", time.Minute, steadySpeeds(0.1, 1, 1), "n00")
	expect("another is starved in its place", time.Minute, steadySpeeds(1, 0.1, 1), "n01")
}

func TestNoNodeIsCalledSlowDuringAnUpgrade(t *testing.T) {
	m := clusterOf(3)
	m.Upgraded = SlowNodesFrom - 1
	if next := m.Plan(Facts{Slow: []NodeID{1}}); next != nil {
		t.Errorf("the nodes are %+v", next.Nodes)
	}
}
