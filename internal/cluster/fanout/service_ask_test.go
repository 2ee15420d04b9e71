package fanout

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestARequestOnManyLanesCannotFillTheQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		stalled := func(ctx context.Context, _ *visit, _ []*shard.Sum) error {
			begun.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		many := tour{askRequest: new(askRequest), visits: slices.Repeat([]*visit{{}}, 5000)}
		go func() { _ = many.run(t.Context(), stalled) }()
		time.Sleep(helpAfter)
		synctest.Wait()
		if begun.Load() != lanesAtOnce {
			t.Errorf("%d lanes were begun at once", begun.Load())
		}
	})
}

func TestOnlyDearQuestionsOnALargeRoomQueueApart(t *testing.T) {
	minute := &clock.Span{To: 60_000}
	for name, c := range map[string]struct {
		question scan.Question
		dear     bool
	}{
		"a first round":       {scan.Question{Late: minute, Coverage: &scan.CoverageQuestion{}}, false},
		"a viewer's round":    {scan.Question{Late: minute, Windows: &window.Query{Probes: []window.Probe{{Witnesses: 100}}, Grids: []window.Grid{{Relay: "fra-1"}}}}, false},
		"a search for people": {scan.Question{People: []string{"u-1"}}, false},
		"a host's audience":   {scan.Question{Late: minute, Windows: &window.Query{Grids: []window.Grid{{}}}}, true},
		"all witnesses":       {scan.Question{Late: minute, Windows: &window.Query{Probes: []window.Probe{{Witnesses: 1 << 30}}}}, true},
		"a timeline":          {scan.Question{Late: minute, Crowd: &scan.CrowdQuestion{}}, true},
		"an hour's ticket":    {scan.Question{Late: &clock.Span{To: 3_600_000}}, true},
	} {
		for lanes, want := range map[int]bool{1: false, 123: c.dear} {
			request := askRequest{Room: command.Room{Lanes: lanes}, Questions: []*scan.Question{&c.question}}
			if got := request.queue() == dearWork; got != want {
				t.Errorf("%s on %d lanes: apart is %v", name, lanes, got)
			}
		}
	}
}

func TestAProbeOfEverybodyQueuesApartOnlyBesideAHugeRoomsPanel(t *testing.T) {
	million, keynote, old := command.Room{Lanes: 62, Panel: []int{1}}, command.Room{Lanes: 5, Panel: []int{1}}, command.Room{Lanes: 62}
	for name, c := range map[string]struct {
		room           command.Room
		ofPanel, apart bool
	}{
		"everybody of a million":       {room: million, apart: true},
		"the panel of a million":       {room: million, ofPanel: true},
		"everybody of 60,000":          {room: keynote},
		"a room from before the panel": {room: old},
	} {
		probe := &scan.Question{Late: &clock.Span{To: 60_000}, Windows: &window.Query{Probes: []window.Probe{{}}}, Panel: c.ofPanel}
		if request := (askRequest{Room: c.room, Questions: []*scan.Question{probe}}); (request.queue() == dearWork) != c.apart {
			t.Errorf("%s is dear: %t", name, !c.apart)
		}
	}
}
