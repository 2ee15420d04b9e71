// Package outlet writes log lines to a destination that may stall, such as a pipe, without stalling its callers.
package outlet

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a caller waits for its line, so that a crash loses none while the destination keeps up.
	patience = 50 * time.Millisecond
	// maxQueued lines wait for a stalled destination: half a minute of audit entries in a ticket storm.
	maxQueued = 8 << 10
)

// ErrStalled is why a line is given up when the queue is full.
var ErrStalled = errors.New("its reader has stalled")

// Writer is safe for concurrent use. It keeps the order of lines.
type Writer struct {
	out  io.Writer
	lost func(text []byte, why error)

	mu     sync.Mutex
	queued int
	last   chan struct{} // closed once the last line taken is written
	behind bool          // a caller's patience has run out, and the queue has not been empty since
}

// New returns a Writer that calls lost with each line that it could not write.
func New(out io.Writer, lost func(text []byte, why error)) *Writer {
	w := &Writer{out: out, lost: lost, last: make(chan struct{})}
	close(w.last)
	return w
}

// Write takes one line. It never fails, and waits only while the destination keeps up.
func (w *Writer) Write(text []byte) (int, error) {
	w.mu.Lock()
	if w.queued == maxQueued {
		w.mu.Unlock()
		w.lost(text, ErrStalled)
		return len(text), nil
	}
	written, wait := make(chan struct{}), !w.behind
	go w.writeAfter(w.last, bytes.Clone(text), written)
	w.queued, w.last = w.queued+1, written
	w.mu.Unlock()
	if wait && !closedWithin(written, patience) {
		w.mu.Lock()
		w.behind = w.queued > 0
		w.mu.Unlock()
	}
	return len(text), nil
}

func (w *Writer) writeAfter(previous <-chan struct{}, text []byte, written chan<- struct{}) {
	defer close(written)
	<-previous
	if _, err := w.out.Write(text); err != nil {
		w.lost(text, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued--
	w.behind = w.behind && w.queued > 0
}

// Drain waits until the lines taken so far are written, or for the limit. It reports whether they are.
func (w *Writer) Drain(limit time.Duration) bool {
	w.mu.Lock()
	last := w.last
	w.mu.Unlock()
	return closedWithin(last, limit)
}

func closedWithin(c <-chan struct{}, limit time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(limit):
		return false
	}
}
