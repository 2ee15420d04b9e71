package scan

import (
	"testing"

	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/apierr"
)

type windowlessLane struct{ silentLane }

func (*windowlessLane) Windows(*summary.Need) ([]*summary.Set, error) { return nil, nil }

// Release 4.0.0 asks without them. A room whose host's encoder had failed 12 viewers then had a final summary with nobody affected.
func TestATollIsRefusedWithoutTheSendersReports(t *testing.T) {
	span := clock.Span{From: 60_000, To: 120_000}
	grid, err := timeline.SummaryGrid(span)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		toll    timeline.TollQuestion
		refused bool
	}{
		"a summary of 4.0.0":       {refused: true},
		"an affected.csv of 4.0.0": {timeline.TollQuestion{Victims: true}, true},
		"a timeline of 4.0.0":      {timeline.TollQuestion{Unlisted: true}, false},
		"a room with no senders":   {timeline.TollQuestion{Senders: [][]byte{nil}}, false},
	} {
		c.toll.Span, c.toll.Grid = span, grid
		err := new(Answer).toll(&Question{Toll: &c.toll}, new(windowlessLane))
		if apierr.Is(err, apierr.Unavailable) != c.refused || !c.refused && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
