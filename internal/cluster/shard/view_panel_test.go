package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

func (r *rig) PanelFrom() int { return cmp.Or(r.panelFrom, panel.From) }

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

// Tickets that keep coming give the lane rasters of its panel and of everybody side by side, through seals and the erasure of a name.
func TestAMixedLaneKeepsThePanelsRastersApart(t *testing.T) {
	t.Parallel()
	const people, seconds = 1200, 50
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	r.panelFrom = 100
	recorded, opened := offline.New(offline.Options{PanelFrom: r.panelFrom}), r.now
	sessions, addresses := make([]report.Session, people), make([]command.Address, people)
	for i := range sessions {
		s := &sessions[i]
		*s = report.Session{Participant: fmt.Sprint("u-", i), Name: "Anna", Role: report.Viewer, JoinedAt: opened}
		for n := 0; s.ID == "" || panel.Has(s.ID, s.Role) != (i%2 == 1); n++ {
			s.ID = fmt.Sprint("s-", i, "-", n)
		}
		addresses[i] = r.register("room", *s)
		must(0, recorded.AddSession("room", s))
	}
	ofPanel := 0
	for seq := range seconds {
		r.runTo(opened + int64(seq+1)*1000)
		for i := range sessions {
			lost := 0
			if seq >= 10 && seq < 18 && i%7 != 5 || seq >= 30 && seq < 36 && i%50 == 4 {
				lost = 30
			}
			one := spoken(opened, seq, i == 0, lost)
			if i%40 == 3 {
				one.Clock = nil // so that it waits
			}
			if i == 7 {
				one.Dur = report.N(5000) // so that a grid must take out what it says twice
			}
			r.send(addresses[i], one)
			must(0, recorded.AddReport("room", sessions[i].ID, one))
		}
		switch seq {
		case 14, 32:
			r.shards[0].WaitForSeal()
			r.shards[0].WantSeal()
		case 40:
			r.shards[0].do(command.KindErase, &command.Erase{Lane: command.LaneName{Room: "room"}, Participant: "u-9", Now: r.now})
		}
		for _, who := range []string{"u-0", "u-1", "u-2", "u-4", "u-54"} {
			if seq < 12 || seq%4 != 0 {
				break
			}
			span := clock.Span{From: max(opened, r.now-25_000), To: r.now}
			got := must(r.service().Verdict(t.Context(), "room", who, span, query.Options{}))
			want := must(query.New(recorded, r.clock).Verdict(t.Context(), "room", who, span, query.Options{}))
			if got.Digest != want.Digest || got.Panel != want.Panel {
				t.Fatalf("after %d s the lane says %q, and diagnose %q", seq, got.Sentence, want.Sentence)
			}
			ofPanel += min(1, got.Panel)
			grid := &scan.Question{Panel: who != "u-0", Windows: &window.Query{Grids: []window.Grid{{Span: span}}}}
			series := func(rooms query.Rooms) []window.Series {
				return must(must(rooms.Open(t.Context(), "room")).Ask(t.Context(), grid)).Windows.Grids[0].Series()
			}
			if got, want := series(r), series(recorded); len(got) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("after %d s the lane's grid is\n%v\nand that of diagnose\n%v", seq, got, want)
			}
		}
	}
	if ofPanel < 20 {
		t.Errorf("only %d verdicts rested on the panel", ofPanel)
	}
}
