package window

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
)

// largeSet has enough relays for its tallies to be stored by ten seconds too. Half of it is before 1970.
func largeSet(t *testing.T, dice *rand.Rand) *summary.Set {
	t.Helper()
	var entries []entry
	for part := range 12 {
		for _, e := range randomEntries(dice) {
			e.report.Relay, e.at.End = fmt.Sprint(e.report.Relay, part), e.at.End-epoch-35_000
			entries = append(entries, e)
		}
	}
	return laneOf(t, entries).sets[0]
}

func TestTheFrontOfASetAnswersAsTheWholeDoes(t *testing.T) {
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for _, open := range []*summary.Set{largeSet(t, dice), laneOf(t, viewer("v", "#-?#")).sets[0]} {
			stored, _ := open.AppendBinary(nil)
			if large, tens := len(open.Relays) > 1, summary.CountsSize(stored, summary.Tens) < summary.CountsSize(stored, summary.Seconds); tens != large {
				t.Fatalf("seed %d: counts of %d bytes have tens: %v", seed, summary.CountsSize(stored, summary.Seconds), tens)
			}
			for range 20 {
				step, steps := []int64{1, 5, 10, 10, 30}[dice.IntN(5)], 1+dice.Int64N(5)
				from := (open.Ends.From/10_000+dice.Int64N(6)-1)*10_000 + dice.Int64N(4)/3*1000
				grid := Grid{Span: clock.Span{From: from, To: from + steps*step*1000}, StepSeconds: step}
				front, err := summary.DecodeCounts(stored[:summary.CountsSize(stored[:summary.HeadBytes], grid.Detail())], grid.Detail())
				if err != nil {
					t.Fatal(err)
				}
				answer := func(c *summary.Counts) []any {
					reports := make([]int, steps)
					summary.CountSteps([]*summary.Counts{c}, from, step*1000, reports)
					return []any{reports, grid.Ask([]*summary.Counts{c})}
				}
				for _, counts := range []*summary.Counts{front, &sealed(t, open).Counts} {
					if diff := cmp.Diff(answer(&open.Counts), answer(counts), equalAnswers); diff != "" {
						t.Fatalf("seed %d, %+v (-open +stored):\n%s", seed, grid, diff)
					}
				}
			}
		}
	}
}

func TestTensAloneRefuseDamage(t *testing.T) {
	stored, _ := largeSet(t, rand.New(rand.NewPCG(1, 0))).AppendBinary(nil)
	front := stored[:summary.CountsSize(stored, summary.Tens)]
	for i := 1; i < len(front); i++ {
		flipped := slices.Clone(front)
		flipped[i] ^= 4
		if _, err := summary.DecodeCounts(flipped, summary.Tens); !errors.Is(err, summary.ErrDamaged) {
			t.Fatalf("a flipped bit in byte %d gives %v", i, err)
		}
	}
	if _, err := summary.DecodeCounts(front, summary.Seconds); !errors.Is(err, summary.ErrDamaged) {
		t.Errorf("the tens, read as seconds, give %v", err)
	}
}

func TestAFoldAnswersAsItsPartsDo(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var parts []*summary.Counts
		for part := range int64(1 + dice.IntN(6)) {
			entries := randomEntries(dice)
			for i := range entries {
				entries[i].at.End += (part-3)*int64(seed)*7001 - epoch
			}
			parts = append(parts, &sealed(t, laneOf(t, entries).sets[0]).Counts)
		}
		if seed%4 == 0 {
			parts = append(parts, &sealed(t, largeSet(t, dice)).Counts)
		}
		folded := []*summary.Counts{summary.Fold(parts)}
		for range 10 {
			step, steps := 10*(1+dice.Int64N(3)), 1+dice.Int64N(60)
			from := (folded[0].Ends.From/10_000 + dice.Int64N(30) - 10) * 10_000
			answer := func(all []*summary.Counts) []any {
				grid, reports := Grid{Span: clock.Span{From: from, To: from + steps*step*1000}, StepSeconds: step}, make([]int, steps)
				summary.CountSteps(all, from, step*1000, reports)
				return []any{reports, grid.Ask(all), summary.Senders(all, 8)}
			}
			if diff := cmp.Diff(answer(parts), answer(folded), equalAnswers); diff != "" {
				t.Fatalf("seed %d, %d steps of %d s from %d (-parts +folded):\n%s", seed, steps, step, from, diff)
			}
		}
	}
}

func FuzzGridAnswer(f *testing.F) {
	lane := laneOf(f, viewer("v", "#-?#"))
	grid := Grid{Span: lane.sets[0].Ends}
	b, _ := grid.Ask(summary.CountsOf(lane.sets)).MarshalBinary()
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		var a GridAnswer
		if a.UnmarshalBinary(b) != nil {
			return
		}
		for _, s := range a.Series() {
			if !slices.IsSortedFunc(s.Cells, func(a, b Cell) int { return int(a.Step - b.Step) }) {
				t.Errorf("the cells of %v are out of order", s.Stream)
			}
		}
	})
}
