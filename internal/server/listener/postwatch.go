package listener

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// watchAfter outlasts nearly all posts, also in a flood, so that few cost a second goroutine.
const watchAfter = 600 * time.Millisecond

// postWatch cancels a loop's slow post if its client leaves, so that it holds no turn and no memory for nobody.
type postWatch struct {
	conn   net.Conn
	in     *bufio.Reader
	cancel context.CancelFunc

	timer    *time.Timer
	started  bool
	stopping atomic.Bool
	done     chan struct{}
}

// start is for when the post's body has been read. The watch has the connection's reader until stop.
func (w *postWatch) start() {
	switch {
	case w.started:
	case w.timer == nil:
		w.done = make(chan struct{}, 1)
		w.timer = time.AfterFunc(watchAfter, w.run)
	default:
		w.timer.Reset(watchAfter)
	}
	w.started = true
}

func (w *postWatch) run() {
	err := w.conn.SetReadDeadline(time.Time{})
	for err == nil && !w.stopping.Load() {
		_, err = w.in.Peek(w.in.Buffered() + 1)
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, bufio.ErrBufferFull) {
		w.cancel()
	}
	w.done <- struct{}{}
}

// stop may leave the read deadline in the past.
func (w *postWatch) stop() {
	if w.started && !w.timer.Stop() {
		w.stopping.Store(true)
		_ = w.conn.SetReadDeadline(longAgo)
		<-w.done
		w.stopping.Store(false)
	}
	w.started = false
}
