package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/report"
)

type nameless struct{ ledger.Namer }

func (nameless) Wants(uint32) bool { return false }

func TestSteadySessionsOweWhatTheirLedgersSay(t *testing.T) {
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		// Times lie within a ms of a half second, so that reports often end right at the spans' limits.
		someTime := func() int64 { return joined + 2000 + 500*rng.Int64N(30) + rng.Int64N(3) - 1 }
		got := ledger.Debts{Ends: clock.Span{From: someTime(), To: someTime()}, Open: clock.Span{From: someTime(), To: someTime()}, Now: someTime() + 5000}
		want := got
		var entered []ledger.Steady
		var calendar ledger.Calendar
		calendar.Reset(got.Now)
		for _, slot := range rng.Perm(200)[:rng.IntN(40)] {
			var l ledger.Ledger
			l.Add(clock.Stamp{Dur: 500 * (1 + rng.Int64N(5))}, clock.Placement{End: someTime()})
			want.Add(uint32(slot), &l, &report.Session{JoinedAt: joined}, nameless{})
			s, _ := l.Steady(uint32(slot), &report.Session{JoinedAt: joined})
			if calendar.Takes(s) {
				calendar.Enter(s)
				entered = append(entered, s)
			} else {
				got.AddSteady(s)
			}
		}
		calendar.Sum()
		if seed%2 == 0 || !got.AddCalendar(&calendar) {
			got.AddSteady(entered...)
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Fatalf("seed %d: %s", seed, diff)
		}
	}
}
