package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
)

// A queue may have several entries in flight, so that a distant or slow shard still gets one each round.
//
// They can reach the log in any order, as when the first is refused and the second is not. A shard takes reports in any order,
// and asks for a layout that it lacks. But a stream counts its saved items from the first, so entries settle in the order in
// which they were made: one that has its answer waits for all before it.

// mostFlights is two seconds of rounds. If a shard takes longer, its entries grow instead.
const mostFlights = 8

// flight is an entry that has left the waiting ones, and has not settled.
type flight struct {
	entry *entry
	// sentAt is zero unless the shard's answer is awaited.
	sentAt time.Time
	giveUp context.CancelFunc
	// ended says that outcomes or err is its fate. One that is neither sent nor ended has met overload, and goes again.
	ended    bool
	outcomes []command.Outcome
	err      error
}

func (f *flight) unsent() bool { return !f.ended && f.sentAt.IsZero() }

// flights are a queue's, in order. The queue's lock guards them.
type flights struct {
	list []*flight
	// count and bytes are of those that await an answer.
	count, bytes int
	pausedUntil  time.Time
	// landed tells run of an answer, if it is waiting for one.
	landed  chan struct{}
	awaited bool
	sending sync.WaitGroup
}

// run starts the queue's entries as they fall due.
func (q *queue) run() {
	b := q.batcher
	defer q.close()
	defer q.flights.sending.Wait()
	linger := time.NewTimer(0)
	for {
		select {
		case <-q.ready:
		case <-b.ctx.Done():
			return
		}
		linger.Reset(b.untilNextRound())
		roundCame := false
		select {
		case <-linger.C:
			roundCame = true
		case <-q.hurry:
			if b.hurried.Wait(b.ctx) != nil {
				return
			}
		case <-b.ctx.Done():
			return
		}
		for q.launch(roundCame) {
			select {
			case <-linger.C:
				roundCame = true
			case <-q.flights.landed:
			case <-b.ctx.Done():
				return
			}
		}
	}
}

// launch sends the next entry, if there is one, of no more than this gateway's share.
func (q *queue) launch(roundCame bool) (blocked bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	all, now := &q.flights, time.Now()
	next, at := q.oldestUnsent()
	all.awaited = next != nil && !q.hasRoom(next, roundCame, now)
	if next == nil || all.awaited {
		return all.awaited
	}
	switch head := q.split(next, q.congestion.entryBytes()); {
	case head != nil:
		all.list = slices.Insert(all.list, at, &flight{entry: head})
	case at == len(all.list):
		all.list = append(all.list, &flight{entry: next})
		q.waiting[0], q.waiting = nil, q.waiting[1:]
	}
	f := all.list[at]
	f.sentAt, all.count, all.bytes = now, all.count+1, all.bytes+f.entry.held
	q.sentAt, q.pulse.servingAt = cmp.Or(q.sentAt, now), now
	if more, _ := q.oldestUnsent(); more != nil {
		signal(q.ready)
		signal(q.hurry)
	} else {
		select {
		case <-q.hurry: // whoever asked is in this entry
		default:
		}
	}
	ctx, giveUp := context.WithTimeout(q.batcher.ctx, q.batcher.options.Timeout)
	f.giveUp = giveUp
	all.sending.Go(func() {
		defer giveUp()
		q.send(ctx, f)
	})
	return false
}

// oldestUnsent returns the entry that goes next, or nil, and the place that it has or will get among the flights.
func (q *queue) oldestUnsent() (_ *entry, at int) {
	list := q.flights.list
	at = slices.IndexFunc(list, (*flight).unsent)
	if at >= 0 {
		return list[at].entry, at
	}
	if len(q.waiting) == 0 {
		return nil, len(list)
	}
	return q.waiting[0], len(list)
}

