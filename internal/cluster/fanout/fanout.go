// Package fanout finds the lanes of a room, from any process, and works on all of them as one.
//
// A room's home shard follows from a hash of its id (locate.go), and knows the shards of its other lanes.
// An answer covers every lane or is an error.
package fanout

import (
	"cmp"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/fairqueue"
)

// DefaultLaneSize is the number of sessions in a lane.
const DefaultLaneSize = placement.DefaultLaneSize

// largeRooms has room for many small ones too, as they gain a lane when shards are added.
const largeRooms = 32 << 10

// Router reaches the shards, and reads rooms for tickets. It is safe for concurrent use.
type Router struct {
	// These have jobs of their own, and reach the shards through the router.
	Registrar *Registrar
	Erasures  *Erasures
	Backups   *Backups

	// NeedsEdges, if set before the first use, tells a backup whether clients come through edges.
	NeedsEdges func() bool
	// SmallPanelFrom, if set before the first use, takes the place of panel.From. It is for tests, whose every router must have the same.
	SmallPanelFrom int

	cluster  *dispatch.Client
	peers    *rpc.Client
	now      func() time.Time
	releases func() releases
	// large is what was last heard of rooms with several lanes. Each answer checks it.
	large *lru.Cache[string, command.Room]
	// located has the homes of rooms in a cluster that has added shards. No earlier home can have the room again.
	located  *lru.Cache[string, uint32]
	links    *links
	searches *searches
	// stranded is when a shard was last found to have no majority.
	stranded      atomic.Pointer[time.Time]
	ownGatherings ownGatherings
	judges        judges
	health        health
	usual         usualMemo
	moments       *moments
	noteBatches   *noteBatches
	batches       *batches
	onEverybody   *fairqueue.Queue
	// hasAllVotes is set by LacksVotes.
	hasAllVotes atomic.Bool
	// erasuresHeard has when this process first heard of each count. See heedErasures.
	erasuresHeard *lru.Cache[namesErased, time.Time]
}

// New returns a router that gives new rooms lanes of laneSize sessions, until the cluster has its own setting.
func New(cluster *dispatch.Client, peers *rpc.Client, laneSize int, now func() time.Time) *Router {
	large, _ := lru.New[string, command.Room](largeRooms)
	located, _ := lru.New[string, uint32](locatedRooms)
	r := &Router{cluster: cluster, peers: peers, now: now, large: large, located: located, links: newLinks(), searches: newSearches()}
	r.releases = r.connectedReleases
	r.Registrar = &Registrar{router: r, laneSize: cmp.Or(laneSize, DefaultLaneSize)}
	r.Erasures, r.Backups = &Erasures{router: r}, &Backups{router: r}
	r.moments = newMoments(cluster.Replicas, r.pollNode)
	r.batches, r.onEverybody = newBatches(), newEverybodyQueue()
	r.ownGatherings = newOwnGatherings()
	r.noteBatches = newNoteBatches(r.commitNotes)
	r.erasuresHeard, _ = lru.New[namesErased, time.Time](largeRooms)
	return r
}
