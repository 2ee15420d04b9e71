package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/stack"
	"example.com/freezeframe/internal/query"
)

// service lasts until a restart, as a gateway's does. It remembers a large room's senders.
func (r *replicas) service() *query.Service {
	if r.queries == nil {
		r.queries = query.New(r, func() time.Time { return time.UnixMilli(r.now) })
	}
	return r.queries
}

// room asks lanes as a router does: one encoded question to each node, and one encoded answer back.
// It leaves out the network and the read barrier.
type room struct {
	*replicas
	id   string
	info command.Room
}

func (r *replicas) Open(_ context.Context, id string) (query.Room, error) {
	home, _ := r.lane(id, 0)
	info, err := r.shards[home].Room(id)
	if info.Runs == nil {
		info.Runs = []command.Run{{Shard: uint32(home), Among: len(r.shards)}}
	}
	return &room{replicas: r, id: id, info: info}, err
}

// reply is one node's.
type reply struct {
	Answer scan.Answer
}

func (m *room) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	byNode := map[int][]uint32{}
	for _, id := range m.info.Shards(0) {
		byNode[int(id)%m.nodes] = append(byNode[int(id)%m.nodes], id)
	}
	var all merged
	var nodes errgroup.Group
	for _, shards := range byNode {
		nodes.Go(func() error {
			stack.Grow()
			got, err := m.askNode(ctx, q, shards)
			if err == nil {
				all.add(&got.Answer)
			}
			return err
		})
	}
	err := nodes.Wait()
	return &all.Answer, err
}

func (m *room) askNode(ctx context.Context, q *scan.Question, shards []uint32) (*reply, error) {
	asked, err := overTheWire(q)
	if err != nil {
		return nil, err
	}
	sum := shard.Sum{Question: asked}
	for _, id := range shards {
		if err := m.askShard(ctx, m.shards[id], &sum); err != nil {
			return nil, err
		}
	}
	return overTheWire(&reply{sum.Answer})
}

func (m *room) askShard(ctx context.Context, s *replica, sum *shard.Sum) error {
	numbers, others, err := s.LanesFor(m.id, &m.info, 0, sum.Question)
	if err != nil {
		return err
	}
	sum.Answer.Merge(others)
	for _, number := range numbers {
		if err := s.AskEach(ctx, m.info.Lane(m.id, number), []*shard.Sum{sum}, shard.Unpaused); err != nil {
			return err
		}
	}
	return sum.Err
}

type merged struct {
	sync.Mutex
	reply
}

func (m *merged) add(answer *scan.Answer) {
	m.Lock()
	defer m.Unlock()
	m.Answer.Merge(answer)
}

func overTheWire[T any](sent *T) (*T, error) {
	received := new(T)
	return received, cborenc.Unmarshal(cborenc.Marshal(sent), received)
}
