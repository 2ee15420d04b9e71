package fanout

import (
	"math"
	"testing"

	"example.com/freezeframe/internal/cluster/shard"
)

// The cases follow each other at one router. Shards 0 and 1 are founding ones, and an empty reply is that of release 2.0.0.
func TestAnUpgradedCopySaysForOldOnesThatVotesMayBeMissing(t *testing.T) {
	var router countedFrom
	for _, c := range []struct {
		name      string
		upgrading bool
		replies   []shard.Votes
		want      int64
	}{
		{"no copy is upgraded", true, []shard.Votes{{}, {}, {}}, math.MaxInt64},
		{"an upgraded one has no earlier lane itself", true, []shard.Votes{{}, {CountedFrom: new(int64(500))}, {}}, 500},
		{"it does not answer again", true, []shard.Votes{{}, {}, {}}, 500},
		{"all founding ones speak for themselves", true, []shard.Votes{{CountedFrom: new(int64(500))}, {CountedFrom: new(int64(501))}, {}}, 0},
		{"the upgrade is done", false, []shard.Votes{{Uncounted: 400}, {}, {}}, 400},
	} {
		u := uncounted{cluster: &router, founding: 2}
		for id := range c.replies {
			u.note(uint32(id), &c.replies[id], c.upgrading)
		}
		if got := u.until(); got != c.want {
			t.Errorf("%s: votes may be missing until %d, want %d", c.name, got, c.want)
		}
	}
}
