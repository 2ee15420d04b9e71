package stat

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheMedianIsTheUpperMiddleValueAndLeavesTheValuesAlone(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for n := range 2000 {
		values := make([]int64, 1+n%24)
		for i := range values {
			values[i] = dice.Int64N(21) - 10
		}
		before := slices.Clone(values)
		if got, want := Median(values), slices.Sorted(slices.Values(before))[len(before)/2]; got != want || !slices.Equal(values, before) {
			t.Fatalf("the median of %v is %d, want %d, and they are now %v", before, got, want, values)
		}
	}
}
