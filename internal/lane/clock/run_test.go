package clock_test

import (
	"math/rand/v2"
	"testing"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

// oddExchanges may be missing, unusable, at odds with each other, or later than the report.
func oddExchanges(random *rand.Rand, t, offset int64) (exchanges []report.Exchange) {
	for range random.IntN(report.MaxExchanges + 1) {
		sent, trip := t+3000-random.Int64N(90_000), random.Int64N(12)-1
		exchanges = append(exchanges, report.Exchange{Sent: sent, Received: sent + trip, Server: sent + offset + trip/2 + random.Int64N(5)*random.Int64N(8)})
	}
	return exchanges
}

func TestARunIsPlacedAsItsRowsWouldBe(t *testing.T) {
	const now, latest = 1_800_000_000_000, report.MaxTime - 200_000
	random := rand.New(rand.NewPCG(1, 2))
	var packer report.Packer
	var run report.Run
	for range 5000 {
		client, server := []int64{now, now, 200_000, latest}[random.IntN(4)], []int64{now, now + 2500, 200_000, latest}[random.IntN(4)]
		row := report.Row{Head: report.Head{T: client}}
		want := make([]clock.Stamp, 1+random.IntN(report.MaxRunRows))
		for i := range want {
			row.Seq, row.T, row.Dur = row.Seq+1, row.T+random.Int64N(2500)-300, report.N(900+random.IntN(200))
			if i == 0 || random.IntN(8) == 0 {
				row.SetClock(oddExchanges(random, row.T, server-client))
			}
			if !packer.Add(row.Append(nil)) {
				t.Fatalf("%+v is refused", row)
			}
			want[i] = clock.StampOf(&row.Head)
		}
		if err := run.Decode(packer.Append(nil)); err != nil {
			t.Fatal(err)
		}
		got := make([]clock.Stamp, len(want))
		clock.SetRun(got, &run)
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("%+v has the stamp %+v, and should have %+v", run.Head(i), got[i], want[i])
			}
		}
	}
}
