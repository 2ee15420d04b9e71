package summary

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// Building a keynote's set again is dear, so neither jitter nor a session of this release's sets must cause it.
func TestOnlyAnUnmarkedSetWithASurplusHidesOverlaps(t *testing.T) {
	for name, c := range map[string]struct {
		surplusMs       int64
		unmarked, hides bool
	}{"jitter": {0, true, false}, "a surplus": {240, true, true}, "a surplus that this release allows": {240, false, false}} {
		s, rng := NewSet(), rand.New(rand.NewPCG(1, 2))
		for slot := range uint32(8000) {
			layout, odd := &report.Layout{}, int64(0)
			if slot == 0 {
				layout.Shape.Relay, odd = "its own", c.surplusMs
			}
			for plan, second := s.Plan(layout), int64(0); second < 30; second++ {
				s.AddPlain(slot, clock.Placement{End: 1_799_000_000_000 + second*1000 + rng.Int64N(5)}, plan, 1000+odd, false)
			}
		}
		stored, err := s.AppendBinary(nil)
		if err != nil {
			t.Fatal(err)
		}
		opened, err := Open(inMemory(stored))
		if err != nil {
			t.Fatal(err)
		}
		if c.unmarked {
			opened.Watching.Buckets = opened.Watching.Buckets[1:]
		}
		if hides, err := opened.HidesOverlaps(inMemory(stored)); hides != c.hides || err != nil {
			t.Errorf("%s: got %v, %v", name, hides, err)
		}
	}
}
