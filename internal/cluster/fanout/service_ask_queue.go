package fanout

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/fairqueue"
)

// laneWork is the queue of the questions to lanes, by room. One room may take three quarters of the cores, which leaves
// the rest to reports and other rooms. There are more places than cores because a question keeps its own while it reads the disk.
//
// A ticket's later rounds go first and only its first is refused for waiting, so the work that is done under overload ends in verdicts.
var laneWork = fairqueue.New(fairqueue.Limits{
	Places: max(8, 2*runtime.GOMAXPROCS(0)), TenantPlaces: max(1, runtime.GOMAXPROCS(0)*3/4), Waiting: 4096, Wait: time.Second,
})

// dearWork is laneWork for the dear questions on large rooms. However many of those wait, most of the cores are left.
var dearWork = fairqueue.New(fairqueue.Limits{
	Places: max(4, runtime.GOMAXPROCS(0)), TenantPlaces: max(1, runtime.GOMAXPROCS(0)/3), Waiting: 4096, Wait: time.Second,
})

func (r *askRequest) queue() *fairqueue.Queue {
	if r.apart() {
		return dearWork
	}
	return laneWork
}

// requestTurn lets a request's lanes into a queue.
type requestTurn struct{ begun atomic.Bool }

// do refuses a lane for waiting only if no other of the request has had a place. Otherwise it may have waited for nothing but those.
func (t *requestTurn) do(ctx context.Context, queue *fairqueue.Queue, room string, urgent bool, work func(fairqueue.Pause) error) error {
	placed := false
	err := queue.Do(ctx, room, urgent, func(pause fairqueue.Pause) error {
		placed = true
		t.begun.Store(true)
		return work(pause)
	})
	if errors.Is(err, fairqueue.ErrFull) && !placed && !urgent && t.begun.Load() {
		return queue.Do(ctx, room, true, work)
	}
	return err
}
