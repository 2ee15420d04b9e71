package timeline

import (
	"fmt"
	"testing"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

type rosterOnly struct{ sessions roster.Roster }

func (l *rosterOnly) Roster() *roster.Roster                         { return &l.sessions }
func (*rosterOnly) Reports(uint32, clock.Span) (account.Rows, error) { return nil, nil }

// A shard's log waits while its lane is read. The work is counted in allocations, of which each session takes some.
func TestATollLeavesTheSealedWindowsUntilItHasLetGoOfTheLane(t *testing.T) {
	const sessions = 2000
	span := clock.Span{From: 1_800_000_000_000, To: 1_800_000_060_000}
	lane, set := new(rosterOnly), summary.NewSet()
	layout, err := report.ParseLayout(report.AppendLayout(nil, &report.Report{Relay: "fra-1"}))
	if err != nil {
		t.Fatal(err)
	}
	for i := range sessions {
		slot, _ := lane.sessions.Add(report.Session{ID: fmt.Sprint("s-", i), Participant: fmt.Sprint("u-", i), Role: report.Viewer, JoinedAt: span.From})
		set.AddPlain(slot, clock.Placement{End: span.From + 5000}, set.Plan(layout), 1000, false)
	}
	stored, err := set.AppendBinary(nil)
	if err == nil {
		set, err = summary.Decode(stored)
	}
	if err != nil {
		t.Fatal(err)
	}
	q := &TollQuestion{Span: span}
	if q.Grid, err = SummaryGrid(span); err != nil {
		t.Fatal(err)
	}
	var settle Settle
	if n := testing.AllocsPerRun(1, func() { settle = q.Read(lane, []*summary.Set{set}) }); n > sessions/10 {
		t.Errorf("the lane was held for %.0f allocations", n)
	}
	ofTimeline := &TollQuestion{Span: span, Grid: q.Grid, Unlisted: true}
	if n := testing.AllocsPerRun(1, func() { ofTimeline.Read(lane, []*summary.Set{set}) }); n > sessions/10 {
		t.Errorf("a timeline held the lane for %.0f allocations", n)
	}
	noSenders, never := func(int) ([]account.Account, error) { return nil, nil }, func() error { return nil }
	toll, err := settle(noSenders, func(read func(Lane) error) error { return read(lane) }, never)
	if err != nil || toll.All.Sessions != sessions {
		t.Errorf("the toll is %+v, %v", toll, err)
	}
}
