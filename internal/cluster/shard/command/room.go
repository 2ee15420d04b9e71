package command

import (
	"iter"
	"slices"
)

// Room is what the home lane knows of its room. An id in daily use has thousands of lanes, so nothing here has an entry for each.
type Room struct {
	Home uint64
	// Lanes is one more than the highest number that a lane has been given.
	Lanes     int
	Watermark int64 // the home lane's
	// Retired is the number up to which the further lanes have expired, and are no part of the room.
	// Kept lists, in order, the exceptions: a session has stayed in each of them for longer than the retention.
	Retired int   `cbor:",omitempty"`
	Kept    []int `cbor:",omitempty"`
	// Runs says which shard each lane is on. Without it, lane k is k founding shards on from the one that the room's id hashes to.
	Runs []Run `cbor:",omitempty"`
	// Panel lists, in order, the lanes that are for the room's panel. Some may have retired.
	Panel []int `cbor:",omitempty"`
	// NamesErased counts the erasures of names that have ended.
	NamesErased int64 `cbor:",omitempty"`
}

// Run places the lanes from First up to the next run. First is on Shard, and each other is on the next of so many shards, round and round.
type Run struct {
	_     struct{} `cbor:",toarray"`
	First int
	Shard uint32
	Among int
}

// ShardOf returns the shard of a lane. The room must have Runs.
func (r *Room) ShardOf(number int) uint32 {
	after, starts := slices.BinarySearchFunc(r.Runs, number, func(run Run, number int) int { return run.First - number })
	if starts {
		return r.Runs[after].Shard
	}
	run := &r.Runs[after-1]
	return uint32((int(run.Shard) + number - run.First) % max(1, run.Among))
}

// Numbers yields the numbers of the room's lanes in order, from one on.
func (r *Room) Numbers(from int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, number := range append([]int{0}, r.Kept...) {
			if number >= from && number < r.Lanes && !yield(number) {
				return
			}
		}
		for number := max(from, r.Retired+1); number < r.Lanes; number++ {
			if !yield(number) {
				return
			}
		}
	}
}

// Has reports whether a lane is part of the room.
func (r *Room) Has(number int) bool {
	return number < r.Lanes && (number == 0 || number > r.Retired || slices.Contains(r.Kept, number))
}

// MayHavePanel reports whether a lane is one of the panel's, or is from before the room set that apart.
func (r *Room) MayHavePanel(number int) bool {
	before, is := slices.BinarySearch(r.Panel, number)
	return is || before == 0
}

// Shards lists the shards of the lanes from a number on, each once. The room must have Runs.
func (r *Room) Shards(from int) (shards []uint32) {
	for number := range r.Numbers(from) {
		if number > r.Retired {
			break
		}
		shards = append(shards, r.ShardOf(number))
	}
	end := r.Lanes
	for _, run := range slices.Backward(r.Runs) {
		first := max(run.First, from, r.Retired+1)
		for number := first; number < min(end, first+max(1, run.Among)); number++ {
			shards = append(shards, r.ShardOf(number))
		}
		end = min(end, run.First)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// vastFrom lanes of the default size hold four million sessions.
const vastFrom = 256

// Vast reports whether the room has too many lanes for one question to read them all.
func (r *Room) Vast() bool { return r.Lanes-r.Retired+len(r.Kept) > vastFrom }

// Lane returns the name of one of the lanes of the room with an id.
func (r *Room) Lane(id string, number int) LaneName {
	if number == 0 {
		return LaneName{Room: id}
	}
	return LaneName{Room: id, Home: r.Home, Number: number}
}
