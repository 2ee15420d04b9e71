package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/panics"
)

const knownMethod, knownMethodV1 = "known.v2", "known.v1"

// knownVersion is the cluster version from which every node has knownMethod.
const knownVersion = 3

// Logs says how far a node's copy of a shard is committed, if that copy may count towards a read index.
type Logs func(shard uint32) (multiraft.Known, bool)

func (logs Logs) known(_ context.Context, shards *[]uint32) (map[uint32]multiraft.Known, error) {
	known := make(map[uint32]multiraft.Known, len(*shards))
	for _, shard := range *shards {
		if k, ok := logs(shard); ok {
			known[shard] = k
		}
	}
	return known, nil
}

// knownV1 is multiraft.Known as releases 1.0.0 and 2.0.0 send it.
type knownV1 struct {
	_              struct{} `cbor:",toarray"`
	Index, Applied uint64
	Self           placement.ReplicaID
	Members        uint64
	Voters         int
}

func (logs Logs) knownV1(ctx context.Context, shards *[]uint32) (map[uint32]knownV1, error) {
	known, err := logs.known(ctx, shards)
	old := make(map[uint32]knownV1, len(known))
	for shard, k := range known {
		old[shard] = knownV1{Index: k.Index, Applied: k.Applied, Self: k.Self, Members: k.Members, Voters: k.Voters}
	}
	return old, err
}

func (r *Router) askKnown(ctx context.Context, addr string, shards []uint32) (_ map[uint32]multiraft.Known, err error) {
	defer panics.Panic(knownMethod, &err)
	if r.cluster.ClusterVersion() < knownVersion {
		return r.askKnownV1(ctx, addr, shards)
	}
	known, err := rpc.Ask[map[uint32]multiraft.Known](ctx, r.peers, addr, knownMethod, r.address(shards))
	if err != nil {
		return nil, err
	}
	r.health.noteHeard(addr)
	return *known, nil
}

func (r *Router) askKnownV1(ctx context.Context, addr string, shards []uint32) (map[uint32]multiraft.Known, error) {
	old, err := rpc.Ask[map[uint32]knownV1](ctx, r.peers, addr, knownMethodV1, r.address(shards))
	if err != nil {
		return nil, err
	}
	r.health.noteHeard(addr)
	known := make(map[uint32]multiraft.Known, len(*old))
	for shard, k := range *old {
		known[shard] = multiraft.Known{Index: k.Index, Applied: k.Applied, Self: k.Self, Members: k.Members, Voters: k.Voters}
	}
	return known, nil
}

// preferUpgraded moves to the front, during an upgrade from 2.0.0 or before, the copies that run this release and have answered of late.
// The others count a session's overlapping reports many times, and cannot say that votes are missing.
func (r *Router) preferUpgraded(order map[uint32][]string) {
	if r.cluster.ClusterVersion() >= knownVersion {
		return
	}
	for shard, addrs := range order {
		for _, addr := range slices.Backward(addrs) {
			if !r.peers.Outdated(addr) && r.health.heardSince(addr, time.Now().Add(-avoidFor)) {
				order[shard] = promote(order[shard], addr)
			}
		}
	}
}
