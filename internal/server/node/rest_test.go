package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/window"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// The span is an hour ahead, so to it the room's lanes are those of an earlier meeting. A wrong clock then puts a report of one there.
func TestRestingLanesAreLeftOutOfOtherTimesAndStillReached(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 2, Lateness: time.Second})
	var sessions []report.Session
	for i := range 24 {
		sessions = append(sessions, report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint("u-", i), Name: fmt.Sprintf("Name %d.", i)})
	}
	router, then := c.nodes[0].Router, time.Now().Add(time.Hour).UnixMilli()
	addresses, span := must(router.Registrar.Register(c.ctx, "reused", sessions)), clock.Span{From: then - 100_000, To: then + 100_000}
	ask := func() *scan.Answer {
		return must(must(router.Open(c.ctx, "reused")).Ask(c.ctx, &scan.Question{Windows: &window.Query{Grids: []window.Grid{{Span: span}}}}))
	}
	c.eventually("the further lanes rest", func() bool { return ask().Resting == 11 })
	c.post(addresses, []batch{{5, []report.Report{{
		T: then, Clock: []report.Exchange{{Sent: then - 20, Server: then - 10, Received: then}},
		Received: []report.Received{{Track: "cam", From: "u-0", Kind: report.Video, Packets: report.N(90)}},
	}}}})
	if got := ask(); got.Lanes != 12 || got.Resting > 10 || len(got.Windows.Grids[0].Series()) != 1 {
		t.Errorf("after a report, %d of %d lanes were left out, and the others have %v", got.Resting, got.Lanes, got.Windows.Grids[0].Series())
	}
	if again := must(router.Registrar.Register(c.ctx, "reused", sessions[8:10])); !slices.Equal(again, addresses[8:10]) {
		t.Errorf("a repeat gives %v, want %v", again, addresses[8:10])
	}
	check(t, c.erase("reused", "u-15", 0))
	lines := must(c.export("reused"))
	if all := strings.Join(lines, "\n"); strings.Count(all, "Name ") != 23 || strings.Contains(all, "Name 15.") {
		t.Errorf("after one name's erasure the export is\n%s", all)
	}
	check(t, c.erase("reused", "", 0))
	if left := must(router.Stays(c.ctx, &scan.StaysQuestion{Participant: "u-20", Span: clock.Always, Limit: 1})); len(left.List) > 0 {
		t.Errorf("the erased room still has %+v", left.List)
	}
}
