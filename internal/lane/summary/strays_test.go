package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/report"
)

func TestStraysDoNotDependOnTheSplit(t *testing.T) {
	const from, seconds, viewers = 1_000_000, 60, 3
	grid := Grid{Span: clock.Span{From: from + 20_000, To: from + 40_000}, From: []string{"host"}, Tracks: []string{"cam"}}
	// Each viewer invents so many ids in each report. Those outside the grid's time must not count.
	for invented, wantStrays := range map[int]bool{1: true, 4: true, 5: false, 40: false} {
		var first []Series
		for _, lanes := range []int{1, 2, viewers} {
			dice, sets := rand.New(rand.NewPCG(uint64(lanes), 0)), make([][]*Set, lanes)
			for lane := range sets {
				sets[lane] = []*Set{NewSet(), NewSet()}
			}
			for n := range viewers * seconds {
				viewer, r := n%viewers, report.Report{Received: []report.Received{{Track: "cam", From: "host", Kind: report.Video, Packets: report.N(n % 7)}}}
				for i := range invented {
					r.Received = append(r.Received, report.Received{Track: fmt.Sprint(n, "-", i), From: "host", Kind: report.Video, Packets: report.N(i % 2)})
				}
				layout, err := report.ParseLayout(report.AppendLayout(nil, &r))
				if err != nil {
					t.Fatal(err)
				}
				var row report.Row
				row.Set(&r)
				sets[viewer%lanes][dice.IntN(2)].Add(uint32(viewer), clock.Placement{End: from + int64(n/viewers)*1000}, layout, &row)
			}
			var all GridAnswer
			for _, lane := range sets {
				all.Merge(new(grid.Ask(CountsOf(lane))))
			}
			series := grid.WithoutFlood(all.Series())
			if first == nil {
				first = series
			}
			if diff := cmp.Diff(first, series); diff != "" {
				t.Errorf("%d ids a report, %d lanes: %s", invented, lanes, diff)
			}
		}
		if strays := slices.ContainsFunc(first, func(s Series) bool { return s.Track != "cam" }); strays != wantStrays || first[len(first)-1].Track != "cam" {
			t.Errorf("%d ids a report: %d series", invented, len(first))
		}
	}
}
