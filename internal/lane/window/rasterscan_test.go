package window

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestExactlyTheListedSlotsArePicked(t *testing.T) {
	dice, m := rand.New(rand.NewPCG(3, 7)), new(scanMemory)
	for _, members := range []int{0, 1, 63, 64, 65, 1000, mostMembers} {
		for _, oneIn := range []int{1, 2, 40} {
			for number := range m.listed {
				m.listed[number] = bit(dice.IntN(oneIn) == 0)
			}
			var storyOf, want []uint16
			for slot := range members {
				storyOf = append(storyOf, uint16(dice.Uint32()))
				if m.listed[storyOf[slot]] == 1 {
					want = append(want, uint16(slot))
				}
			}
			if got := m.listedSlots(storyOf); !slices.Equal(got, want) {
				t.Fatalf("of %d members, %v were picked and not %v", members, got, want)
			}
		}
	}
}
