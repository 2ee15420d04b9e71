package summary_test

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/diagnosis/symptom"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/report"
)

func TestARowThatPassesTheSieveHasNoSign(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	odd := []report.Num{0, report.N(0), report.N(1), report.N(5), report.N(6), report.N(125), report.N(126), report.N(900), report.N(20_000), report.N(-3), report.Thousandths(400)}
	near := func(usual int) report.Num {
		if rng.IntN(25) == 0 {
			return odd[rng.IntN(len(odd))]
		}
		return report.N(usual)
	}
	passed := 0
	for range 20_000 {
		r := report.Report{RTT: near(30), Dur: report.N([]int{1, 1000, summary.PlainDur}[rng.IntN(3)])}
		for range rng.IntN(5) {
			r.Received = append(r.Received, report.Received{
				Track: "t", From: "u", Kind: report.Audio + report.Kind(rng.IntN(3)), Paused: report.FlagIf(rng.IntN(20) == 0),
				Packets: near(rng.IntN(250)), Lost: near(0), Jitter: near(7), FramesReceived: near(30), FramesDecoded: near(30),
				Freezes: near(0), FreezeMs: near(0), ConcealedMs: near(0), SilentConcealedMs: near(0),
			})
		}
		var row report.Row
		row.Set(&r)
		layout, _ := report.ParseLayout(report.AppendLayout(nil, &r))
		if values, _ := row.Head.Decode(row.Append(nil)); !summary.PlainSieve(layout, nil).Passes(values) {
			continue
		}
		passed++
		for i := range r.Received {
			sample := symptom.Of(&r.Received[i], r.Dur.Int())
			if sign, _ := sample.Read(); sign != symptom.Fine && symptom.Watched(&r.Received[i], false) {
				t.Fatalf("%+v passed, and has sign %d", r.Received[i], sign)
			}
		}
	}
	if passed < 10_000 {
		t.Errorf("only %d rows passed", passed)
	}
}
