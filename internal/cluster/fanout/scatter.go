package fanout

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/inturn"
	"example.com/freezeframe/internal/lib/panics"
)

// scatterRequest is one question to some shards of a node.
type scatterRequest[Q any] struct {
	Question Q
	// After has, by shard, the log index that its answer must include, as in laneRef.
	After map[uint32]uint64
}

// shardReply is one shard's answer, or why it has none.
type shardReply[Reply any] struct {
	shard uint32
	reply *Reply
	err   error
}

// scatter puts a question to every shard, with one request for each node that it takes. An answer includes all
// that was acknowledged before the call. The channel gives one reply for each shard, at the latest when ctx ends.
func scatter[Reply, Q any](ctx context.Context, r *Router, shards int, method string, question Q) <-chan shardReply[Reply] {
	return scatterIn[Reply](ctx, r, (*quorumRead).order, firstShards(shards), method, question)
}

// scatterTo is scatter for a small question on one room's shards, which this node's own copies answer if they can.
func scatterTo[Reply, Q any](ctx context.Context, r *Router, shards []uint32, method string, question Q) <-chan shardReply[Reply] {
	return scatterIn[Reply](ctx, r, (*quorumRead).ownFirst, shards, method, question)
}

func scatterIn[Reply, Q any](ctx context.Context, r *Router, order ordering, all []uint32, method string, question Q) <-chan shardReply[Reply] {
	replies := make(chan shardReply[Reply], len(all))
	quorum := r.readQuorum(ctx, all)
	// A shard's first answer is passed on at once, so that one that is out of reach holds up none that shares its nodes.
	answered := make(map[uint32]*sync.Once, len(all))
	for _, shard := range all {
		answered[shard] = new(sync.Once)
	}
	s := spread[uint32, struct{}]{router: r, order: order(quorum), need: quorum.need, merge: func(_, _ *struct{}) {}, loyal: readsAllRooms(question)}
	s.call = func(ctx context.Context, addr string, shards []uint32) (*struct{}, error) {
		request := scatterRequest[Q]{Question: question, After: s.needs(shards)}
		got, err := rpc.Ask[map[uint32]*Reply](ctx, r.peers, addr, method, r.address(request))
		if err != nil {
			return nil, err
		}
		for _, shard := range shards {
			answered[shard].Do(func() { replies <- shardReply[Reply]{shard: shard, reply: (*got)[shard]} })
		}
		return new(struct{}), nil
	}
	s.failed = func(shards []uint32, err error) {
		for _, shard := range shards {
			answered[shard].Do(func() { replies <- shardReply[Reply]{shard: shard, err: err} })
		}
	}
	go s.gather(ctx, all, 0) //nolint:errcheck // each shard's error is in its reply
	return replies
}

// eachShard answers a scatterRequest.
func eachShard[Q, Reply any](replicas Replicas, answer func(*shard.Shard, *Q) (*Reply, error)) func(context.Context, *scatterRequest[Q]) (map[uint32]*Reply, error) {
	return eachShardWhileWanted(replicas, func(_ context.Context, replica *shard.Shard, q *Q) (*Reply, error) { return answer(replica, q) })
}

// eachShardWhileWanted is eachShard for an answer that takes long enough to stop once its caller has given up.
func eachShardWhileWanted[Q, Reply any](replicas Replicas, answer func(context.Context, *shard.Shard, *Q) (*Reply, error)) func(context.Context, *scatterRequest[Q]) (map[uint32]*Reply, error) {
	return func(ctx context.Context, request *scatterRequest[Q]) (map[uint32]*Reply, error) {
		replies := make(map[uint32]*Reply, len(request.After))
		var adding sync.Mutex
		return replies, inturn.Each(ctx, slices.Collect(maps.Keys(request.After)), len(request.After), helpAfter, func(ctx context.Context, id uint32) (err error) {
			defer panics.Panic("a question to every shard", &err)
			replica, err := replicas(ctx, id, request.After[id])
			if err != nil {
				return err
			}
			reply, err := answer(ctx, replica, &request.Question)
			adding.Lock()
			defer adding.Unlock()
			replies[id] = reply
			return err
		})
	}
}
