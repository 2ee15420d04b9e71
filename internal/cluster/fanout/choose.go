package fanout

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

// shardsANode is how many of a room's shards one node is asked about while other nodes are left out. A round waits for
// its slowest node, so few are better, until the work matters more: from manyFrom shards, a room is spread more thinly.
func shardsANode(shards int) int {
	const manyFrom = 16
	if shards >= manyFrom {
		return 2
	}
	return 3
}

// usualCopies picks, from the map alone, the copy of each of a large room's shards that its tickets go to.
//
// A copy remembers the work that a storm's tickets share, so every process must send them to the same ones.
func usualCopies(copies map[uint32][]string) map[uint32]string {
	if len(copies) <= 1 {
		return nil
	}
	sorted := map[uint32][]string{}
	for shard, addrs := range copies {
		if len(addrs) > 0 {
			sorted[shard] = slices.Sorted(slices.Values(addrs))
		}
	}
	return cover(sorted)
}

// usualMemo has the last result of usualCopies, which every ticket of a storm needs.
type usualMemo struct{ last atomic.Pointer[usualChoice] }

type usualChoice struct {
	copies map[uint32][]string
	usual  map[uint32]string
}

// of returns usualCopies. Neither its argument nor its result may be changed afterwards.
func (m *usualMemo) of(copies map[uint32][]string) map[uint32]string {
	last := m.last.Load()
	if last == nil || !maps.EqualFunc(last.copies, copies, slices.Equal) {
		last = &usualChoice{copies, usualCopies(copies)}
		m.last.Store(last)
	}
	return last.usual
}

// choose picks the copy to ask first for each shard that has quick ones. Only where the usual one is slow does another stand in.
func choose(usual map[uint32]string, quick map[uint32][]string) map[uint32]string {
	usual = maps.Clone(usual)
	maps.DeleteFunc(usual, func(shard uint32, addr string) bool { return !slices.Contains(quick[shard], addr) })
	rest := maps.Clone(quick)
	maps.DeleteFunc(rest, func(shard uint32, _ []string) bool { return usual[shard] != "" })
	chosen := cover(rest)
	maps.Copy(chosen, usual)
	return chosen
}

// cover picks one of each shard's copies, on few nodes. Of nodes that hold equally many, it takes the one that stands earlier in their lists.
func cover(copies map[uint32][]string) map[uint32]string {
	held, places := map[string][]uint32{}, map[string]int{}
	for _, shard := range slices.Sorted(maps.Keys(copies)) {
		for place, addr := range copies[shard] {
			held[addr], places[addr] = append(held[addr], shard), places[addr]+place
		}
	}
	chosen := map[uint32]string{}
	nodes, load := slices.Sorted(maps.Keys(held)), map[string]int{}
	for limit := shardsANode(len(copies)); len(chosen) < len(copies); {
		takes := func(addr string) int { return min(len(held[addr]), limit-load[addr]) }
		best := slices.MaxFunc(nodes, func(a, b string) int { return cmp.Or(takes(a)-takes(b), places[b]-places[a]) })
		taken := slices.Clone(held[best][:takes(best)])
		if len(taken) == 0 {
			limit++
		}
		for _, shard := range taken {
			chosen[shard] = best
			load[best]++
			for _, addr := range copies[shard] {
				held[addr] = slices.DeleteFunc(held[addr], func(s uint32) bool { return s == shard })
			}
		}
	}
	return chosen
}

// promote returns a list that starts with addr, and has the others in their order.
func promote(addrs []string, addr string) []string {
	return append([]string{addr}, slices.DeleteFunc(slices.Clone(addrs), func(a string) bool { return a == addr })...)
}
