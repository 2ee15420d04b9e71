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
	roomyRounds = 8
	// coolOff is how long after a failed entry reports are refused without a try.
	coolOff = 500 * time.Millisecond
)

// entry is a Reports command, with what it takes to settle its parts.
type entry struct {
	command  []byte
	parts    []part
	outcomes []command.Outcome
	held     int
	urgent   bool // a client sends nothing more until it is saved
	roomy    int  // rounds in a row that used under a third of it
}

// newEntry reuses the queue's last entry, which has about the size that its shard needs.
func (q *queue) newEntry() *entry {
	e := q.spare
	if q.spare = nil; e == nil {
		e = new(entry)
	}
	e.command = command.NewReports(e.command)
	return e
}

// keep lets go of an entry that has been far too large for several rounds, as after a backlog.
func (q *queue) keep(e *entry) {
	if e.roomy++; 3*len(e.command) >= cap(e.command) {
		e.roomy = 0
	}
	clear(e.parts)
	e.parts, e.held, e.urgent = e.parts[:0], 0, false
	if e.roomy < roomyRounds && cap(e.command) <= 2*entryBytes {
		q.spare = e
	}
}

type part struct {
	stream *Stream
	layout *Layout
	start  int32 // in the command
	items  int32
	held   int32
}

// queue is what waits for one shard.
type queue struct {
	batcher      *Batcher
	shard        uint32
	ready, hurry chan struct{}
	errFull      error

	mu           sync.Mutex
	waiting      []*entry
	spare        *entry
	held         int
	laneHeld     [laneBuckets]int32
	sentAt       time.Time // of the proposal in flight
	overloadedAt time.Time
	failedAt     time.Time // zero after a success
	failure      error
	closed       bool
}

func newQueue(b *Batcher, shard uint32) *queue {
	return &queue{
		batcher: b, shard: shard, ready: make(chan struct{}, 1), hurry: make(chan struct{}, 1),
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
func (q *queue) admit(now time.Time, lane uint64, size int) error {
	switch {
	case q.closed:
		return errClosed
	case q.failure != nil && now.Sub(q.failedAt) < coolOff:
		return q.failure
	}
	limits := &q.batcher.options
	free := min(limits.ShardBytes, limits.MaxBytes-int(q.batcher.held.Load())) - q.held
	if int(q.laneHeld[lane%laneBuckets])+size > free {
		q.overloadedAt = now
		return q.errFull
	}
	return nil
}

func (q *queue) noteOverload() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.overloadedAt = time.Now()
}

func (q *queue) hold(s *Stream, size int) {
	q.held += size
	s.allowance.held += size
	q.laneHeld[s.at.Lane%laneBuckets] += int32(size)
}

func (q *queue) append(s *Stream, runs []Run, size int) {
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
			if p.LayoutHash = run.Layout.hash; p.LayoutHash != s.allowance.layout {
				p.Layout, s.allowance.layout = run.Layout.encoded, p.LayoutHash
			}
		}
		e.parts = append(e.parts, part{stream: s, layout: run.Layout, start: int32(len(e.command)), items: int32(run.Items())})
		e.command = command.AppendPart(e.command, &p)
		s.added += run.Items()
	}
	e.parts[len(e.parts)-1].held = int32(size)
	q.hold(s, size)
	q.batcher.held.Add(int64(size))
	// The entry was last used a round ago. The next part is likely to be as large as this one.
	prefetch.After(e.command, uintptr(min(size, 1<<10))).Fetch()
	prefetch.After(e.parts, partBytes).Fetch()
	if e.held += size; e.held >= entryBytes {
		signal(q.hurry)
	}
}

func (q *queue) run() {
	b := q.batcher
	defer q.close()
	linger := time.NewTimer(0)
	for {
		select {
		case <-q.ready:
		case <-b.ctx.Done():
			return
		}
		linger.Reset(b.untilNextRound())
		select {
		case <-linger.C:
		case <-q.hurry:
			if b.hurried.Wait(b.ctx) != nil {
				return
			}
		case <-b.ctx.Done():
			return
		}
		if e := q.take(); e != nil {
			outcomes, err := q.deliver(e)
			q.finish(e, outcomes, err)
		}
	}
}

func (q *queue) take() *entry {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		return nil
	}
	e := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	if len(q.waiting) > 0 {
		signal(q.ready)
		signal(q.hurry)
	} else {
		select {
		case <-q.hurry: // whoever asked is in this entry
		default:
		}
	}
	return e
}

// finish settles an entry. If it failed, so do those behind it, rather than each after its own timeout.
func (q *queue) finish(e *entry, outcomes []command.Outcome, err error) {
	q.mu.Lock()
	wake := q.settle(nil, e, outcomes, err)
	q.keep(e)
	q.failure, q.failedAt = nil, time.Time{}
	if err != nil {
		for _, behind := range q.waiting {
			wake = q.settle(wake, behind, nil, err)
		}
		q.waiting = nil
		if !apierr.Is(err, apierr.Overloaded) {
			q.failure, q.failedAt = err, time.Now()
		}
	}
	q.mu.Unlock()
	for _, s := range wake {
		s.wake()
	}
}

func (q *queue) settle(wake []*Stream, e *entry, outcomes []command.Outcome, failure error) []*Stream {
	saved, duplicate := 0, 0
	for i, p := range e.parts {
		var outcome command.Outcome
		err := failure
		if failure == nil {
			outcome, err = outcomes[i], explain(outcomes[i].Status)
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

func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.finish(&entry{}, nil, errClosed)
}
