package shard_test

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

func (r *rig) PanelFrom() (audience int, ready bool) { return cmp.Or(r.panelFrom, panel.From), true }

// Every lane is mixed, as in a room from before the upgrade. Two in three sessions get an id that is picked, so that a small room has panel enough.
func TestMixedLanesAnswerForThePanelAsDiagnoseDoes(t *testing.T) {
	t.Parallel()
	kinds := must(scenario.Select("uplink-loss", "relay-loss", "downlink-loss", "rejoin", "two-faults", "no-exchanges"))
	eachDraw(t, func(t *testing.T, seed uint64) {
		t.Parallel()
		d := &drawn{Rand: rand.New(rand.NewPCG(seed, 78)), panelFrom: 20}
		d.store(t, kinds[seed%uint64(len(kinds))].Build(seed, scenario.Options{Size: 90}))
		d.tickets, d.laneSize, d.lateness = d.tickets[:3], max(d.laneSize, 30), min(d.lateness, 20_000)
		for _, a := range d.arrivals {
			picked := a.report == nil && d.IntN(3) > 0
			for id := a.session.ID; picked && !panel.Has(a.session.ID, report.Viewer); {
				a.session.ID = id + "-" + string(rune('a'+d.IntN(26))) + string(rune('a'+d.IntN(26)))
			}
		}
		if d.compare(t).ofPanel == 0 {
			t.Error("no verdict rested on the panel")
		}
	})
}
