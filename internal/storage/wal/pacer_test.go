package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// With an hour between fsyncs, this ends only if the pause is cut short.
func TestElectionsAndRushedEntriesDoNotWait(t *testing.T) {
	w := must(Open(vfs.NewMem(), "/log", Options{SyncEvery: time.Hour, tidyEvery: time.Hour}))
	defer w.Close()
	l := w.Create(1, State{Term: 1})
	synced := func() {
		done := make(chan struct{})
		if l.AfterSync(func() { close(done) }) {
			<-done
		}
	}
	synced()
	l.Save(State{Term: 2, Vote: 1}, nil)
	synced()
	put(l, 1, 2, 1)
	synced()
	put(l, 2, 2, 1)
	w.Rush()
	synced()
}
