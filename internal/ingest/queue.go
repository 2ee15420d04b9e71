package ingest

import (
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/prefetch"
)

const (
	// partBytes and rangeBytes are about what a part and a dropped range hold beside rows and layouts.
	partBytes, rangeBytes = 64, 10
	// laneBuckets is how many lanes are told apart for fairness. Lanes are numbered
	// densely, and few are heavy, so a small lane seldom shares a heavy one's bucket.
	laneBuckets = 1024
	// Senders are let into a full queue while they hold under one sendersShare of it.
	sendersShare = 2
	// coolOff is how long after a failed entry reports are refused without a try.
	coolOff = 500 * time.Millisecond
)

// queue is what waits for one shard.
type queue struct {
	batcher      *Batcher
	shard        uint32
	ready, hurry chan struct{}
	errFull      error

	mu           sync.Mutex
	waiting      []*entry
	flights      flights
	spares       []*entry
	held         int
	sendersHeld  int // of held
	heldBack     int // beside held
	laneHeld     [laneBuckets]int32
	congestion   congestion
	turns        turns
	pulse        pulse
	sentAt       time.Time // of the entry that has been in flight for longest
	overloadedAt time.Time
	// failingSince and failedAt are the first and the last of the failures in a row, and zero after a success.
	failingSince, failedAt time.Time
	failure                error
	closed                 bool
}

func newQueue(b *Batcher, shard uint32) *queue {
	return &queue{
		batcher: b, shard: shard, ready: make(chan struct{}, 1), hurry: make(chan struct{}, 1),
		congestion: congestion{window: firstWindow}, flights: flights{landed: make(chan struct{}, 1)},
		turns: turns{lanes: map[uint64]int{}}, pulse: pulse{unnamed: map[command.Address]struct{}{}},
		errFull: apierr.New(apierr.Overloaded, "reports for shard %d come faster than it saves them, and this room's share of its queue is full", shard),
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// checkSize refuses for good what even an empty queue would not admit.
func (q *queue) checkSize(size int) error {
	if limit := min(sessionHeld, q.batcher.options.ShardBytes, q.batcher.options.MaxBytes); size > limit {
		return apierr.New(apierr.TooLarge, "these reports take %d bytes in binary form, and the limit is %d: send fewer at once", size, limit)
	}
	return nil
}

// admit lets a lane hold no more than is still free in its shard, and a shard no
// more than is still free in all. So n heavy lanes get 1/(n+1) each, and the last
// share stays free for the light ones (Choudhury and Hahne's dynamic threshold).
func (q *queue) admit(now time.Time, s *Stream, size int) error {
	switch {
	case q.closed:
		return errClosed
	case q.failure != nil && now.Sub(q.failedAt) < coolOff:
		return q.failure
	case s.heldBack != nil: // nothing may pass it
		return q.errFull
	}
	late, capacity := q.exceedsShare(s, size), q.capacity()
	if s.turn != nil && now.Before(s.turn.until) {
		q.turns.use(s, size)
		late = q.held > 2*capacity
	}
	// A verdict that lacks one viewer's reports has the others', but none can stand in for a sender's.
	if s.allowance.sender && q.sendersHeld+size <= max(capacity, q.held)/sendersShare {
		late = false
	}
	if late || !q.hasMemory(s, size) {
		return q.errFull
	}
	return nil
}

// exceedsShare reports whether so many more bytes would give the stream's lane more than is saved in time.
// That bound is soft: a batch that is larger than it must still get its chance.
func (q *queue) exceedsShare(s *Stream, size int) bool {
	capacity := q.capacity()
	return int(q.laneHeld[s.at.Lane%laneBuckets])+min(size, capacity/8) > capacity-q.held-q.turns.promised
}

// hasMemory is the bound that holds for a stream's turn too.
func (q *queue) hasMemory(s *Stream, size int) bool {
	limits := &q.batcher.options
	free := min(limits.ShardBytes, limits.MaxBytes-int(q.batcher.held.Load())) - q.held
	return int(q.laneHeld[s.at.Lane%laneBuckets])+size <= free
}

// capacity is how much may wait, so that it is saved in time.
func (q *queue) capacity() int { return min(q.congestion.queueBytes(), q.batcher.options.ShardBytes) }

// overloaded reports whether clients have lately been told to wait. It runs under the queue's lock.
func (q *queue) overloaded(now time.Time) bool {
	return min(now.Sub(q.overloadedAt), now.Sub(q.turns.awayUntil)) < troubleMemory
}

func (q *queue) hold(s *Stream, size int) {
	q.held += size
	s.allowance.held += int32(size)
	if s.allowance.sender {
		q.sendersHeld += size
	}
	q.laneHeld[s.at.Lane%laneBuckets] += int32(size)
}

func (q *queue) append(now time.Time, s *Stream, runs []Run, size int) {
	if n := len(q.waiting); n == 0 || q.waiting[n-1].held >= entryBytes {
		q.waiting = append(q.waiting, q.newEntry())
		signal(q.ready)
	}
	e := q.waiting[len(q.waiting)-1]
	for i := range runs {
		run := &runs[i]
		p := command.Part{Address: s.at, Rows: run.Rows, Dropped: run.Dropped}
		if run.Layout != nil {
			// Once is enough for a session. If the shard lacks the layout after all, deliver sends it.
			p.LayoutHash = run.Layout.hash
			if p.LayoutHash != s.allowance.layout {
				p.Layout, s.allowance.layout = run.Layout.encoded, p.LayoutHash
			}
		}
		s.mark(&p, e.parts)
		start := len(e.command)
		e.command = command.AppendPart(e.command, &p)
		e.parts = append(e.parts, part{stream: s, layout: run.Layout, at: now.Sub(q.batcher.started), size: int32(len(e.command) - start), items: int32(run.Items())})
		s.added += run.Items()
	}
	e.parts[len(e.parts)-1].held = int32(size)
	q.hold(s, size)
	q.batcher.held.Add(int64(size))
	// The entry was last used a round ago. The next part is likely to be as large as this one.
	prefetch.After(e.command, uintptr(min(size, 1<<10))).Fetch()
	prefetch.After(e.parts, partBytes).Fetch()
	e.held += size
	if e.held >= q.congestion.entryBytes() {
		signal(q.hurry)
	}
}

func (q *queue) settle(wake []*Stream, e *entry, outcomes []command.Outcome, failure error) []*Stream {
	saved, duplicate := 0, 0
	for i, p := range e.parts {
		var outcome command.Outcome
		err := failure
		if failure == nil {
			outcome, err = outcomes[i], explain(outcomes[i])
		} else {
			p.stream.allowance.layout = 0 // it may have been in this entry
		}
		if p.stream.settle(int(p.items), outcome, err) {
			wake = append(wake, p.stream)
		}
		q.hold(p.stream, -int(p.held))
		saved, duplicate = saved+outcome.Saved, duplicate+outcome.Duplicate
	}
	savedReports.Add(float64(saved))
	duplicateReports.Add(float64(duplicate))
	queuedBytes.Set(float64(q.batcher.held.Add(int64(-e.held))))
	return wake
}
