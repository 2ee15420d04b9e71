package fanout

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lane/scan"
)

// round is one question on its way to some of a room's lanes.
type round struct {
	room     *room
	question *scan.Question
	// poll covers the lanes that no earlier round has read.
	poll  *poll
	order map[uint32][]string
}

// read puts a question to some lanes. Those without an index to start from answer with all that was acknowledged before the call.
func (m *room) read(ctx context.Context, q *scan.Question, lanes []laneRef) (*askResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var unread []uint32
	for _, lane := range lanes {
		if lane.After == 0 {
			unread = append(unread, lane.Shard)
		}
	}
	r := round{room: m, question: q, poll: m.router.poll(ctx, unread)}
	m.mu.Lock()
	maps.Copy(m.order, r.poll.order())
	r.order = maps.Clone(m.order)
	m.mu.Unlock()
	return r.gather(ctx, lanes, 0)
}

// gather sends each node one request, for all the lanes that it is asked about.
func (r *round) gather(ctx context.Context, lanes []laneRef, attempt int) (*askResponse, error) {
	router := r.room.router
	byNode := map[string][]laneRef{}
	for _, lane := range lanes {
		addr := router.copyToTry(lane.Shard, r.order[lane.Shard], attempt)
		byNode[addr] = append(byNode[addr], lane)
	}
	var all askResponse
	var merging sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for addr, lanes := range byNode {
		group.Go(func() error {
			got, err := hedge(ctx, &router.hedges, attempt, func(ctx context.Context) (*askResponse, error) {
				return r.call(ctx, addr, lanes)
			}, func(ctx context.Context) (*askResponse, error) {
				return r.gather(ctx, lanes, attempt+1)
			})
			if err != nil {
				if attempt == 0 {
					err = outOfReach(err, lanes[0].Shard)
				}
				return err
			}
			merging.Lock()
			defer merging.Unlock()
			all.merge(got)
			return nil
		})
	}
	return &all, group.Wait()
}

func (r *round) call(ctx context.Context, addr string, lanes []laneRef) (*askResponse, error) {
	m, request := r.room, askRequest{Question: r.question}
	for _, lane := range lanes {
		if lane.After == 0 {
			lane.After = r.poll.index(lane.Shard)
		}
		request.Lanes = append(request.Lanes, lane)
	}
	response, err := rpc.Ask[askResponse](ctx, m.router.peers, addr, askMethod, m.router.address(request))
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, lane := range lanes {
		m.order[lane.Shard] = promote(m.order[lane.Shard], addr)
	}
	return response, nil
}
