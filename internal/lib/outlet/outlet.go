// Package outlet writes log lines to a destination that may stall, such as a pipe, without stalling its callers.
package outlet

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"
)

// maxQueued lines wait for a stalled destination: half a minute of audit entries in a ticket storm.
const maxQueued = 8 << 10

// A caller spends its patience in so many naps, and lets the writing goroutine have its turn after each.
const naps = 8

// ErrStalled says that a line was not written in time. Unless the queue was full, it may still be.
var ErrStalled = errors.New("its reader has stalled")

// Outlet is safe for concurrent use. It keeps the order of lines.
type Outlet struct {
	out io.Writer

	mu    sync.Mutex
	queue []*line // the first is being written
	// napped is the most patience that a caller has used up since the queue was empty.
	napped time.Duration
}

type line struct {
	text  []byte
	taken time.Time
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// New returns the Outlet to a destination.
func New(out io.Writer) *Outlet { return &Outlet{out: out} }

// Within returns a writer that takes one line at a time, and succeeds only once the destination has it.
// It waits until the destination is so far behind, so one that has stalled holds up only its first callers.
// The time for which this process itself waits for a core is not held against the destination.
func (o *Outlet) Within(patience time.Duration) io.Writer { return writer{o, patience} }

type writer struct {
	*Outlet
	patience time.Duration
}

func (w writer) Write(text []byte) (int, error) {
	l := &line{text: bytes.Clone(text), taken: time.Now(), done: make(chan struct{})}
	behind, queued := w.enqueue(l)
	switch {
	case !queued || !w.await(l, behind):
		return 0, ErrStalled
	case l.err != nil:
		return 0, l.err
	}
	return len(text), nil
}

// await counts a nap as no longer than it was meant to be. One that ends late shows that the writing goroutine is kept waiting too.
func (w writer) await(l *line, behind time.Duration) (written bool) {
	for nap := max(1, w.patience/naps); behind < w.patience; {
		if closedWithin(l.done, min(nap, w.patience-behind)) {
			return true
		}
		runtime.Gosched() // a timer wakes its goroutine ahead of those that wait in line
		behind += nap
		w.noteNapped(behind)
	}
	return closedWithin(l.done, 0)
}

func (o *Outlet) noteNapped(behind time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) > 0 {
		o.napped = max(o.napped, behind)
	}
}

// enqueue also returns how far behind the destination is known to be.
func (o *Outlet) enqueue(l *line) (behind time.Duration, queued bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) == maxQueued {
		return 0, false
	}
	o.queue = append(o.queue, l)
	if len(o.queue) == 1 {
		go o.writeFrom(l)
	}
	return min(o.napped, time.Since(o.queue[0].taken)), true
}

// writeFrom runs until the queue is empty.
func (o *Outlet) writeFrom(l *line) {
	for l != nil {
		_, l.err = o.out.Write(l.text)
		next := o.dropFirst()
		close(l.done)
		l = next
	}
}

func (o *Outlet) dropFirst() (next *line) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue[0], o.queue = nil, o.queue[1:]
	if len(o.queue) == 0 {
		o.napped = 0
		return nil
	}
	return o.queue[0]
}

// Drain waits until the lines taken so far are written, or for the limit.
func (o *Outlet) Drain(limit time.Duration) {
	o.mu.Lock()
	var last *line
	if len(o.queue) > 0 {
		last = o.queue[len(o.queue)-1]
	}
	o.mu.Unlock()
	if last != nil {
		closedWithin(last.done, limit)
	}
}

func closedWithin(c <-chan struct{}, limit time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(limit):
	}
	// A process that was paused finds both.
	select {
	case <-c:
		return true
	default:
		return false
	}
}
