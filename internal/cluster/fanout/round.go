package fanout

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
)

// round is one question on its way to some of a room's lanes.
type round struct {
	room     *room
	question *scan.Question
	// quorum covers the lanes that no earlier round has read.
	quorum *quorumRead
	order  map[uint32][]string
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
	r := round{room: m, question: q, quorum: m.router.readQuorum(ctx, unread)}
	m.mu.Lock()
	maps.Copy(m.order, r.quorum.order())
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
			a := router.attempt(attempt, addr, func() map[uint32]uint64 { return r.needs(lanes) })
			if r.question.Windows != nil {
				a.probes = len(r.question.Windows.Probes)
			}
			got, err := hedge(ctx, a, func(ctx context.Context) (*askResponse, error) {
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

// after returns the log index that a lane's answer must include.
func (r *round) after(lane laneRef) uint64 {
	if lane.After != 0 {
		return lane.After
	}
	return r.quorum.index(lane.Shard)
}

func (r *round) needs(lanes []laneRef) map[uint32]uint64 {
	needs := map[uint32]uint64{}
	for _, lane := range lanes {
		needs[lane.Shard] = max(needs[lane.Shard], r.after(lane))
	}
	return needs
}

func (r *round) call(ctx context.Context, addr string, lanes []laneRef) (*askResponse, error) {
	m, request := r.room, askRequest{Question: r.question}
	for _, lane := range lanes {
		lane.After = r.after(lane)
		request.Lanes = append(request.Lanes, lane)
	}
	began := time.Now()
	response, err := rpc.Ask[askResponse](ctx, m.router.peers, addr, askMethod, m.router.address(request))
	if time.Since(began) > slowAnswer || apierr.Is(err, apierr.Overloaded) {
		m.router.health.noteSlow(addr)
	}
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
