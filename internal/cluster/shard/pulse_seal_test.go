package shard_test

import (
	"testing"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/query"
)

// GET /v1/relays and the relays' metrics are sums of pulses.
func TestASealTakesNoRoomOffTheListOfRelays(t *testing.T) {
	r := newRig(1, 8192, start, 20_000, 1<<32)
	defer r.close()
	r.meet("call", "", 20, "u-0", "u-1", "u-2")
	seconds, s := query.RecentSeconds(r.clock(), 3), r.shards[0]
	list := func() []query.RelayLine {
		return query.ListRelays(seconds, must(s.Pulse(&shard.PulseQuestion{Seconds: seconds})).Relays).Relays
	}
	before := list()
	s.WantSeal()
	r.runTo(r.now + 500)
	s.WaitForSeal()
	if after := list(); len(before) != 1 || len(after) != 1 || after[0] != before[0] {
		t.Errorf("the same seconds gave %+v before the seal, and give %+v after it", before, after)
	}
}
