package fanout

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/shard/command"
)

// soleJudges returns the nodes that have a copy of every lane of a crowd, as each node of a small cluster does. The first that is well
// hears the room's tickets, and answers all its probes. Their rounds then never leave that process, and only it keeps up windows and counts.
//
// It returns none for a huge room, whose storms need the cores of several nodes, and none between regions or while an upgrade rolls.
func (r *Router) soleJudges(room string, info *command.Room) []string {
	if !loyal(info) || huge(info) || r.Distance() > 0 || r.releases().m != nil {
		return nil
	}
	return inRank(room, r.cluster.Quick(holdersOfAll(info.Shards(0), r.cluster.Replicas)))
}

func holdersOfAll(shards []uint32, copiesOf func(uint32) []string) []string {
	holders := slices.Clone(copiesOf(shards[0]))
	for _, shard := range shards[1:] {
		copies := copiesOf(shard)
		holders = slices.DeleteFunc(holders, func(addr string) bool { return !slices.Contains(copies, addr) })
	}
	return holders
}

// inRank sorts nodes in an order that is the room's own. All processes get the same, and a node that leaves changes only its own place.
func inRank(room string, addrs []string) []string {
	slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(xxhash.Sum64String(room+a), xxhash.Sum64String(room+b)) })
	return addrs
}

// The copies of a huge room's home answer every question on its panel, and take all its registrations. A large cluster has other nodes
// to hear its tickets. Each of those takes a census of its own, which calls every node, so they are few.
const (
	judgesApartFrom = 12 // nodes
	judgesApart     = 6
)

// judgesBeside returns the nodes that hear a huge room's tickets in place of its home's copies, or nothing if the cluster is too small.
func judgesBeside(m *placement.Map, room string, home []string) []string {
	if m == nil || len(m.Nodes) < judgesApartFrom {
		return nil
	}
	var others []string
	for _, node := range m.Nodes {
		if node.State == placement.Active && !node.Slow && !slices.Contains(home, node.Addr) {
			others = append(others, node.Addr)
		}
	}
	return inRank(room, others)[:min(len(others), judgesApart)]
}
