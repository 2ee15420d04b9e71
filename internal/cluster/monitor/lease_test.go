package monitor

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/watermark"
)

func TestOnlyAShardThatStaysSilentStopsTheRelaysWatermarks(t *testing.T) {
	const shards, began = 96, 1_000_000
	m, now := new(monitor), int64(began)
	roundWithout := func(silent int) (lease int64) {
		now += roundEvery.Milliseconds()
		pulses := make([]*shard.Pulse, shards)
		for id := range pulses {
			if id != silent {
				pulses[id] = &shard.Pulse{Now: now}
			}
		}
		return m.leaseAfter(pulses)
	}
	if lease := roundWithout(0); lease != 0 {
		t.Errorf("the lease is until %d before every shard has answered", lease)
	}
	for silent := 1; silent < shards; silent++ {
		if lease := roundWithout(silent); lease < now-watermark.Lag+roundEvery.Milliseconds() {
			t.Fatalf("at %d, with another shard silent in each round, the lease ends at %d", now, lease)
		}
	}
	lastHeard := now - roundEvery.Milliseconds()
	for range 10 {
		if lease := roundWithout(shards - 1); lease != lastHeard-watermark.Lag+leaseMs {
			t.Fatalf("a shard was last heard at %d, and the lease is until %d", lastHeard, lease)
		}
	}
}
