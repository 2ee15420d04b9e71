package fanout

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
)

// The copies of a huge room's home answer every question on its panel, and take all its registrations. A large cluster has other nodes
// to hear its tickets. Each of those takes a census of its own, which calls every node, so they are few.
const (
	judgesApartFrom = 12 // nodes
	judgesApart     = 6
)

// judgesBeside returns the nodes that hear a huge room's tickets in place of its home's copies, or nothing if the cluster is too small.
// All processes that have the same map pick the same, and a node that leaves or slows down changes only its own place.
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
	slices.SortFunc(others, func(a, b string) int { return cmp.Compare(xxhash.Sum64String(room+a), xxhash.Sum64String(room+b)) })
	return others[:min(len(others), judgesApart)]
}
