package clock_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
)

// mostlyBare returns a session's stamps as they arrive. A few are anchored, jump, come late or never come.
func mostlyBare(random *rand.Rand) (stamps []clock.Stamp) {
	t, dur, seldom := int64(1_800_000_000_000), []int64{100, 1000, 4000}[random.IntN(3)], 20+random.IntN(600)
	for seq := range int64(300) {
		t += dur
		s := clock.Stamp{Seq: seq, Dur: dur}
		switch random.IntN(seldom) {
		case 0:
			s.Anchored, s.Own = true, clock.Placement{End: t + 700, Err: 20}
		case 1:
			t += random.Int64N(20_000) - 10_000
		case 2:
			continue
		}
		s.T = t
		stamps = append(stamps, s)
	}
	for range len(stamps) / seldom {
		i := random.IntN(len(stamps) - 20)
		j := i + random.IntN(20)
		stamps[i], stamps[j] = stamps[j], stamps[i]
	}
	return stamps
}

func TestKnowingWhichStampsAreBareChangesNoResult(t *testing.T) {
	type results struct {
		at               clock.Placement
		settled, jumped  bool
		earliest, lasted int64
	}
	resultsOf := func(bare clock.Bare, stamps []clock.Stamp, i int) (r results) {
		r.at, r.settled = bare.Place(stamps, i)
		r.earliest, r.jumped = bare.Unslept(stamps, i)
		if lasted, found := bare.AfterHole(stamps, i); found {
			r.lasted = lasted
		}
		return r
	}
	covered := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var bare clock.Bare
		var stamps []clock.Stamp
		for _, s := range mostlyBare(random) {
			at, _ := slices.BinarySearchFunc(stamps, s.Seq, func(s clock.Stamp, seq int64) int { return cmp.Compare(s.Seq, seq) })
			stamps = slices.Insert(stamps, at, s)
			bare.Note(stamps, at)
			for _, i := range []int{at, random.IntN(len(stamps))} {
				if got, want := resultsOf(bare, stamps, i), resultsOf(clock.Bare{}, stamps, i); got != want {
					t.Fatalf("seed %d: after seq %d, seq %d has %+v, and should have %+v", seed, s.Seq, stamps[i].Seq, got, want)
				}
			}
			if bare.Covers(stamps[max(0, at-clock.MaxNeighbours) : at+1]) {
				covered++
			}
			if len(stamps) > 50 && random.IntN(100) == 0 {
				stamps = stamps[40:]
			}
		}
	}
	if covered < 20_000 {
		t.Errorf("only %d walks were spared", covered)
	}
}
