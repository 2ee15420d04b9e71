package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/panics"
)

const knownMethod = "known.v2"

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

func (r *Router) askKnown(ctx context.Context, addr string, shards []uint32) (_ map[uint32]multiraft.Known, err error) {
	defer panics.Panic(knownMethod, &err)
	known, err := rpc.Ask[map[uint32]multiraft.Known](ctx, r.peers, addr, knownMethod, r.address(shards))
	if err != nil {
		return nil, err
	}
	r.health.noteHeard(addr)
	return *known, nil
}

// pollNode asks a node about all the shards that the map gives it.
func (r *Router) pollNode(addr string) (map[uint32]multiraft.Known, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pollWait+r.trips(1))
	defer cancel()
	var held []uint32
	m, _ := r.cluster.Map()
	if node := m.NodeAt(addr); node != nil {
		for shard := range m.Shards {
			if m.Shards[shard].On(node.ID) != 0 {
				held = append(held, uint32(shard))
			}
		}
	}
	return r.askKnown(ctx, addr, held)
}
