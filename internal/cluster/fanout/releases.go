package fanout

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/scan"
)

// While an upgrade rolls, an answer is wholly that of one release, or says that it is an estimate.
//
//   - Most of what a lane answers is the same in both. A question that only asks for more has a field of its own, and the answer says who heeded it.
//   - A question whose answer the releases count differently is listed in countedOtherwise. An upgraded process puts it to upgraded copies.
//     While some shard has none, it fetches the reports and counts by itself (releases_toll.go).
//   - An upgraded lane keeps no copy of the old logic. It answers such a question of an old process in its own way, and marks that as an estimate.
//   - As long as an old node serves, it judges all incidents. A fault is one case's or another's, and the releases may differ on whose.

// releases tells which nodes run which. The zero value is that of a cluster whose upgrade is complete.
type releases struct {
	m *placement.Map
	// old has the nodes that run the release before this one, and upgraded the others. One that this process is not connected to is in neither.
	old, upgraded []string
}

func (r *Router) connectedReleases() releases {
	m, _ := r.cluster.Map()
	return releasesIn(m, r.peers.ConnectedVersion)
}

func releasesIn(m *placement.Map, versionAt func(addr string) int) releases {
	if m == nil || m.ClusterVersion() >= placement.LatestClusterVersion {
		return releases{}
	}
	all := releases{m: m}
	for _, node := range m.Nodes {
		if version := versionAt(node.Addr); version >= placement.LatestClusterVersion {
			all.upgraded = append(all.upgraded, node.Addr)
		} else if version != 0 {
			all.old = append(all.old, node.Addr)
		}
	}
	return all
}

// oldNodeFor returns an old node, if any serves. It is the same one for the same subject, so that its caches serve.
func (all releases) oldNodeFor(subject string) string {
	if len(all.old) == 0 {
		return ""
	}
	return all.old[xxhash.Sum64String(subject)%uint64(len(all.old))]
}

func (all releases) isUpgraded(addr string) bool { return slices.Contains(all.upgraded, addr) }

func (all releases) copiesOf(shard uint32) (addrs []string) {
	if group := all.m.Group(shard); group != nil {
		for _, replica := range group.Replicas() {
			addrs = append(addrs, all.m.Node(replica.Node()).Addr)
		}
	}
	return addrs
}

// lacksUpgraded reports whether a shard's copies may all be old, as far as they serve.
func (all releases) lacksUpgraded(shard uint32) bool {
	return len(all.old) > 0 && !slices.ContainsFunc(all.copiesOf(shard), all.isUpgraded)
}

// countedOtherwise reports whether the two releases may answer a question differently. A toll reads sessions as the rules do.
func countedOtherwise(q *scan.Question) bool { return q.Toll != nil }

// heedReleases steers a round to upgraded copies, if the others would count it otherwise.
func (r *round) heedReleases(current func() releases) {
	r.onlyUpgraded = slices.ContainsFunc(r.request.Questions, countedOtherwise)
	if !r.onlyUpgraded {
		return
	}
	all := current()
	if all.m == nil {
		return
	}
	order, lacking := map[uint32][]string{}, false
	for _, ref := range r.request.Shards {
		// Those that the round prefers stay first.
		copies := slices.Concat(r.order[ref.Shard], all.copiesOf(ref.Shard))
		for _, addr := range copies {
			if all.isUpgraded(addr) && !slices.Contains(order[ref.Shard], addr) {
				order[ref.Shard] = append(order[ref.Shard], addr)
			}
		}
		lacking = lacking || all.lacksUpgraded(ref.Shard)
	}
	r.order = overlaid(r.order, order)
	// Only a room that is too large to fetch gets here with a toll that lacks a copy. One that is nearly right is of more use than none.
	r.onlyUpgraded = !lacking
}

func (r *round) method() string {
	if r.onlyUpgraded {
		return askUpgradedMethod
	}
	return askMethod
}

// markEstimates is for a response to askMethod. One release has asked it, and the other may have answered.
func (response *askResponse) markEstimates() {
	for i := range response.Replies {
		if toll := response.Replies[i].Answer.Toll; toll != nil {
			toll.Estimated = true
		}
	}
}

// forAnyRelease is a handler of askUpgradedMethod, as it answers askMethod.
func forAnyRelease(ask func(context.Context, *askRequest) (*askResponse, error)) func(context.Context, *askRequest) (*askResponse, error) {
	return func(ctx context.Context, request *askRequest) (*askResponse, error) {
		response, err := ask(ctx, request)
		if err == nil {
			response.markEstimates()
		}
		return response, err
	}
}
