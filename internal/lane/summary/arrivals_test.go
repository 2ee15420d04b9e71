package summary

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

func TestArrivalsAreCountedExactlyBeTheyFewOrMany(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	var a arrivals
	var ends []int64
	for range 6 * listedEnds {
		ends = append(ends, dice.Int64N(4000)-1000)
		a.add(ends[len(ends)-1])
		span, want := clock.Span{From: dice.Int64N(5000) - 2000, To: dice.Int64N(5000) - 1000}, 0
		for _, end := range ends {
			if span.Contains(end) {
				want++
			}
		}
		if got := a.count(span); got != want {
			t.Fatalf("%d of %d reports are counted in %v, want %d", got, len(ends), span, want)
		}
	}
}
