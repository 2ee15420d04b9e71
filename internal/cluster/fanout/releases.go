package fanout

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lane/scan"
)

// During the upgrade from 4.0.0, each answer is wholly that of one release.
//
//   - An upgraded lane answers a process of 4.0.0 as that release would.
//   - A question that a lane of 4.0.0 would misread goes to upgraded copies.
//   - While some shard has none, a node of 4.0.0 hears the tickets that may need them, and the gateway counts the tolls (releases_toll.go).
//   - As long as such a node serves, it judges all incidents. A fault is one case's or another's, and the releases may differ on whose.

// releases tells which nodes run which. The zero value is that of a cluster whose upgrade is complete.
type releases struct {
	m *placement.Map
	// old has the nodes that run 4.0.0, and upgraded the others. One that this process is not connected to is in neither.
	old, upgraded []string
}

func (r *Router) connectedReleases() releases {
	m, _ := r.cluster.Map()
	return releasesIn(m, r.peers.ConnectedVersion)
}

func releasesIn(m *placement.Map, versionAt func(addr string) int) releases {
	if m == nil || m.ClusterVersion() >= placement.VersionOfRelease5 {
		return releases{}
	}
	all := releases{m: m}
	for _, node := range m.Nodes {
		if version := versionAt(node.Addr); version >= placement.VersionOfRelease5 {
			all.upgraded = append(all.upgraded, node.Addr)
		} else if version != 0 {
			all.old = append(all.old, node.Addr)
		}
	}
	return all
}

// oldNodeFor returns a node that runs 4.0.0, if any does. It is the same one for the same subject, so that its caches serve.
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

// lacksUpgraded reports whether a shard's copies may all run 4.0.0, as far as they serve.
func (all releases) lacksUpgraded(shard uint32) bool {
	return len(all.old) > 0 && !slices.ContainsFunc(all.copiesOf(shard), all.isUpgraded)
}

// anyLacksUpgraded is lacksUpgraded for all shards, as a room that has a panel lies on many.
func (all releases) anyLacksUpgraded() bool {
	return len(all.old) > 0 && slices.ContainsFunc(firstShards(len(all.m.Shards)), all.lacksUpgraded)
}

// OldJudgeFor returns the node of release 4.0.0 that should hear a ticket on a room, or nothing if this release can.
// It knows whether a room can have a panel once this process has asked about the room.
func (r *Router) OldJudgeFor(room string) string {
	all := r.releases()
	if !all.anyLacksUpgraded() {
		return ""
	}
	if seats := r.guess(room).Lanes * cmp.Or(all.m.Settings.LaneSize, r.Registrar.laneSize); seats <= r.panelFrom() {
		return ""
	}
	return all.oldNodeFor(room)
}

// A lane of 4.0.0 takes a question on the panel's windows for one on everybody's, and counts a toll without the senders' reports.
func asksPanel(q *scan.Question) bool { return q.Panel && q.Windows != nil }
func asksToll(q *scan.Question) bool  { return q.Toll != nil }

// heedReleases steers a round to upgraded copies, if the others would misread it.
func (r *round) heedReleases(current func() releases) {
	ofPanel, ofToll := slices.ContainsFunc(r.request.Questions, asksPanel), slices.ContainsFunc(r.request.Questions, asksToll)
	if !ofPanel && !ofToll {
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
	r.roughToll = lacking && !ofPanel
	r.onlyUpgraded = !r.roughToll
}

func (r *round) method() string {
	if r.onlyUpgraded {
		return askUpgradedMethod
	}
	return askMethod
}
