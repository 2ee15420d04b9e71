package lane_test

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lane/votes"
	"example.com/freezeframe/report"
)

// Sessions report as they join, so the lane becomes large when it has reports already.
func TestALargeLaneCountsItsReportsAsItsWindowsDoWithoutMakingThem(t *testing.T) {
	rng, l := rand.New(rand.NewPCG(3, 4)), lane.New(0, start)
	l.VoteAs(votes.NewBook().Voter(1, false))
	var scratch lane.Scratch
	for slot := range uint32(1500) {
		l.Register(nthSession(int(slot), start), start)
		first := galleryReport(rng, 0, 2)
		save(t, l, slot, first)
		var packer report.Packer
		for seq := range int64(5) {
			var row report.Row
			row.Set(galleryReport(rng, 1+seq, 2))
			packer.Add(row.Append(nil))
		}
		if saved := l.SaveRun(slot, packer.Append(nil), &scratch); saved != 5 {
			t.Fatalf("a run saved %d reports", saved)
		}
	}
	counts := map[clock.Span]int{clock.Always: l.Open().CountReports(clock.Always)}
	for range 200 {
		span := clock.Span{From: start + 1000*rng.Int64N(4) + rng.Int64N(6), To: start + 1000*(3+rng.Int64N(5)) + rng.Int64N(6)}
		counts[span] = l.Open().CountReports(span)
	}
	if l.Open().HasWindows() {
		t.Error("counting made the windows")
	}
	for span, got := range counts {
		if want := summary.Count([]*summary.Set{l.Open().Windows()}, span); got != want || span == clock.Always && got != 6*1500 {
			t.Errorf("%d reports end in %v, and the windows have %d", got, span, want)
		}
	}
}
