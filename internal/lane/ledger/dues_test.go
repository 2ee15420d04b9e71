package ledger_test

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/report"
)

func TestDuesByStepAreWhatTheLedgerOwes(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		someTime := func() int64 { return joined + 500*rng.Int64N(40) + rng.Int64N(3) - 1 }
		var l ledger.Ledger
		if seed%4 != 0 {
			l.Add(clock.Stamp{Dur: 500 * (1 + rng.Int64N(5))}, clock.Placement{End: someTime()})
		}
		session, counts := &report.Session{JoinedAt: joined}, make([]int, 8)
		from, step, now := someTime()-2000, 1000*(1+rng.Int64N(3)), someTime()+10_000
		steady, _ := l.Steady(0, session)
		steady.CountDues(counts, clock.Span{From: from, To: from + step*int64(len(counts))}, step, now)
		for i, got := range counts {
			if want := l.Owed(session, clock.Span{From: from + int64(i)*step, To: from + int64(i+1)*step}, now); got != want {
				t.Fatalf("seed %d: step %d has %d, not %d", seed, i, got, want)
			}
		}
	}
}
