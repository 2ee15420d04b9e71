package lane

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

func TestAFloodOfLateReportsTakesLittleMemoryAndRevisesTheSameSpans(t *testing.T) {
	const seconds = 60
	rng := rand.New(rand.NewPCG(1, 1))
	var late lateReports
	var exact []int64
	for len(exact) < 4*maxLateEnds {
		// Every fourth second has late reports, in its middle.
		exact = append(exact, rng.Int64N(seconds/4)*4000+300+rng.Int64N(400))
		late.add(exact[len(exact)-1])
	}
	if len(late.ends) > maxLateEnds || len(late.seconds) > seconds {
		t.Fatalf("%d ends and %d seconds are kept", len(late.ends), len(late.seconds))
	}
	count := func(from, to int64) (n int) {
		for _, end := range exact {
			if end >= from && end < to {
				n++
			}
		}
		return n
	}
	late.forget(10_000)
	for range 300 {
		from := 10_000 + rng.Int64N(seconds*1000)
		to := from + 1000 + rng.Int64N(5000)
		got, least, most := late.count(clock.Span{From: from, To: to}), count(from, to), count(from/1000*1000, (to/1000+1)*1000)
		if got < least || got > most || (got == 0) != (least == 0) {
			t.Fatalf("%d..%d: got %d, want %d to %d", from, to, got, least, most)
		}
	}
	if n := late.count(clock.Span{From: 0, To: 10_000}); n != 0 {
		t.Errorf("%d forgotten reports are counted", n)
	}
}
