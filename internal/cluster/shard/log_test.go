package shard_test

import (
	"context"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/report"
)

// testLog numbers a shard's entries.
type testLog struct {
	shard *shard.Shard
	index uint64
}

func (l *testLog) apply(entry []byte) []byte {
	l.index++
	return must(l.shard.Apply(l.index, entry))
}

func (l *testLog) assign(room string, now int64, sessions ...report.Session) []command.Place {
	var result command.Result
	must(0, cborenc.Unmarshal(l.apply(command.Encode(command.KindAssign, &command.Assign{Room: room, Sessions: sessions, Now: now, LaneSize: 8192})), &result))
	return result.Places
}

// seal ticks at one time until history holds all that was applied.
func (l *testLog) seal(now int64) {
	flushed := make(chan error)
	go func(index uint64) { flushed <- l.shard.Flush(context.Background(), index) }(l.index)
	for {
		select {
		case err := <-flushed:
			must(0, err)
			return
		case <-time.After(2 * time.Millisecond):
			l.apply(tick(now))
		}
	}
}
