package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/report"
)

// The tickets on a large lane share a list of its debtors, which must not outlast a report.
func TestALargeLanesCoverageFollowsEachReport(t *testing.T) {
	const sessions = 300
	r := newRig(1, 8192, start, 120_000, 1<<32)
	defer r.close()
	opened := r.now
	var all []command.Address
	for i := range sessions {
		all = append(all, r.register("room", report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint(i), JoinedAt: opened}))
	}
	r.runTo(opened + 10_000)
	for _, at := range all {
		r.send(at, spoken(opened, 0, false, 0))
	}
	span := clock.Span{From: opened, To: opened + 2500}
	for i, at := range all {
		r.send(at, spoken(opened, 1, false, 0))
		got := must(r.shards[0].Ask(command.LaneName{Room: "room"}, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: span, Reads: span}})).Coverage
		if want := sessions - 1 - i; got.Owed != want || got.Awaited != want {
			t.Fatalf("%d reports are owed and %d sessions awaited, want %d", got.Owed, got.Awaited, want)
		}
	}
}

// A storm's tickets share running totals of the lane's history, which must not outlast a seal.
func TestAStormCountsEveryReportOnce(t *testing.T) {
	const sessions, secondsPerSeal = 300, 6
	dice := rand.New(rand.NewPCG(1, 0))
	r := newRig(1, 8192, start, 120_000, 1<<32)
	defer r.close()
	var all []command.Address
	var joined, ends []int64
	opened := r.now
	for i := range sessions {
		joined = append(joined, opened+dice.Int64N(4)*dice.Int64N(334))
		all = append(all, r.register("room", report.Session{ID: fmt.Sprint(i), Participant: fmt.Sprint(i), JoinedAt: joined[i]}))
	}
	sent := make([]int, sessions)
	for seal := 1; seal <= 3; seal++ {
		r.runTo(opened + int64(seal*secondsPerSeal+1)*1000)
		for i, at := range all {
			if i == sessions/2 {
				r.sealNow()
			}
			// Some are seconds behind, so that blocks overlap.
			for until := seal*secondsPerSeal - dice.IntN(secondsPerSeal); sent[i] < until; sent[i]++ {
				one := spoken(joined[i], sent[i], false, 0)
				r.send(at, one)
				ends = append(ends, one.T)
			}
		}
		for range 2000 {
			span, want := clock.Span{From: ends[dice.IntN(len(ends))] + dice.Int64N(2)}, 0
			span.To = span.From + dice.Int64N(20)*1000 + dice.Int64N(2)*dice.Int64N(1000)
			for _, end := range ends {
				if span.Contains(end) {
					want++
				}
			}
			got := must(r.shards[0].Ask(command.LaneName{Room: "room"}, &scan.Question{Coverage: &scan.CoverageQuestion{Ends: span}})).Coverage
			if got.Reports != want {
				t.Fatalf("after %d seals, %d reports are counted in %v, want %d", seal, got.Reports, span, want)
			}
		}
	}
}
