package ingest

import (
	"slices"
	"time"
)

// A refusal costs a client a pause, a new Hello and the sending of all that it holds. So a stream whose reports find the queue
// full stays open. They are held back here, in the line for turns, and go into the queue when the stream's turn comes.
// To the client that is only a slow ack, so it needs no word of it. Its own window of unacknowledged items is its credit.

const (
	// A stream holds back no more than backlogItems and heldBackBytes. Beside a larger backlog a Hello costs little, and the client keeps it anyway.
	heldBackBytes = 64 << 10
	// All streams together hold back at most one heldBackShare of Options.MaxBytes.
	heldBackShare = 4
)

// heldBack is what a stream has taken and its queue has not.
type heldBack struct {
	runs []sizedRun
	// items and bytes are the sums over the runs.
	items, bytes int
}

type sizedRun struct {
	Run
	size int
}

// itemsHeldBack runs under the queue's lock, like all below.
func (s *Stream) itemsHeldBack() int {
	if s.heldBack == nil {
		return 0
	}
	return s.heldBack.items
}

// latestLayout is the hash of the layout that the shard will have for the session, once all that the stream has taken is saved.
func (s *Stream) latestLayout() uint64 {
	if s.heldBack != nil {
		for _, run := range slices.Backward(s.heldBack.runs) {
			if run.Layout != nil {
				return run.Layout.hash
			}
		}
	}
	return s.allowance.layout
}

// holdBack keeps a copy of a run until the stream's turn, or reports that there is no room for it.
func (s *Stream) holdBack(now time.Time, run *Run, size int) (kept bool) {
	q, held := s.queue, s.heldBack
	if held == nil {
		held = new(heldBack)
	}
	limits := &q.batcher.options
	fitsStream := held.items+run.Items() <= backlogItems && held.bytes+size <= min(heldBackBytes, limits.ShardBytes)
	if !fitsStream || int(q.batcher.heldBack.Load())+size > limits.MaxBytes/heldBackShare {
		return false
	}
	held.add(run, size)
	q.heldBack += size
	q.batcher.heldBack.Add(int64(size))
	if s.heldBack == nil {
		s.heldBack = held
		waits.Inc()
		q.joinLine(s, now)
		q.timeTurns()
	}
	return true
}

// add joins rows of one layout in one run, which costs the shard less.
func (h *heldBack) add(run *Run, size int) {
	h.items, h.bytes = h.items+run.Items(), h.bytes+size
	if n := len(h.runs); n > 0 {
		last := &h.runs[n-1]
		if onlyRows := len(last.Dropped)+len(run.Dropped) == 0; onlyRows && last.Layout == run.Layout {
			last.Rows, last.Count, last.size = append(last.Rows, run.Rows...), last.Count+run.Count, last.size+size
			return
		}
	}
	h.runs = append(h.runs, sizedRun{Run{Layout: run.Layout, Rows: slices.Clone(run.Rows), Count: run.Count, Dropped: slices.Clone(run.Dropped)}, size})
}

// takeHeldBack ends the stream's wait, and returns what it held.
func (s *Stream) takeHeldBack() (runs []sizedRun) {
	if held := s.heldBack; held != nil {
		s.queue.heldBack -= held.bytes
		s.queue.batcher.heldBack.Add(-int64(held.bytes))
		runs, s.heldBack = held.runs, nil
	}
	return runs
}

// letIn is the turn of a stream that holds reports back.
func (q *queue) letIn(s *Stream, now time.Time) {
	q.spendCredit(s.heldBack.bytes)
	for _, run := range s.takeHeldBack() {
		q.append(now, s, []Run{run.Run}, run.size)
	}
}

// refuseHeldBack drops what the stream holds back, and ends it.
func (s *Stream) refuseHeldBack(why error) {
	s.takeHeldBack()
	if s.err == nil {
		s.refuse(why)
	}
}

// refuseAllHeldBack is for a shard that is out of reach, which another gateway may reach. It appends the streams to wake.
func (q *queue) refuseAllHeldBack(wake []*Stream, why error) []*Stream {
	if q.heldBack == 0 {
		return wake
	}
	for _, s := range slices.Concat(q.turns.waiting.senders, q.turns.waiting.viewers) {
		if s.heldBack != nil {
			s.refuseHeldBack(why)
			wake = append(wake, s)
		}
	}
	return wake
}
