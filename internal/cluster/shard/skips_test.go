package shard

import (
	"testing"
	"time"
)

func TestSlowSealsSkipPeriodsOnlyWhileReportsFallShort(t *testing.T) {
	for name, c := range map[string]struct {
		took      time.Duration
		shortfall float64
		want      int
	}{
		"a quick seal":               {time.Second, 10, 0},
		"a slow one of many reports": {time.Minute, 0.1, 0},
		"of the usual number":        {time.Minute, 1.2, 0},
		"of half":                    {time.Minute, 2, 1},
		"of none":                    {time.Minute, 1e30, mostSkipped},
		"over half a period":         {6 * time.Second, 10, 1},
	} {
		if got := skipsAfter(c.took, 10*time.Second, c.shortfall); got != c.want {
			t.Errorf("%s: %d skips, want %d", name, got, c.want)
		}
	}
}

func TestOnlyALogThatHasSlowedFallsShort(t *testing.T) {
	var s sealer
	for _, rising := range []float64{100, 200, 800} {
		if got := s.shortfall(rising); got != 1 {
			t.Errorf("a rising log fell short %v times", got)
		}
	}
	if got := s.shortfall(200); got < 3 || got > 4 {
		t.Errorf("a log at a quarter of its rate fell short %v times", got)
	}
}
