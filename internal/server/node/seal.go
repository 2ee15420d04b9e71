package node

import (
	"cmp"
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

const methodBlocks = "blocks.v1"

var (
	errStarting = apierr.New(apierr.Unavailable, "the node is starting")
	errFarCoder = apierr.New(apierr.Unavailable, "the copy that codes the blocks is in another region")
)

type blocksRequest struct {
	Shard uint32
	Index uint64
	// Declined asks for no blocks. It tells the coder not to keep them for this copy.
	Declined bool `cbor:",omitempty"`
}

// shipper is a node's way to the other copies of its shards. It makes a shard's leader the copy
// that codes the blocks: that is the first to apply the log, and leaders are spread evenly.
type shipper struct{ node *Node }

// find returns the coder's address. A copy that knows of no leader takes itself for it.
func (l shipper) find(id uint32, coder string) string {
	if host := l.node.host.Load(); host != nil && coder == "" {
		coder = host.Leader(id)
	}
	return cmp.Or(coder, l.node.server.Addr())
}

func (l shipper) Codes(id uint32, coder string) bool {
	return l.find(id, coder) == l.node.server.Addr()
}

// FetchBlocks takes none from another region. They would add 8% to the traffic between regions, which costs far more than coding them again.
func (l shipper) FetchBlocks(ctx context.Context, id uint32, coder string, index uint64) ([]byte, error) {
	coder = l.find(id, coder)
	far := l.node.Peers.RoundTrip(coder) > 0
	blocks, err := l.node.Peers.CallAs(ctx, rpc.Bulk, coder, methodBlocks, cborenc.Marshal(blocksRequest{id, index, far}))
	if far {
		return nil, errFarCoder
	}
	return blocks, err
}

func (l shipper) ProposeCut(ctx context.Context, id uint32, since uint64) error {
	host := l.node.host.Load()
	if host == nil {
		return errStarting
	}
	_, err := host.Route().Propose(ctx, id, command.Encode(command.KindCut, &command.Cut{Since: since, Coder: l.find(id, "")}))
	return err
}

func (l shipper) ship(ctx context.Context, body []byte) ([]byte, error) {
	var request blocksRequest
	if err := cborenc.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	host := l.node.host.Load()
	if host == nil {
		return nil, errStarting
	}
	machine, err := host.Reach(ctx, request.Shard, request.Index)
	if err != nil {
		return nil, err
	}
	replica, ok := machine.(*shard.Shard)
	if !ok {
		return nil, apierr.New(apierr.Unavailable, "group %d is no shard", request.Shard)
	}
	blocks, err := replica.Ship(ctx, request.Index)
	if request.Declined {
		return nil, err
	}
	return blocks, err
}
