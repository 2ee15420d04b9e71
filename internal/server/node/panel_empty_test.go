package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/panel"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The session that makes the room large opens the panel's lane, but is not picked for it. See journal/bugs/lane-registered-ahead.md.
func TestAnEmptyLaneOfThePanelHoldsNoWatermark(t *testing.T) {
	t.Parallel()
	const seats = 4
	c := start(t, 1, node.Config{LaneSize: seats, Lateness: time.Hour})
	c.nodes[0].Router.SmallPanelFrom = 4 * seats
	s := simulate(1, seats, 10*time.Second, time.Minute)
	s.sessions, s.reports = s.sessions[:seats], s.reports[:seats]
	c.play(s)
	ask := func() *scan.Answer {
		return must(must(c.nodes[0].Router.Open(c.ctx, s.room)).Ask(c.ctx, &scan.Question{}))
	}
	c.eventually("the room's watermark moves", func() bool { return ask().Watermark > s.span.To })

	ahead := report.Session{ID: "ahead", Participant: "u-ahead", Role: report.Viewer, JoinedAt: time.Now().Add(time.Hour).UnixMilli()}
	for n := 0; panel.Has(ahead.ID, ahead.Role); n++ {
		ahead.ID = fmt.Sprint("ahead-", n)
	}
	c.send(s.room, ahead)
	first := ask()
	if first.Lanes != 3 {
		t.Fatalf("the room has %d lanes, want its home, the panel's and one more", first.Lanes)
	}
	c.eventually("it moves on", func() bool { return ask().Watermark > first.Watermark+1000 })
}
