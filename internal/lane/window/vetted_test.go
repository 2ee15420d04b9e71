package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

// Reports arrive in any order, some come again under other seqs, and sets are sealed now and then.
func TestVettingFindsThoseWhomALookAtEverySessionFinds(t *testing.T) {
	var clean, overlapping int
	for seed := range uint64(16) {
		dice, cache := rand.New(rand.NewPCG(seed, 5)), NewScanCache(1<<20)
		cache.leastSessions = 0
		lane := testLane{sets: []*summary.Set{summary.NewSet(), keptSet()}}
		batches := arrivingBatches(dice, seed%2 == 0)
		for n, batch := range batches {
			if n > len(batches)/2 && dice.IntN(4) == 0 {
				batch = append(slices.Clip(batch), batches[dice.IntN(3)][0])
			}
			open := len(lane.sets) - 1
			to := open * min(1, dice.IntN(30))
			for i := range batch {
				lane.add(t, to, &batch[i])
			}
			if dice.IntN(12) == 0 {
				lane.sets[open] = sealed(t, lane.sets[open])
				lane.sets[open].KeepAs(uint64(open))
				lane.sets = append(lane.sets, keptSet())
			}
			from := epoch + int64(dice.IntN(30_000))
			g := &Grid{Span: clock.Span{From: from, To: from + int64(dice.IntN(60_000))}}
			doubtful, known, _ := Vetted(g, &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache, lacking: dice.IntN(4) == 0})
			if !known {
				continue
			}
			want := g.Overlapping(lane.sets, lane.roster.Len())
			if got := g.OverlappingAmong(lane.sets, doubtful); slices.ContainsFunc(want, func(slot uint32) bool { return !slices.Contains(got, slot) }) {
				t.Fatalf("seed %d: %v overlap, but it finds %v", seed, want, got)
			}
			clean, overlapping = clean+1-min(1, len(doubtful)), overlapping+min(1, len(want))
		}
	}
	if min(clean, overlapping) < 50 {
		t.Errorf("%d grids had no doubtful session, and %d had one that overlaps", clean, overlapping)
	}
}

func TestVettingVouchesForNoLaneWithAFlood(t *testing.T) {
	cache, lane := NewScanCache(1<<20), testLane{sets: []*summary.Set{keptSet()}}
	cache.leastSessions = 0
	g, vouched := &Grid{Span: clock.Span{From: epoch, To: epoch + 100_000}}, 0
	for second := range 60 {
		e := entry{session: "s", at: clock.Placement{End: epoch + 1000*int64(second+1)}}
		for track := range report.MaxTracks {
			e.report.Received = append(e.report.Received, received(Stream{From: string(rune('A' + second)), Track: string(rune('A' + track)), Kind: report.Audio}, 0))
		}
		open := len(lane.sets) - 1
		lane.add(t, open, &e)
		if second%10 == 9 {
			lane.sets = append(lane.sets[:open], sealed(t, lane.sets[open]), keptSet())
		}
		_, known, _ := Vetted(g, &cachingLane{inMemory: inMemory{&lane.roster, lane.sets}, cache: cache})
		if known && len(g.Flooding(lane.sets, 1)) > 0 {
			t.Fatalf("it missed the flood after %d s", second)
		} else if known {
			vouched++
		}
	}
	if vouched == 0 || len(g.Flooding(lane.sets, 1)) == 0 {
		t.Errorf("it vouched %d times, and %v flood", vouched, g.Flooding(lane.sets, 1))
	}
}

func TestOneRelaysGridIsPartOfTheWhole(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 6))
		var lanes [3]testLane
		for _, e := range randomEntries(dice) {
			lanes[int(e.session[0])%len(lanes)].add(t, dice.IntN(3), &e)
		}
		all := randomQuery(dice).Grids[dice.IntN(2)]
		one := all
		one.Relay = []string{"a", "b", "nowhere"}[dice.IntN(3)]
		var got Answer
		for i := range lanes {
			lane := &lanes[i]
			if len(lane.sets) > 0 {
				lane.sets[0] = sealed(t, lane.sets[0])
			}
			answer := Ask(&Query{Grids: []Grid{all, one}}, &lane.roster, lane.sets)
			if i == 1 {
				answer = overTheWire(t, answer)
			}
			got.Merge(answer)
			want := slices.DeleteFunc(got.Grids[0].Series(), func(s Series) bool { return s.Relay != one.Relay })
			if diff := cmp.Diff(want, got.Grids[1].Series(), equalAnswers); diff != "" {
				t.Fatalf("seed %d (-whole +one relay):\n%s", seed, diff)
			}
		}
	}
}
