package fanout

import (
	"slices"

	"example.com/freezeframe/internal/cluster/shard/command"
)

// inWholeRegions returns the copies of a room's home in the regions that have a live copy of each of its shards, or all if none has.
// A ticket that is heard in another region makes a long round trip in each round. One that names no room reads every shard.
func (r *Router) inWholeRegions(room string, info *command.Room) []string {
	home := r.cluster.Replicas(info.ShardOf(0))
	if r.peers.Farthest() == 0 {
		return home
	}
	shards := info.Shards(0)
	if room == "" {
		shards = firstShards(r.cluster.Shards())
	}
	m, _ := r.cluster.Map()
	whole := slices.Clone(home)
	for _, away := range r.cluster.Suspects() {
		if slices.ContainsFunc(shards, func(shard uint32) bool { return m.Group(shard) != nil && m.Group(shard).On(away.ID) != 0 }) {
			whole = slices.DeleteFunc(whole, func(addr string) bool { return m.NodeAt(addr) == nil || m.NodeAt(addr).Zone == away.Zone })
		}
	}
	if len(whole) == 0 {
		return home
	}
	return whole
}
