package lane_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/watermark"
)

func TestATickThatSkipsSessionsDoesWhatOneThatReadsThemAllDoes(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 8))
		quick, thorough := &twin{Lane: lane.New(0, start)}, &twin{Lane: lane.New(0, start)}
		lateness := 4000 + rng.Int64N(40_000)
		for now := int64(start); now < start+150_000; now += 250 * (1 + rng.Int64N(4)) {
			logTime := watermark.LogTime{Now: now, Overdue: now - lateness}
			thorough.ForgetShortcuts()
			thorough.Advance(logTime)
			quick.Advance(logTime)
			// Of no time, the watermark is the one that Advance has left.
			if got, want := quick.Watermark(watermark.LogTime{}), thorough.Watermark(watermark.LogTime{}); got != want {
				t.Fatalf("seed %d, at %d: the watermark is %d, want %d", seed, now-start, got-start, want-start)
			}
			if rng.IntN(20) == 0 {
				quick.seal(quick.Lane)
				thorough.seal(thorough.Lane)
				if !reflect.DeepEqual(quick.writing.State(), thorough.writing.State()) {
					t.Fatalf("seed %d, at %d: the stored states differ", seed, now-start)
				}
			}
			// Some sessions are registered ahead of the time, and some reports are dated so.
			if do := event(t, rng, quick.Lane, now+3000*rng.Int64N(2)); do(quick) != do(thorough) {
				t.Fatalf("seed %d, at %d: the outcomes differ", seed, now-start)
			}
		}
	}
}
