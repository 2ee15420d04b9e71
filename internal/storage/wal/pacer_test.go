package wal

import (
	"testing"
	"time"
)

func TestOnlyABusyLogSpacesItsSyncs(t *testing.T) {
	var p pacer
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		perSecond   int
		least, most time.Duration
	}{{1 << 20, 4, 4}, {5 << 20, 9, 11}, {100 << 20, 32, 32}, {0, 4, 4}} {
		var gap time.Duration
		for range 500 {
			now = now.Add(10 * time.Millisecond)
			gap = p.gap(defaultSyncEvery, now, c.perSecond/100)
		}
		if gap < c.least*time.Millisecond || gap > c.most*time.Millisecond {
			t.Errorf("%d bytes a second: a gap of %v", c.perSecond, gap)
		}
	}
}
