package shard_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/storage/history"
)

func TestEveryOtherSealGivesWayWhileTicketsAreBehind(t *testing.T) {
	// The period is so long that only the log's time makes a seal due, and no seal counts as slow.
	const period, periods = time.Hour, 4
	behind := false
	log, now := &testLog{shard: must(shard.Open(0, "/shard", shard.Options{
		History: history.Options{FS: vfs.NewMem()}, SealEvery: period, Now: time.Now, TicketsAreBehind: func() bool { return behind },
	}))}, int64(start)
	defer log.shard.Close()
	sealsIn := func(periods int64) (seals int) {
		for end := now + periods*period.Milliseconds(); now < end; now += time.Minute.Milliseconds() {
			before := log.shard.Durable()
			log.apply(tick(now))
			log.shard.WaitForSeal()
			if log.shard.Durable() != before {
				seals++
			}
		}
		return seals
	}
	sealsIn(2) // the first period is cut to the shard's phase
	for _, c := range []struct {
		behind bool
		want   int
	}{{false, periods}, {true, periods / 2}, {false, periods}} {
		behind = c.behind
		if got := sealsIn(periods); got != c.want {
			t.Errorf("with tickets behind %t, %d periods had %d seals, want %d", behind, periods, got, c.want)
		}
	}
}
