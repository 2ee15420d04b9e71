package shard_test

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/incident"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/report"
)

// nameRelays sends lossy reports on the host's two tracks in the first 70 s, each from another relay.
func (r *rig) nameRelays(odd command.Address, opened int64, relays int) {
	for seq := range relays {
		one := spoken(opened, seq%70, false, 18)
		one.Seq, one.Relay = int64(seq), fmt.Sprint("r-", seq)
		second := one.Received[0]
		second.Track = "second"
		one.Received = append(one.Received, second)
		r.send(odd, one)
	}
}

func TestASessionThatFloodsItsRoomWithNamesCountsForNothing(t *testing.T) {
	const room = "7731"
	for name, flood := range map[string]func(r *rig, odd command.Address, opened int64){
		"relays":       func(r *rig, odd command.Address, opened int64) { r.nameRelays(odd, opened, 81_000) },
		"fewer relays": func(r *rig, odd command.Address, opened int64) { r.nameRelays(odd, opened, 12_000) },
		"tracks":       func(r *rig, odd command.Address, opened int64) { r.flood(odd, opened, 700, withNewTracks) },
		"tracks at another time": func(r *rig, odd command.Address, opened int64) {
			r.flood(odd, opened, 700, func(seq int) (int, int) { return -600 + seq%70, seq * report.MaxTracks })
		},
	} {
		if testing.Short() && name != "fewer relays" {
			continue // they take over a minute under the race detector
		}
		t.Run(name, func(t *testing.T) {
			r, odd, opened := roomWithAnOddViewer(t, room)
			span := clock.Span{From: opened + 30_000, To: opened + 60_000}
			q := &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: span}, {Span: span.Widen(30_000, 0), StepSeconds: 10}}}}
			grids := func(rooms query.Rooms) (all [][]window.Series) {
				for _, grid := range must(must(rooms.Open(t.Context(), room)).Ask(t.Context(), q)).Windows.Grids {
					all = append(all, grid.Series())
				}
				return all
			}
			honest := grids(r)
			flood(r, odd, opened)
			if v, err := r.service().Verdict(t.Context(), room, "u-0", span, query.Options{}); err != nil || v.Side == verdict.None || v.Affected < 5 {
				t.Fatalf("the host's ticket got %+v, %v", v, err)
			}
			if got, err := r.service().Timeline(t.Context(), room, query.View{Span: span}); err != nil || len(got.Episodes) != 1 {
				t.Errorf("the timeline has not one episode: %v", err)
			}
			_, slice := incident.SlicesNear(opened+40_000, opened+40_000)
			if _, err := r.service().JudgeCase(t.Context(), incident.Case{Subject: incident.Subject{Room: room}, Slice: slice}, true); err != nil {
				t.Errorf("the incident: %v", err)
			}
			inLanesOfTwo := offline.New(offline.Options{LaneSize: 2})
			r.exportTo(t, inLanesOfTwo, room)
			for _, rooms := range []query.Rooms{r, inLanesOfTwo} {
				if diff := cmp.Diff(honest, grids(rooms)); diff != "" {
					t.Errorf("in %T, the flood counts:\n%.2000s", rooms, diff)
				}
			}
		})
	}
}
