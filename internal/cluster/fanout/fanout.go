// Package fanout finds the lanes of a room, from any process, and works on all of them as one.
//
// A room's home shard is a hash of its id, and its lane k is k shards further on.
// An answer covers every lane or is an error.
package fanout

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/cborenc"
)

// DefaultLaneSize is the number of sessions in a lane.
const DefaultLaneSize = placement.DefaultLaneSize

const largeRooms = 4096

// urgentBytes is a registration of some 500 sessions, which is worth an fsync of its own.
const urgentBytes = 32 << 10

// Router is safe for concurrent use.
type Router struct {
	cluster  *dispatch.Client
	peers    *rpc.Client
	laneSize int
	now      func() time.Time
	// large is what was last heard of rooms with several lanes. Each answer checks it.
	large  *lru.Cache[string, command.Room]
	hedges allowance
}

// New returns a router that gives new rooms lanes of laneSize sessions, until the cluster has its own setting.
func New(cluster *dispatch.Client, peers *rpc.Client, laneSize int, now func() time.Time) *Router {
	large, _ := lru.New[string, command.Room](largeRooms)
	return &Router{cluster: cluster, peers: peers, laneSize: cmp.Or(laneSize, DefaultLaneSize), now: now, large: large}
}

// shardOf is part of the stored format: it can never change for a cluster that holds data.
func (r *Router) shardOf(room string, lane int) uint32 {
	shards := uint64(max(1, r.cluster.Shards()))
	return uint32((xxhash.Sum64String(room)%shards + uint64(lane)) % shards)
}

func laneName(room string, info command.Room, number int) command.LaneName {
	if number == 0 {
		return command.LaneName{Room: room}
	}
	return command.LaneName{Room: room, Home: info.Home, Number: number}
}

func (r *Router) propose(ctx context.Context, shard uint32, kind command.Kind, body any) (result command.Result, err error) {
	entry, propose := command.Encode(kind, body), r.cluster.Propose
	if len(entry) >= urgentBytes {
		propose = r.cluster.ProposeNow
	}
	encoded, err := propose(ctx, shard, entry)
	if err != nil {
		return result, err
	}
	if err := cborenc.Unmarshal(encoded, &result); err != nil || result.Refusal == nil {
		return result, err
	}
	return result, result.Refusal
}