// hasRoom lets an entry go beside others only with the round, or when it is full. So callers who hurry share one while they wait.
func (q *queue) hasRoom(e *entry, roundCame bool, now time.Time) bool {
	all, limit := &q.flights, q.congestion.entryBytes()
	switch {
	case now.Before(all.pausedUntil):
		return false
	case all.count == 0:
		return true
	}
	return (roundCame || e.held >= limit) && all.count < mostFlights && all.bytes+min(e.held, limit)/2 <= q.congestion.window
}

// send offers an entry to the shard once.
//
// One that meets overload goes again before any other. The queue behind it then
// fills, and admit refuses the heavy lanes, where giving up would refuse all alike.
func (q *queue) send(ctx context.Context, f *flight) {
	outcomes, err := q.deliver(ctx, f.entry)
	q.mu.Lock()
	all, now, size := &q.flights, time.Now(), f.entry.held
	sentAt, inFlight := f.sentAt, all.bytes
	q.land(f)
	switch {
	case err == nil:
		f.ended, f.outcomes = true, outcomes
		more, _ := q.oldestUnsent()
		q.congestion.saved(sentAt, now, size, more != nil || q.turns.waiting.len() > 0)
		q.turns.credit = min(q.turns.credit+size/rotation, q.capacity()/rotation)
		q.failure, q.failingSince, q.failedAt = nil, time.Time{}, time.Time{}
	case apierr.Is(err, apierr.Overloaded):
		pause := q.congestion.refused(sentAt, now, inFlight)
		all.pausedUntil, q.pulse.refusedAt = now.Add(pause), now
		time.AfterFunc(pause, func() { signal(all.landed) })
		q.failure, q.failingSince, q.failedAt, q.overloadedAt = nil, time.Time{}, time.Time{}, now
		signal(q.ready)
		signal(q.hurry)
	default:
		// The others fail too, rather than each after its own timeout.
		f.ended, f.err = true, err
		q.congestion.restart()
		q.failure, q.failingSince, q.failedAt = err, cmp.Or(q.failingSince, now), now
		q.refuseUnsent(err)
		for _, other := range all.list {
			if !other.ended {
				other.giveUp()
			}
		}
	}
	if q.overdue(now) {
		q.overloadedAt = now
		q.refuseUnsent(q.errFull)
	}
	wake := q.giveTurns(q.settleEnded(), now)
	q.mu.Unlock()
	wakeAll(wake)
}

// land gives back the room of a flight that has been answered.
func (q *queue) land(f *flight) {
	all := &q.flights
	f.sentAt, q.sentAt = time.Time{}, time.Time{}
	all.count, all.bytes = all.count-1, all.bytes-f.entry.held
	for _, other := range all.list {
		if q.sentAt.IsZero() || !other.sentAt.IsZero() && other.sentAt.Before(q.sentAt) {
			q.sentAt = other.sentAt
		}
	}
	if all.awaited {
		signal(all.landed)
	}
}

// overdue reports whether unsent reports have waited for so long that their clients must be told.
func (q *queue) overdue(now time.Time) bool {
	e, _ := q.oldestUnsent()
	if e == nil || len(e.parts) == 0 {
		return false
	}
	return now.Sub(q.batcher.started)-e.parts[0].at > q.batcher.options.Timeout
}

func (q *queue) refuseUnsent(why error) {
	for _, e := range q.waiting {
		q.flights.list = append(q.flights.list, &flight{entry: e})
	}
	q.waiting = nil
	for _, f := range q.flights.list {
		if f.unsent() {
			f.ended, f.err = true, why
		}
	}
}

// settleEnded settles the entries that have no open one before them, and returns the streams to wake.
func (q *queue) settleEnded() (wake []*Stream) {
	all := &q.flights
	for len(all.list) > 0 && all.list[0].ended {
		f := all.list[0]
		wake = q.settle(wake, f.entry, f.outcomes, f.err)
		q.keep(f.entry)
		all.list = slices.Delete(all.list, 0, 1)
	}
	return wake
}

// close must follow the end of every send.
func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.refuseUnsent(errClosed)
	wake := q.refuseAllHeldBack(q.settleEnded(), errClosed)
	q.mu.Unlock()
	wakeAll(wake)
}
