package query_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/report"
)

func TestAJuryStandsOnlyWhileItsSliceIsOpenAndLittleHasChanged(t *testing.T) {
	t.Parallel()
	const first = 800
	rooms := onlyWith(webcast.people, func(i int, _ *report.Session) bool { return i < first })
	now, closed := rooms.End().Add(time.Minute), false
	var probes atomic.Int32
	service := query.New(tampered{rooms, func(q *scan.Question, a *scan.Answer) error {
		if q.Windows != nil {
			probes.Add(int32(len(q.Windows.Probes)))
		}
		if !closed {
			a.Watermark = 0
		}
		return nil
	}}, func() time.Time { return now })
	service.ShareJuries(new(query.Juries))

	var last query.Judgement
	expect := func(when string, hears bool) {
		t.Helper()
		probes.Store(0)
		got := orPanic(service.JudgeCase(t.Context(), webcastCase, true))
		if heard := probes.Load() > 0; heard != hears || len(got.Incidents) != 2 || got.Closed != closed || !heard && !slices.Equal(got.Incidents, last.Incidents) {
			t.Fatalf("%s, a jury sat: %t, and the judgement is %+v", when, heard, got)
		}
		last = got
	}
	join := func(from, to int) {
		for i := from; i < to; i++ {
			s := report.Session{ID: fmt.Sprint("s-", i), Participant: person(i), Role: report.Viewer, JoinedAt: start}
			orPanic(0, rooms.AddSession("1", &s))
			for second := range webcast.seconds {
				orPanic(0, rooms.AddReport("1", s.ID, webcast.report(i, second)))
			}
		}
	}
	expect("at first", true)
	now = now.Add(5 * time.Second)
	join(first, first+5)
	expect("after a few stragglers", false)
	join(first+5, first+40)
	expect("after many", true)
	now = now.Add(time.Minute)
	expect("much later", true)
	closed = true
	expect("once the slice has closed", true)
	expect("and each time after that", true)
}
