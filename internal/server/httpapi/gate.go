package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/freezeframe/internal/lib/apierr"
)

// gate admits one kind of work: so much at once, behind a short queue.
//
// A room may take half of the turns, and has a queue of its own for them. So
// however long a keynote's queue is, another room waits only for a turn to end.
type gate struct {
	work  string // plural, for refusals and metrics
	limit admission
	gauge prometheus.Gauge
	turns chan struct{}

	mu      sync.Mutex
	rooms   map[string]*roomQueue
	present int // running and waiting
}

type roomQueue struct {
	turns   chan struct{}
	present int
	// refused is when the queue last turned work away.
	refused time.Time
}

// admission is the size of a gate.
type admission struct {
	turns int
	queue int // for one room; all rooms together may have queuesInAll times as many
	wait  time.Duration
	// shortQueue, if set, replaces queue while a room's work is being refused. A queue that never
	// drains absorbs no burst: it only makes everything wait, and gives the collector its stacks to scan.
	shortQueue int
}

const queuesInAll = 4

func newGate(work string, limit admission) *gate {
	return &gate{work: work, limit: limit, gauge: admitted.WithLabelValues(work), turns: make(chan struct{}, limit.turns), rooms: map[string]*roomQueue{}}
}

// pass runs work when its turn comes, or refuses with the reason.
func (g *gate) pass(ctx context.Context, room string, work func() error) error {
	came := time.Now()
	leave, err := g.enter(ctx, room)
	if err != nil {
		return err
	}
	defer leave()
	waited := time.Since(came)
	// Work that runs out of time after spending most of it in the queue says nothing of the data's reach.
	if err = work(); apierr.Is(err, apierr.Unavailable) && ctx.Err() != nil && 2*waited > time.Since(came) {
		return g.nodeBusy()
	}
	return err
}

func (g *gate) enter(ctx context.Context, room string) (leave func(), err error) {
	q, err := g.join(room)
	if err != nil {
		return nil, err
	}
	until := time.Now().Add(g.limit.wait)
	if !take(ctx, q.turns, until) {
		if ctx.Err() == nil {
			g.mu.Lock()
			q.refused = time.Now()
			g.mu.Unlock()
		}
		g.quit(room, q)
		return nil, g.roomBusy()
	}
	if !take(ctx, g.turns, until) {
		<-q.turns
		g.quit(room, q)
		return nil, g.nodeBusy()
	}
	return func() {
		<-g.turns
		<-q.turns
		g.quit(room, q)
	}, nil
}

func take(ctx context.Context, turns chan<- struct{}, until time.Time) bool {
	select {
	case turns <- struct{}{}:
		return true
	default:
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	select {
	case turns <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (g *gate) join(room string) (*roomQueue, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	q, free := g.rooms[room], g.limit.turns+queuesInAll*g.limit.queue-g.present
	switch {
	case free <= 0:
		return nil, g.nodeBusy()
	case q == nil:
		q = &roomQueue{turns: make(chan struct{}, max(1, g.limit.turns/2))}
		g.rooms[room] = q
	// A room holds no more than is still free, so that several floods together leave a place for a small room.
	case q.present >= min(free, cap(q.turns)+g.queueFor(q)):
		q.refused = time.Now()
		return nil, g.roomBusy()
	}
	q.present++
	g.present++
	g.gauge.Inc()
	return q, nil
}

func (g *gate) queueFor(q *roomQueue) int {
	const calmAfter = 500 * time.Millisecond
	if g.limit.shortQueue > 0 && time.Since(q.refused) < calmAfter {
		return g.limit.shortQueue
	}
	return g.limit.queue
}

func (g *gate) quit(room string, q *roomQueue) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.present--
	g.gauge.Dec()
	if q.present--; q.present == 0 {
		delete(g.rooms, room)
	}
}

func (g *gate) roomBusy() error {
	return apierr.New(apierr.Overloaded, "this node has too many %s for this room at once; try again, or at another node", g.work)
}

func (g *gate) nodeBusy() error {
	return apierr.New(apierr.Overloaded, "this node has too many %s at once; try again, or at another node", g.work)
}
