package sorted

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMergeIsASortOfBoth(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	list := func() []int { return slices.Sorted(slices.Values(dice.Perm(20)[:dice.IntN(12)])) }
	compare := func(a, b *int) int { return cmp.Compare(*a, *b) }
	for range 500 {
		a, b := list(), list()
		all, added := slices.Sorted(slices.Values(slices.Concat(a, b))), 0
		if got := Merge(slices.Clone(a), b, compare, nil); !slices.Equal(got, all) {
			t.Fatalf("%v and %v gave %v", a, b, got)
		}
		got := Merge(slices.Clone(a), b, compare, func(_, _ *int) { added++ })
		if len(got)+added != len(all) || !slices.Equal(got, slices.Compact(all)) {
			t.Fatalf("%v and %v gave %v, with %d added", a, b, got, added)
		}
	}
}
