package placement

import (
	"cmp"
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
		all[NodeID(i+1)] = cpuspeed.Speed{Best: speed, Median: speed}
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
		"a crowded machine":            {steadySpeeds(0.13, 0.28, 0.3), nil},
		"starved on a crowded machine": {steadySpeeds(0.07, 0.27, 0.29), []NodeID{1}},
		"a pause":                      {Speeds{1: {Best: 1, Median: 0.2}, 2: {Best: 1, Median: 1}, 3: {Best: 1, Median: 1}}, nil},
		"the first to see a shared load": {
			Speeds{1: {Best: 0.2, Median: 0.2}, 2: {Best: 1, Median: 0.2}, 3: {Best: 1, Median: 0.2}}, nil,
		},
	} {
		var got []NodeID
		for _, slow := range new(SpeedWatch).Judge(clusterOf(len(c.speeds)), c.speeds, time.Unix(0, 0)) {
			got = append(got, slow.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the slow nodes are %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowNodeOnACrowdedMachineGetsItsWorkBackOnlyOnceItHasLongBeenWell(t *testing.T) {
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
	well := steadySpeeds(0.8, 0.8, 0.8)
	expect("starved", time.Minute, steadySpeeds(0.1, 1, 1), "n00")
	expect("well for a while", WellFor-time.Minute, well, "n00")
	expect("near the limit", time.Hour, steadySpeeds(0.85, 1, 1), "n00")
	watch = new(SpeedWatch)
	expect("under another leader of the directory", WellFor, well, "n00")
	expect("long well", time.Minute, well, "")
	expect("starved again", time.Minute, steadySpeeds(0.1, 1, 1), "n00")
	expect("another is starved in its place", time.Minute, steadySpeeds(1, 0.1, 1), "n01")
}

func TestAnUnhinderedNodeGetsItsWorkBackSoonButLaterAfterEachRelapse(t *testing.T) {
	const surveyEvery = 5 * time.Second
	m, now := clusterOf(3), time.Unix(0, 0)
	// The slow node leads the directory whenever it may, so the watch that finds it slow is never the one that finds it well.
	var own, successors SpeedWatch
	survey := func(speed float64) {
		leader, other := &own, &successors
		if m.HasSlow() {
			leader, other = other, leader
		}
		other.StandBy(m, now)
		m = cmp.Or(m.Plan(Facts{Slow: leader.Judge(m, steadySpeeds(speed, 1, 1), now)}), m)
		now = now.Add(surveyEvery)
	}
	for i, c := range []struct{ calmBefore, want time.Duration }{
		{0, firstReturn}, {time.Minute, 4 * firstReturn}, {time.Minute, WellFor}, {time.Minute, WellFor}, {WellFor + time.Minute, firstReturn},
	} {
		for range c.calmBefore / surveyEvery {
			survey(1)
		}
		survey(0.5)
		var took time.Duration
		for ; m.HasSlow() && took < time.Hour; took += surveyEvery {
			survey(1)
		}
		if took != c.want+surveyEvery {
			t.Errorf("spell %d lasted %v, want %v and one survey", i+1, took, c.want)
		}
	}
}

// slowCluster follows a plan in which every move is done by the next survey.
type slowCluster struct {
	*Map
	watch SpeedWatch
	now   time.Time
}

// run returns how many maps were made.
func (c *slowCluster) run(lasts time.Duration, speeds Speeds) (maps int) {
	for end := c.now.Add(lasts); c.now.Before(end); c.now = c.now.Add(5 * time.Second) {
		facts := Facts{Live: map[NodeID]bool{}, Settled: map[uint32]uint64{}, Slow: c.watch.Judge(c.Map, speeds, c.now)}
		for _, n := range c.Nodes {
			facts.Live[n.ID] = true
		}
		for number, g := range c.Groups {
			facts.Settled[number] = g.Epoch
		}
		if next := c.Plan(facts); next != nil {
			c.Map, maps = next, maps+1
		}
	}
	return maps
}

func (c *slowCluster) copiesOn(id NodeID) (copies int) {
	for _, g := range c.Shards {
		if g.On(id) != 0 {
			copies++
		}
	}
	return copies
}

func TestANodeThatStaysSlowKeepsOnlyTheCopiesThatItCanBear(t *testing.T) {
	for name, want := range map[string]struct {
		zones        string
		speed        float64
		before, kept int
	}{
		"half speed":           {"aaaaaa", 0.5, 12, 6},
		"a tenth":              {"abcabc", 0.1, 12, 1},
		"alone in its zone":    {"abbbcc", 0.1, 24, 24},
		"no node to take them": {"aaa", 0.1, 24, 24},
	} {
		t.Run(name, func(t *testing.T) {
			var founders []Node
			for i, zone := range want.zones {
				founders = append(founders, Node{Addr: fmt.Sprint("n", i), Zone: string(zone)})
			}
			c := &slowCluster{Map: Genesis(founders, 24), now: time.Unix(0, 0)}
			well := slices.Repeat([]float64{1}, len(founders))
			starved := steadySpeeds(append([]float64{want.speed}, well[1:]...)...)
			expect := func(when string, copies int) {
				t.Helper()
				if got := c.copiesOn(1); got != copies {
					t.Fatalf("%s it has %d copies, want %d", when, got, copies)
				}
			}
			c.run(time.Hour, steadySpeeds(well...))
			c.run(shedAfter-time.Minute, starved)
			expect("at first", want.before)
			c.run(5*time.Minute, starved)
			expect("after a while", want.kept)
			c.watch = SpeedWatch{} // as under another leader of the directory
			if maps := c.run(time.Hour, starved); maps > 0 {
				t.Errorf("the map changed %d more times", maps)
			}
			c.run(2*WellFor, steadySpeeds(well...))
			expect("once it is well", want.before)
		})
	}
}
