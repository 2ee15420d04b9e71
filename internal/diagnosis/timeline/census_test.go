package timeline

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/ledger"
	"example.com/freezeframe/report"
)

func TestEachStepExpectsWhatItsLedgerOwes(t *testing.T) {
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s, now := &report.Session{JoinedAt: 1 + dice.Int64N(100_000), LeftAt: dice.Int64N(2) * dice.Int64N(400_000)}, dice.Int64N(500_000)
		var l ledger.Ledger
		dur, gaps := []int64{400, 990, 1000, 1000, 1003, 1100, 60_000}[dice.IntN(7)], dice.IntN(2) == 0
		for seq := range dice.Int64N(3) * dice.Int64N(60) {
			if !gaps || dice.IntN(10) == 0 {
				l.Add(clock.Stamp{Seq: seq, Dur: dur}, clock.Placement{End: s.JoinedAt + (seq+1)*dur})
			}
		}
		grid, err := NewGrid(clock.Span{From: dice.Int64N(100_000), To: 400_000}, (1+dice.Int64N(2)*dice.Int64N(30))*second)
		if err != nil {
			t.Fatal(err)
		}
		c := NewCensus(grid)
		c.AddOwed(grid, l.Paced(s), func(ends clock.Span) int { return l.Owed(s, ends, now) })
		for step, got := range c.Expected {
			if want := l.Owed(s, grid.Between(step, step+1), now); got != want {
				t.Fatalf("seed %d: step %d expects %d reports, want %d", seed, step, got, want)
			}
		}
	}
}

// BenchmarkSilentSession is one that has owed its reports for five minutes, as all do while their edge is down.
func BenchmarkSilentSession(b *testing.B) {
	grid, _ := NewGrid(clock.Span{From: second, To: 301 * second}, 0)
	c, s, l := NewCensus(grid), &report.Session{JoinedAt: 7500}, new(ledger.Ledger)
	for _, paced := range []bool{false, true} {
		b.Run(map[bool]string{false: "halved", true: "paced"}[paced], func(b *testing.B) {
			for b.Loop() {
				c.AddOwed(grid, paced, func(ends clock.Span) int { return l.Owed(s, ends, 299_000) })
			}
		})
	}
}
