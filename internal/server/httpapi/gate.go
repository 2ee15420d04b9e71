package httpapi

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/freezeframe/internal/lib/apierr"
)

// gate admits one kind of work: so much at once, behind a short queue.
//
// A room may take half of the turns, and has a queue of its own for them. So
// however long a keynote's queue is, another room waits only for a turn to end.
//
// The turns suit work of the usual cost, and several gateways share the nodes that do it. So a room may lose a turn each time
// that work which had one is slow or refused for overload, and gets it back when some is done quickly. What the nodes cannot do is
// then refused here, at once and for nothing, and they finish what they begin.
//
// One stall makes all the work that is under way slow, and tells no more than the first of it does. So that work together
// leaves the room as many turns as would have made it quick. Only work that begins after that can take more away.
type gate struct {
	work  string // plural, for refusals and metrics
	limit admission
	gauge prometheus.Gauge
	turns chan struct{}

	mu      sync.Mutex
	rooms   map[string]*roomQueue
	present int // running and queued
	// waiting is the work in wait.
	waiting roomShares
}

type roomQueue struct {
	turns   chan struct{}
	present int
	// lost counts the turns that stay taken though no work has them.
	lost int
	// cutAt is when the work that is losing turns first did, and cutFrom how many the room had then.
	cutAt   time.Time
	cutFrom int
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
	// adapts lets a room lose turns.
	adapts bool
}

const (
	queuesInAll = 4
	// leastTurns are never lost. They keep a node at work while one request is in the network.
	leastTurns = 4
	// deepestCut is the share of its turns that a room keeps after work that has told nothing of how long it needs.
	deepestCut = 0.25
	// slowWork loses a turn, well before any is refused, and quickWork wins one back. Tickets on a busy cluster of many
	// nodes take half a second however few they are, so that must count as quick.
	quickWork, slowWork = 550 * time.Millisecond, 800 * time.Millisecond
	// mostWaiting is a storm of 100,000 a minute for the 3 s of an election between regions, and as many again for other rooms.
	mostWaiting = 10_000
)

func newGate(work string, limit admission) *gate {
	return &gate{work: work, limit: limit, gauge: admitted.WithLabelValues(work), turns: make(chan struct{}, limit.turns), rooms: map[string]*roomQueue{}, waiting: roomShares{most: mostWaiting}}
}

// wait runs work that mostly waits for other processes. That takes no turn, and is bounded only for its memory's sake.
func (g *gate) wait(room string, work func() error) error {
	if !g.waiting.take(room) {
		return g.roomBusy()
	}
	defer g.waiting.giveBack(room)
	return work()
}

// roomShares has so many places. A room holds no more of them than are still free, so a flood on one leaves some for the others.
type roomShares struct {
	most int

	mu     sync.Mutex
	byRoom map[string]int
	all    int
}

func (r *roomShares) take(room string) (fits bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byRoom[room]+1 > r.most-r.all-1 {
		return false
	}
	if r.byRoom == nil {
		r.byRoom = map[string]int{}
	}
	r.byRoom[room]++
	r.all++
	return true
}

func (r *roomShares) giveBack(room string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byRoom[room]--
	r.all--
	if r.byRoom[room] == 0 {
		delete(r.byRoom, room)
	}
}

// pass runs work when its turn comes, or refuses with the reason.
func (g *gate) pass(ctx context.Context, room string, work func() error) error {
	return g.passUntil(ctx, room, func(func()) error { return work() })
}

// passUntil is pass for work that may leave its turn before it ends.
func (g *gate) passUntil(ctx context.Context, room string, work func(leave func()) error) error {
	came := time.Now()
	q, err := g.takeTurn(ctx, room)
	if err != nil {
		return err
	}
	waited := time.Since(came)
	var once sync.Once
	leave := func(outcome error) { once.Do(func() { g.leave(room, q, time.Since(came)-waited, outcome) }) }
	defer func() { leave(err) }()
	err = work(func() { leave(nil) })
	// Work that runs out of time after spending most of it in the queue says nothing of the data's reach.
	if apierr.Is(err, apierr.Unavailable) && ctx.Err() != nil && 2*waited > time.Since(came) {
		return g.nodeBusy()
	}
	return err
}

// leave ends the turn of work that took some time, and had some outcome.
func (g *gate) leave(room string, q *roomQueue, took time.Duration, outcome error) {
	defer g.quit(room, q)
	<-g.turns
	g.mu.Lock()
	defer g.mu.Unlock()
	strained := apierr.Is(outcome, apierr.Overloaded) || outcome == nil && took > slowWork
	switch {
	case g.limit.adapts && strained && q.open() > q.turnsAfter(took, outcome):
		q.lost++
		return
	case outcome == nil && took < quickWork && q.lost > 0:
		q.lost--
		<-q.turns
	}
	<-q.turns
}

// turnsAfter returns how many turns the room is left with by some work that was strained.
func (q *roomQueue) turnsAfter(took time.Duration, outcome error) int {
	if now := time.Now(); !now.Add(-took).Before(q.cutAt) {
		q.cutAt, q.cutFrom = now, q.open()
	}
	share := deepestCut
	if outcome == nil {
		share = max(share, quickWork.Seconds()/took.Seconds())
	}
	return max(leastTurns, int(share*float64(q.cutFrom)))
}

func (q *roomQueue) open() int { return cap(q.turns) - q.lost }

// enter is pass for work that outlives its call.
func (g *gate) enter(ctx context.Context, room string) (leave func(), _ error) {
	q, err := g.takeTurn(ctx, room)
	if err != nil {
		return nil, err
	}
	return func() { g.leave(room, q, 0, nil) }, nil
}

func (g *gate) takeTurn(ctx context.Context, room string) (*roomQueue, error) {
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
	return q, nil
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
	case q.present >= min(free, q.open()+g.queueFor(q)):
		q.refused = time.Now()
		return nil, g.roomBusy()
	}
	q.present++
	g.present++
	g.gauge.Inc()
	return q, nil
}

// isRefusing reports whether the queue has just turned work away.
func (q *roomQueue) isRefusing() bool {
	const calmAfter = 500 * time.Millisecond
	return time.Since(q.refused) < calmAfter
}

// refuses reports whether some of a room's work has just been turned away.
func (g *gate) refuses(room string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := g.rooms[room]
	return q != nil && q.isRefusing()
}

// queueFor is the whole queue until work has been refused, as what a stall has left waiting can still be done in time.
func (g *gate) queueFor(q *roomQueue) int {
	if !q.isRefusing() {
		return g.limit.queue
	}
	queue := cmp.Or(g.limit.shortQueue, g.limit.queue)
	// The queue shrinks faster than the turns, because slow work has less time to spare for it.
	share := float64(q.open()) / float64(cap(q.turns))
	return int(math.Ceil(float64(queue) * share * share))
}

func (g *gate) quit(room string, q *roomQueue) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.present--
	g.gauge.Dec()
	q.present--
	if q.present == 0 {
		delete(g.rooms, room)
	}
}

func (g *gate) roomBusy() error {
	return apierr.New(apierr.Overloaded, "this node has too many %s for this room at once; try again, or at another node", g.work)
}

func (g *gate) nodeBusy() error {
	return apierr.New(apierr.Overloaded, "this node has too many %s at once; try again, or at another node", g.work)
}
