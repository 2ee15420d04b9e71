package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The span is an hour ahead, so to it the room's four lanes are those of an earlier meeting. A wrong clock puts a report of one there.
func TestProbesLeaveOutOnlyTheLanesWithNoReportOfThatTime(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 2})
	var sessions []report.Session
	for i := range 8 {
		sessions = append(sessions, report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint("u-", i)})
	}
	router, then := c.nodes[0].Router, time.Now().Add(time.Hour).UnixMilli()
	addresses, span := must(router.Register(c.ctx, "reused", sessions)), clock.Span{From: then - 100_000, To: then + 100_000}
	room := must(router.Open(c.ctx, "reused"))
	first := &scan.Question{Coverage: &scan.CoverageQuestion{Ends: span, Reads: span}, Late: &span}
	grid := &window.Query{Grids: []window.Grid{{Span: span.Widen(-50_000, -50_000)}}}
	for _, withReport := range []int{0, 1} {
		if withReport > 0 {
			c.post(addresses, []batch{{5, []report.Report{{
				T: then, Clock: []report.Exchange{{Sent: then - 20, Server: then - 10, Received: then}},
				Received: []report.Received{{Track: "cam", From: "u-0", Kind: report.Video, Packets: report.N(90)}},
			}}}})
			room = must(router.Open(c.ctx, "reused"))
		}
		if lanes := must(room.Ask(c.ctx, first)).Lanes; lanes != 4 {
			t.Fatalf("the first round went to %d lanes", lanes)
		}
		later := must(room.Ask(c.ctx, &scan.Question{Windows: grid, Late: &span}))
		if series := later.Windows.Grids[0].Series(); later.Lanes != 1+withReport || len(series) != withReport {
			t.Errorf("with %d reports, a later round went to %d lanes, and found %v", withReport, later.Lanes, series)
		}
		people := &scan.AccountsQuestion{Participants: []string{"u-7"}, Ends: span}
		if got := must(room.Ask(c.ctx, &scan.Question{Windows: grid, Accounts: people, Late: &span})); len(got.Accounts) != 1 {
			t.Errorf("an earlier session was left out: %+v", got.Accounts)
		}
	}
}
