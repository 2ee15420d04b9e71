package node_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// Sessions that are registered behind the watermark count as late, so the count shows which lanes a round has visited.
func TestALaterRoundSkipsTheLanesThatCannotAddToItsAnswer(t *testing.T) {
	t.Parallel()
	c := start(t, 3, node.Config{LaneSize: 4})
	m := call{id: "scoped", relay: "fra-1", opened: time.Now().Add(-time.Hour).UnixMilli(), people: 12, hit: true}
	c.hold(m)
	c.finalOn(m)
	joinLate := func(n int) {
		late := report.Session{ID: fmt.Sprint("late-", n), Participant: fmt.Sprint("latecomer-", n), JoinedAt: m.span().From, LeftAt: m.span().To}
		must(c.nodes[0].Router.Registrar.Register(c.ctx, m.id, []report.Session{late}))
	}
	open := func() query.Room { return must(c.nodes[1].Router.Open(c.ctx, m.id)) }
	span := m.span()
	ask := func(room query.Room, coverage *scan.CoverageQuestion, people ...string) (a *scan.Answer) {
		var err error
		// All the nodes of this process share one queue, so the tests beside this one can fill it.
		c.eventually("the round gets a turn", func() bool {
			a, err = room.Ask(c.ctx, &scan.Question{Accounts: &scan.AccountsQuestion{Participants: people, Ends: span}, Coverage: coverage, Late: &span, Whole: "u-5"})
			return !apierr.Is(err, apierr.Overloaded)
		})
		check(t, err)
		a.Watermark, a.Expired = 0, 0 // they move with the clock
		return a
	}

	joinLate(1)
	room := open()
	census := ask(room, &scan.CoverageQuestion{Ends: span, Reads: span, Complainant: "u-5"}, "u-5", "u-9")
	scoped, whole := ask(room, nil, "u-9"), ask(open(), nil, "u-9")
	if census.Late == 0 || len(whole.Accounts) != 1 || !bytes.Equal(cborenc.Marshal(scoped), cborenc.Marshal(whole)) {
		t.Fatalf("some lanes answered %+v, and all of them %+v", scoped, whole)
	}

	trouble := func(room query.Room) scan.Trouble {
		return must(room.Ask(c.ctx, &scan.Question{Trouble: &scan.TroubleQuestion{Participant: "u-9", Spans: []clock.Span{span.Widen(60_000, 60_000)}}})).Trouble
	}
	if scoped, whole := trouble(room), trouble(open()); len(whole.Times) == 0 || !reflect.DeepEqual(scoped, whole) {
		t.Errorf("some lanes found the trouble %+v, and all of them %+v", scoped, whole)
	}

	joinLate(2)
	// A later round need not include what came after the first, so its copy may take a moment to show it.
	c.eventually("all lanes are asked about somebody whom the census has not looked for", func() bool {
		a := ask(room, nil, "u-2")
		return len(a.Accounts) == 1 && a.Late > census.Late
	})
	if late := ask(room, nil, "u-9").Late; late != census.Late {
		t.Errorf("a lane without the person was asked: %d are late, and %d were in the census", late, census.Late)
	}
}
