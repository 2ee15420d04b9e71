package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Nodes die, return and are drained while the load shifts and moves end or stall. Every map must be sound, and the planner must come to rest.
func TestThePlannerStaysSoundAndComesToRestUnderAnyFacts(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 3))
		var nodes []Node
		for i := range 4 + random.IntN(6) {
			nodes = append(nodes, Node{Addr: fmt.Sprint("n", i), Zone: fmt.Sprint(random.IntN(1 + int(seed%3)))})
		}
		m := Genesis(nodes, 12)
		facts := Facts{Live: map[NodeID]bool{}, Dead: map[NodeID]bool{}, Settled: map[uint32]uint64{}, Uneven: true}
		step := func(calm bool) (changed bool) {
			for number, g := range m.Groups {
				if calm || random.IntN(3) == 0 {
					facts.Settled[number] = g.Epoch
				}
			}
			next := m.Plan(facts)
			if next != nil {
				m = next
			}
			for number, g := range m.Groups {
				var holders []NodeID
				for _, r := range g.Replicas() {
					holders = append(holders, r.Node())
				}
				slices.Sort(holders)
				if len(g.Members) != Copies || len(slices.Compact(holders)) != len(g.Replicas()) || g.Joining != 0 && !slices.Contains(g.Members, g.Joining) {
					t.Fatalf("seed %d: %s is %+v", seed, GroupName(number), g)
				}
			}
			return next != nil
		}
		for range 60 {
			n := m.Nodes[random.IntN(len(m.Nodes))]
			facts.Dead[n.ID] = random.IntN(4) == 0
			facts.Live[n.ID] = !facts.Dead[n.ID] && random.IntN(8) > 0
			action := []Action{Drain, Resume, Resume}[random.IntN(3)]
			if next, err := m.Apply(Change{Action: action, Addr: m.Nodes[random.IntN(len(m.Nodes))].Addr}); err == nil {
				m = next
			}
			facts.Load = nil
			for range m.Shards {
				facts.Load = append(facts.Load, random.ExpFloat64()*(1<<20))
			}
			step(false)
		}
		for _, n := range m.Nodes {
			facts.Live[n.ID], facts.Dead[n.ID] = true, false
		}
		for steps := 0; step(true); steps++ {
			if steps == 200 {
				t.Fatalf("seed %d: under a steady load, the map never stops changing", seed)
			}
		}
	}
}
