// Package fairqueue shares a few places for work between tenants, by the time for which each has held them.
//
// It is start-time fair queueing: a free place goes to the waiting tenant that has used the least.
// So a tenant with dear work waits for its own, and one with little work hardly waits at all.
package fairqueue

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrFull says that work was refused, because the tenant or all tenants have too much waiting.
var ErrFull = errors.New("too much work is waiting")

// Limits is the size of a queue.
type Limits struct {
	// Places returns how much work may run at once just now, and how much of one tenant's. Neither is ever 0.
	Places func() (all, tenant int)
	// Use, if set, is told of each place that is taken or given back.
	Use func(more int32)
	// Waiting is how much of one tenant's work may wait. All tenants together may have four times as much.
	Waiting int
	// Wait is how long work that is not urgent may wait.
	Wait time.Duration
	// Few is how much of one tenant's work may wait for longer. So little is no flood: it waits for other tenants, or for a slow machine.
	Few int
}

// Queue is safe for concurrent use.
type Queue struct {
	limits Limits

	mu               sync.Mutex
	tenants          map[string]*tenant // those with work that runs or waits
	backlogged       map[*tenant]bool   // those with work that waits
	running, waiting int
	// virtual is the use of the tenant that last got a place. A newcomer starts there, with neither credit nor debt.
	virtual time.Duration
}

type tenant struct {
	name           string
	used           time.Duration
	running        int
	urgent, normal list.List // of chan struct{}, which is closed to give a place
}

func (t *tenant) waiting() int { return t.urgent.Len() + t.normal.Len() }

// New returns an empty queue.
func New(limits Limits) *Queue {
	return &Queue{limits: limits, tenants: map[string]*tenant{}, backlogged: map[*tenant]bool{}}
}

// Waiting counts the work that has no place.
func (q *Queue) Waiting() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting
}

// Pause gives up the work's place while it waits for something slow, and then queues for another, as urgent.
// If it fails, the work must return.
type Pause = func(wait func() error) error

// Do runs work once it has a place. Urgent work goes before the same tenant's other work.
// If ctx ends first, the work never starts, and the error is ctx's.
func (q *Queue) Do(ctx context.Context, name string, urgent bool, work func(Pause) error) error {
	t, err := q.enter(ctx, name, urgent)
	began := time.Now()
	leave := func() {
		if t != nil {
			q.release(t, time.Since(began))
			t = nil
		}
	}
	defer leave()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return work(func(wait func() error) (err error) {
		leave()
		err = wait()
		if err == nil {
			t, err = q.enter(ctx, name, true)
			began = time.Now()
		}
		return err
	})
}

func (q *Queue) enter(ctx context.Context, name string, urgent bool) (*tenant, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.tenants[name]
	if t == nil {
		t = &tenant{name: name, used: q.virtual}
		q.tenants[name] = t
	}
	q.passOn() // there may be more places than there were, and those who wait come first
	if all, own := q.limits.Places(); q.running < all && t.running < own {
		q.start(t)
		return t, nil
	}
	// A tenant holds no more than is still free, so that several floods together leave room for a newcomer.
	if t.waiting() >= min(q.limits.Waiting, 4*q.limits.Waiting-q.waiting) {
		q.forget(t)
		return nil, ErrFull
	}
	line, placed := &t.urgent, make(chan struct{})
	if !urgent {
		line = &t.normal
	}
	waiter := line.PushBack(placed)
	q.waiting, q.backlogged[t] = q.waiting+1, true

	for {
		q.await(ctx, placed, urgent)
		select {
		case <-placed:
			return t, nil
		default:
		}
		if ctx.Err() != nil || t.waiting() > q.limits.Few {
			q.remove(t, line, waiter)
			q.forget(t)
			return nil, cmp.Or(ctx.Err(), ErrFull)
		}
	}
}

// await lets go of the lock until some work has a place, ctx ends or, unless the work is urgent, it has waited for long.
func (q *Queue) await(ctx context.Context, placed <-chan struct{}, urgent bool) {
	q.mu.Unlock()
	defer q.mu.Lock()
	var late <-chan time.Time
	if !urgent {
		late = time.After(q.limits.Wait)
	}
	select {
	case <-placed:
	case <-late:
	case <-ctx.Done():
	}
}

func (q *Queue) start(t *tenant) {
	q.use(t, 1)
	t.used = max(t.used, q.virtual)
	q.virtual = t.used
}

func (q *Queue) use(t *tenant, more int32) {
	q.running, t.running = q.running+int(more), t.running+int(more)
	if q.limits.Use != nil {
		q.limits.Use(more)
	}
}

func (q *Queue) remove(t *tenant, line *list.List, waiter *list.Element) {
	line.Remove(waiter)
	q.waiting--
	if t.waiting() == 0 {
		delete(q.backlogged, t)
	}
}

func (q *Queue) forget(t *tenant) {
	if t.running+t.waiting() == 0 {
		delete(q.tenants, t.name)
	}
}

func (q *Queue) release(done *tenant, held time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	done.used += held
	q.use(done, -1)
	q.passOn()
	q.forget(done)
}

// passOn gives the free places to those who wait.
func (q *Queue) passOn() {
	for next := q.next(); next != nil; next = q.next() {
		line := &next.urgent
		if line.Len() == 0 {
			line = &next.normal
		}
		close(line.Front().Value.(chan struct{}))
		q.remove(next, line, line.Front())
		q.start(next)
	}
}

// next returns the waiting tenant that has used the least, if there is a place for any.
func (q *Queue) next() (next *tenant) {
	all, own := q.limits.Places()
	if q.running >= all {
		return nil
	}
	for t := range q.backlogged {
		if t.running < own && (next == nil || t.used < next.used) {
			next = t
		}
	}
	return next
}
