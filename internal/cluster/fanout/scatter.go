package fanout

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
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
	all, replies := make([]uint32, shards), make(chan shardReply[Reply], shards)
	for i := range all {
		all[i] = uint32(i)
	}
	quorum := r.readQuorum(ctx, all)
	order := quorum.order()
	// A shard's first answer is passed on at once, so that one that is out of reach holds up none that shares its nodes.
	answered := make([]sync.Once, shards)
	var ask func(ctx context.Context, shards []uint32, attempt int) error
	call := func(ctx context.Context, addr string, shards []uint32) error {
		request := scatterRequest[Q]{Question: question, After: quorum.indexes(shards...)}
		got, err := rpc.Ask[map[uint32]*Reply](ctx, r.peers, addr, method, r.address(request))
		if err != nil {
			return err
		}
		for _, shard := range shards {
			answered[shard].Do(func() { replies <- shardReply[Reply]{shard: shard, reply: (*got)[shard]} })
		}
		return nil
	}
	ask = func(ctx context.Context, shards []uint32, attempt int) error {
		type target struct {
			addr  string
			alone uint32
		}
		targets := map[target][]uint32{}
		for _, shard := range shards {
			t := target{addr: r.copyToTry(shard, order[shard], attempt)}
			if quorum.index(shard) == 0 { // it has no majority just now
				t.alone = 1 + shard
			}
			targets[t] = append(targets[t], shard)
		}
		var group errgroup.Group
		for t, shards := range targets {
			group.Go(func() error {
				_, err := hedge(ctx, r.attempt(attempt, t.addr, func() map[uint32]uint64 { return quorum.indexes(shards...) }),
					func(ctx context.Context) (any, error) { return nil, call(ctx, t.addr, shards) },
					func(ctx context.Context) (any, error) { return nil, ask(ctx, shards, attempt+1) })
				for _, shard := range shards {
					if err != nil && attempt == 0 {
						answered[shard].Do(func() { replies <- shardReply[Reply]{shard: shard, err: err} })
					}
				}
				return err
			})
		}
		return group.Wait()
	}
	go ask(ctx, all, 0) //nolint:errcheck // each shard's error is in its reply
	return replies
}

// eachShard answers a scatterRequest.
func eachShard[Q, Reply any](replicas Replicas, answer func(*shard.Shard, *Q) (*Reply, error)) func(context.Context, *scatterRequest[Q]) (map[uint32]*Reply, error) {
	return func(ctx context.Context, request *scatterRequest[Q]) (map[uint32]*Reply, error) {
		replies := make(map[uint32]*Reply, len(request.After))
		var adding sync.Mutex
		group, ctx := errgroup.WithContext(ctx)
		for id, after := range request.After {
			group.Go(func() (err error) {
				defer panics.Panic("a question to every shard", &err)
				replica, err := replicas(ctx, id, after)
				if err != nil {
					return err
				}
				reply, err := answer(replica, &request.Question)
				adding.Lock()
				defer adding.Unlock()
				replies[id] = reply
				return err
			})
		}
		return replies, group.Wait()
	}
}
