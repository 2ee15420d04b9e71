package window

import (
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/roster"
	"example.com/freezeframe/internal/lane/summary"
)

// Lanes take reports, seal them and lose blocks. Some grids leave a lane out, and some answers are read only after later ones.
func TestTotalsGiveTheAnswersOfTheLanesThatWereAsked(t *testing.T) {
	for seed := range uint64(8) {
		dice, cache := rand.New(rand.NewPCG(seed, 7)), NewScanCache(16<<20)
		cache.leastSessions = 0
		var lanes [3]testLane
		for i := range lanes {
			lanes[i].sets = []*summary.Set{keptSet()}
		}
		var unread [][2]*GridAnswer
		for _, batch := range arrivingBatches(dice, seed%2 == 0) {
			for i := range batch {
				lane := &lanes[roster.Hash(batch[i].session, "")[0]%3]
				lane.add(t, len(lane.sets)-1, &batch[i])
			}
			switch lane, roll := &lanes[dice.IntN(3)], dice.IntN(20); {
			case roll < 4:
				open := len(lane.sets) - 1
				lane.sets = append(lane.sets[:open], sealed(t, lane.sets[open]), keptSet())
			case roll == 4 && len(lane.sets) > 1:
				lane.sets = lane.sets[1:]
			}
			from := epoch + int64(dice.IntN(70_000))
			g := &Grid{Span: clock.Span{From: from, To: from + int64(dice.IntN(70_000))}, StepSeconds: int64(dice.IntN(4)), From: []string{"sam"}[:dice.IntN(2)]}
			var got, want GridAnswer
			for i := range lanes[dice.IntN(10)/9:] {
				counts := summary.CountsOf(lanes[i].sets)
				answer, taken := AskOfTotals(g, &cachingLane{inMemory: inMemory{roster: &lanes[i].roster}, cache: cache, shard: uint32(i / 2)}, counts)
				if !taken {
					t.Fatalf("seed %d: the totals declined %+v", seed, g)
				}
				got.Merge(&answer)
				want.Merge(new(g.Ask(counts)))
			}
			unread = append(unread, [...]*GridAnswer{&got, &want})
			if dice.IntN(2) == 0 {
				continue
			}
			var readers sync.WaitGroup
			for _, pair := range unread {
				readers.Go(func() {
					if got, want := pair[0].Series(), pair[1].Series(); !reflect.DeepEqual(got, want) {
						t.Errorf("seed %d (-lanes +totals):\n%s", seed, cmp.Diff(want, got))
					}
				})
			}
			readers.Wait()
			unread = nil
		}
	}
}
