package node

import (
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

const methodBlocks = "blocks.v1"

type blocksRequest struct {
	Shard uint32
	Index uint64
}

// lender makes a shard's leader the copy that codes its blocks. It is the first to apply the log, and leaders are spread evenly.
type lender struct{ node *Node }

func (l lender) leader(id uint32) string {
	if host := l.node.host.Load(); host != nil {
		return host.Leader(id)
	}
	return ""
}

func (l lender) Lends(id uint32) bool { return l.leader(id) == "" }

func (l lender) Borrow(ctx context.Context, id uint32, index uint64) ([]byte, error) {
	addr := l.leader(id)
	if addr == "" {
		return nil, apierr.New(apierr.Unavailable, "this copy of shard %d follows no other", id)
	}
	return l.node.Peers.CallAs(ctx, rpc.Bulk, addr, methodBlocks, cborenc.Marshal(blocksRequest{id, index}))
}

func (l lender) lend(ctx context.Context, body []byte) ([]byte, error) {
	var request blocksRequest
	if err := cborenc.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	host := l.node.host.Load()
	if host == nil {
		return nil, apierr.New(apierr.Unavailable, "the node is starting")
	}
	machine, err := host.Reach(ctx, request.Shard, request.Index)
	if err != nil {
		return nil, err
	}
	replica, ok := machine.(*shard.Shard)
	if !ok {
		return nil, apierr.New(apierr.Unavailable, "group %d is no shard", request.Shard)
	}
	return replica.Lend(ctx, request.Index)
}
