package main

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard"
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
	id    string
	lanes int
}

func (r *replicas) Open(_ context.Context, id string) (query.Room, error) {
	home, _ := r.lane(id, 0)
	info, err := r.shards[home].Room(id)
	return &room{replicas: r, id: id, lanes: info.Lanes}, err
}

// reply is one node's.
type reply struct {
	Answer scan.Answer
}

func (m *room) Ask(ctx context.Context, q *scan.Question) (*scan.Answer, error) {
	byNode := map[int][]int{}
	for number := range m.lanes {
		id, _ := m.lane(m.id, number)
		byNode[id%m.nodes] = append(byNode[id%m.nodes], number)
	}
	var all merged
	var nodes errgroup.Group
	for _, lanes := range byNode {
		nodes.Go(func() error {
			stack.Grow()
			got, err := m.askNode(ctx, q, lanes)
			if err == nil {
				all.add(&got.Answer)
			}
			return err
		})
	}
	err := nodes.Wait()
	return &all.Answer, err
}

func (m *room) askNode(ctx context.Context, q *scan.Question, lanes []int) (*reply, error) {
	asked, err := overTheWire(q)
	if err != nil {
		return nil, err
	}
	sum := shard.Sum{Question: asked}
	for _, number := range lanes {
		id, name := m.lane(m.id, number)
		if err := m.shards[id].AskEach(ctx, name, []*shard.Sum{&sum}, shard.Unpaused); err != nil || sum.Err != nil {
			return nil, cmp.Or(err, sum.Err)
		}
	}
	return overTheWire(&reply{sum.Answer})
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
