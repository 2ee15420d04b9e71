package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/cpubudget"
	"example.com/freezeframe/internal/lib/fairqueue"
	"example.com/freezeframe/internal/lib/runtimetune"
)

// laneWork is the queue of the questions to lanes, by room. dearWork is the same for the dear questions on large rooms.
//
// A ticket's later rounds go first and only its first is refused for waiting, so the work that is done under overload ends in verdicts.
// No room is refused while it has no more waiting than one request brings.
var laneWork, dearWork = queueFor(cpubudget.Tickets), queueFor(cpubudget.Pages)

// queueFor lets one room have all of a share. The other rooms have places beside those, as a question keeps its own while it reads the disk.
func queueFor(share *cpubudget.Share) *fairqueue.Queue {
	const leastPlaces, leastWhileBehind = 8, 4
	places := func() (all, room int) {
		room = share.Places()
		if cpubudget.ReportsAreBehind() {
			return max(2*room, leastWhileBehind), room
		}
		return max(2*runtimetune.Cores(), leastPlaces), room
	}
	return fairqueue.New(fairqueue.Limits{Places: places, Use: share.Use, Waiting: 4096, Wait: time.Second, Few: lanesAtOnce})
}

// TicketsAreBehind reports whether more questions wait for this process's cores than one request brings.
func TicketsAreBehind() bool { return laneWork.Waiting() > lanesAtOnce }

func (r *askRequest) queue() *fairqueue.Queue {
	if r.apart() {
		return dearWork
	}
	return laneWork
}

// requestTurn lets a request's lanes into a queue.
type requestTurn struct{ begun atomic.Bool }

// do lets a lane go first once another of the request has had a place, or a census would queue anew for each of a room's lanes.
// Nor does it refuse the lane for waiting then, as it may have waited for nothing but those others.
func (t *requestTurn) do(ctx context.Context, queue *fairqueue.Queue, room string, urgent bool, work func(fairqueue.Pause) error) error {
	placed, urgent := false, urgent || t.begun.Load()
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
