package fanout

import (
	"context"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/fairqueue"
)

// A ticket that a huge room's panel cannot decide compares everybody, and has an answer only once every lane has given one.
// A panel's luck is the same for all of a fault's tickets, so hundreds of those can come in a second. If all were sent, they would
// fill the lanes' queues, in which timelines wait too. Each would be answered by some lanes and refused by others, and hardly any would end.
//
// So they wait at their judge, where that costs nothing, and only a few are sent at a time.

const (
	// everybodyAtOnce of a room's rounds keep every lane's queue from running dry, and are through it well within a ticket's time.
	everybodyAtOnce = 4
	// everybodyWait leaves a round the time to be answered. As many as fewOnEverybody are no flood, and wait for as long as their tickets may.
	everybodyWait, fewOnEverybody = 500 * time.Millisecond, 16
	// mostOnEverybody is more than come in that wait, if every ticket of a storm is such a one.
	mostOnEverybody = 512
)

func newEverybodyQueue() *fairqueue.Queue {
	const rooms = 4
	places := func() (all, room int) { return rooms * everybodyAtOnce, everybodyAtOnce }
	return fairqueue.New(fairqueue.Limits{Places: places, Waiting: mostOnEverybody, Wait: everybodyWait, Few: fewOnEverybody})
}

// besidePanel reports whether a request asks for everybody's windows in a huge room that has a panel.
func (r *askRequest) besidePanel() bool {
	q := r.Questions[0]
	return huge(&r.Room) && len(r.Room.Panel) > 0 && q.Windows != nil && !q.Panel
}

// paced sends a round, after its wait if it is a ticket's on everybody. That ticket's later rounds go first, so that what is begun ends in a verdict.
func (m *room) paced(ctx context.Context, request *askRequest, send func() (*heard, error)) (got *heard, err error) {
	if !request.besidePanel() || !isTicket(ctx) {
		return send()
	}
	refusal := m.router.onEverybody.Do(ctx, m.id, m.readsEverybody.Load(), func(fairqueue.Pause) error {
		m.readsEverybody.Store(true)
		got, err = send()
		return nil
	})
	if refusal != nil {
		return nil, apierr.New(apierr.Overloaded, "this ticket must compare everybody in room %q, and more such tickets come than can be answered; try again", m.id)
	}
	return got, err
}
