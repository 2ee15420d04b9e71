package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/stack"
	"example.com/freezeframe/internal/query"
)

func (r *replicas) service() *query.Service {
	return query.New(r, func() time.Time { return time.UnixMilli(r.now) })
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
	return &room{r, id, info.Lanes}, err
}

func (m *room) Ask(_ context.Context, q *scan.Question) (*scan.Answer, error) {
	byNode := make([][]int, m.nodes)
	for number := range m.lanes {
		id, _ := m.lane(m.id, number)
		byNode[id%m.nodes] = append(byNode[id%m.nodes], number)
	}
	return gather(byNode, func(lanes []int) (*scan.Answer, error) {
		if len(lanes) == 0 {
			return new(scan.Answer), nil
		}
		asked, err := overTheWire(q)
		if err != nil {
			return nil, err
		}
		answer, err := gather(lanes, func(number int) (*scan.Answer, error) {
			id, name := m.lane(m.id, number)
			return m.shards[id].Ask(name, asked)
		})
		if err != nil {
			return nil, err
		}
		return overTheWire(answer)
	})
}

func gather[T any](whom []T, ask func(T) (*scan.Answer, error)) (*scan.Answer, error) {
	var all scan.Answer
	var merging sync.Mutex
	var group errgroup.Group
	for _, one := range whom {
		group.Go(func() error {
			stack.Grow()
			answer, err := ask(one)
			if err == nil {
				merging.Lock()
				defer merging.Unlock()
				all.Merge(answer)
			}
			return err
		})
	}
	return &all, group.Wait()
}

func overTheWire[T any](sent *T) (*T, error) {
	received := new(T)
	return received, cborenc.Unmarshal(cborenc.Marshal(sent), received)
}
