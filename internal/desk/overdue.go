package desk

import (
	"container/heap"
	"context"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// A verdict is looked at again when a healthy room's would be final. If it is not, stragglers hold it, and nobody can say for how long.
// The desk then has the cluster hold the question, and makes no calls to the vendor until the status has changed.

const (
	// heldAtOnce is a small part of what a node holds, so that agents' consoles are not refused. Further tickets are looked at every finalPause.
	heldAtOnce = 128
	// heldFor is the time in which any verdict turns final while the cluster is well.
	heldFor = 5 * time.Minute
)

// holdOverdue puts off an entry whose final is overdue. The function that it returns is for when the queue has the entry again.
func (d *Desk) holdOverdue(ctx context.Context, e *entry) (begin func()) {
	id, about, usual, earliest := e.id, e.overdue, e.due, time.Now().Add(finalPause)
	e.overdue = nil
	if about == nil || e.Done || !d.holds.TryAcquire(1) {
		return func() {}
	}
	e.due = later(usual, time.Now().Add(heldFor))
	return func() {
		d.holding.Go(func() {
			defer d.holds.Release(1)
			due := usual
			if d.awaitStatus(ctx, about) == nil {
				due = earliest
			}
			d.queue.hasten(id, due)
		})
	}
}

// awaitStatus returns when a question's verdict is no longer provisional, or after heldFor.
func (d *Desk) awaitStatus(ctx context.Context, about *verdict.Reading) error {
	return apiclient.Follow(ctx, heldFor, func(wait time.Duration) (verdict.Status, error) {
		v, err := d.Cluster.Verdict(ctx, about.Room, about.Participant, clock.Span{From: about.From, To: about.To}, apiclient.Options{Wait: wait})
		if err != nil {
			return "", err
		}
		return v.Status, nil
	})
}

// hasten makes an entry due by some time, if it is waiting.
func (q *queue) hasten(id string, by time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if place, waits := q.waiting.places[id]; waits && by.Before(q.waiting.entries[place].due) {
		e := heap.Remove(&q.waiting, place).(*entry)
		e.due = by
		q.wait(e)
	}
}
