package fanout

import (
	"context"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
)

// shardRequest is a question to one copy of a shard.
type shardRequest[Q any] struct {
	Shard    uint32
	After    uint64 // as in laneRef
	Question Q
}

// readShard puts a question to a shard. The answer includes all that was acknowledged before.
func readShard[Reply, Q any](ctx context.Context, r *Router, shard uint32, method string, question Q) (Reply, error) {
	return readCopies[Reply](ctx, r, shard, method, (*quorumRead).order, func(after uint64) any { return shardRequest[Q]{shard, after, question} })
}

// readCopies tries a shard's copies in some order, with the request for the log index that the answer must include.
func readCopies[Reply any](ctx context.Context, r *Router, shard uint32, method string, order ordering, request func(after uint64) any) (none Reply, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quorum := r.readQuorum(ctx, []uint32{shard})
	s := spread[uint32, Reply]{router: r, order: order(quorum), need: quorum.need}
	s.call = func(ctx context.Context, addr string, _ []uint32) (*Reply, error) {
		return rpc.Ask[Reply](ctx, r.peers, addr, method, r.address(request(quorum.index(shard))))
	}
	reply, err := s.gather(ctx, []uint32{shard}, 0)
	if err != nil {
		return none, err
	}
	return *reply, nil
}

// lookUp answers readShard with a method of the node's copy.
func lookUp[Q, Reply any](replicas Replicas, method func(*shard.Shard, Q) (Reply, error)) func(context.Context, *shardRequest[Q]) (Reply, error) {
	return searchCopy(replicas, func(replica *shard.Shard, _ context.Context, q *Q) (Reply, error) { return method(replica, *q) })
}

// searchCopy is lookUp for a method that may take long, and so stops when its caller does.
func searchCopy[Q, Reply any](replicas Replicas, method func(*shard.Shard, context.Context, *Q) (Reply, error)) func(context.Context, *shardRequest[Q]) (Reply, error) {
	return func(ctx context.Context, request *shardRequest[Q]) (none Reply, _ error) {
		replica, err := replicas(ctx, request.Shard, request.After)
		if err != nil {
			return none, err
		}
		return method(replica, ctx, &request.Question)
	}
}
