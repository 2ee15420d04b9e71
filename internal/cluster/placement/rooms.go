package placement

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// The functions here are part of the stored format: they can never change for a cluster that holds data.

// FoundingShard is the shard of a key that never moves, and the first that a room can have had as its home.
func FoundingShard(key string, foundingShards int) uint32 {
	return uint32(xxhash.Sum64String(key) % uint64(max(1, foundingShards)))
}

// Homes lists, in rising order, the shards on which a room may have been made while the cluster grew to some number of them.
// The last is where it would be made now, and is equally likely to be any shard. More shards only make the list longer.
//
// This is jump consistent hashing (Lamping and Veach), started from the founding shard.
// The list has about 1 + ln(shards/foundingShards) entries.
func Homes(room string, foundingShards, shards int) []uint32 {
	homes := []uint32{FoundingShard(room, foundingShards)}
	if shards <= foundingShards {
		return homes
	}
	var random rand.PCG
	random.Seed(xxhash.Sum64String(room), 0)
	for count := uint64(foundingShards); ; {
		next := count << 32 / (random.Uint64()>>32 + 1)
		if next >= uint64(shards) {
			return homes
		}
		homes, count = append(homes, uint32(next)), next+1
	}
}
