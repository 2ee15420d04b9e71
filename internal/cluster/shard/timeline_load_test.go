package shard_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/query/offline"
	"example.com/freezeframe/internal/tools/sim/scenario"
	"example.com/freezeframe/report"
)

// A room's reports are held at several moments of its fault. Meanwhile its shards save another room's, and seal, and several agents ask at once.
func TestAProvisionalTimelineUnderLoadHasTheEpisodesOfItsReplay(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"two-faults", "two-relays", "relay-dies", "sender-crash"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const lateness = 120_000
			sc, dice := must(scenario.Select(kind))[0].Build(4, scenario.Options{}), rand.New(rand.NewPCG(4, 77))
			var arrivals []arrival
			for _, p := range sc.People {
				arrivals = append(arrivals, mutator{Rand: dice}.arrivalsOf(sc, p, lateness)...)
			}
			arrivals = inOrderOfArrival(arrivals)
			r, recorded := newRig(2, 10, arrivals[0].at-lateness, lateness, 1<<32), offline.New(offline.Options{})
			defer r.close()
			load := otherRoom{rig: r, opened: r.now - 3_600_000}
			load.address = r.register("other", report.Session{ID: "s-0", Participant: "u-0", JoinedAt: load.opened})
			addresses, next, listed := map[*report.Session]command.Address{}, sc.Event+4000, 0
			for _, a := range arrivals {
				r.runTo(a.at)
				if a.at >= next && next < sc.Event+40_000 {
					listed += load.compareMeanwhile(t, sc.Room.ID, clock.Span{From: sc.Event - 20_000, To: a.at}, recorded)
					next += 7000
				}
				if a.addTo(recorded); a.report == nil {
					addresses[a.session] = r.register(a.room, *a.session)
				} else {
					r.send(addresses[a.session], a.report)
				}
			}
			if listed == 0 {
				t.Error("no timeline had an episode")
			}
		})
	}
}

// otherRoom is a session of an hour ago, whose reports keep the shards busy.
type otherRoom struct {
	rig     *rig
	address command.Address
	opened  int64
	sent    int
}

// compareMeanwhile holds the episodes of several timelines against the replay's, and returns how many those are.
func (o *otherRoom) compareMeanwhile(t *testing.T, room string, span clock.Span, recorded *offline.Rooms) int {
	t.Helper()
	const agents, mostReports = 3, 300
	want := must(query.New(recorded, o.rig.clock).Timeline(t.Context(), room, query.View{Span: span}))
	var asking sync.WaitGroup
	var answered atomic.Int32
	for range agents {
		service := o.rig.service()
		asking.Go(func() {
			defer answered.Add(1)
			got, err := service.Timeline(t.Context(), room, query.View{Span: span})
			if err != nil || got.Watermark >= span.To {
				t.Errorf("want a provisional timeline, and got %+v, %v", got, err)
			} else if diff := cmp.Diff(want.Episodes, got.Episodes); diff != "" {
				t.Errorf("the episodes of %v differ from the replay's (-):\n%s", span, diff)
			}
		})
	}
	for n := 0; n < mostReports && answered.Load() < agents; n++ {
		o.rig.send(o.address, spoken(o.opened, o.sent, true, 0))
		o.sent++
		for _, s := range o.rig.shards {
			s.WaitForSeal()
			s.WantSeal()
		}
	}
	asking.Wait()
	return len(want.Episodes)
}
