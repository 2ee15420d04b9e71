package listener

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// restPerPost is the rest that each socket found ready earns the batch poller, up to pollEvery. So a quiet server delays nothing.
const restPerPost = 2 * time.Millisecond

// batch poller watches the sockets of HTTP clients that post by the clock, in place of Go's poller. That one would
// wake threads for each request, which costs several times what serving it does. This wakes them once a round.
type batchPoller struct {
	epoll
	sweepEvery time.Duration
	start      sync.Once // most servers never need it
	running    sync.WaitGroup

	mu      sync.Mutex
	sockets map[int]*batchConn // nil once closed
}

// newBatchPoller returns nil if there is no epoll. Read deadlines are kept to within sweepEvery.
func newBatchPoller(sweepEvery time.Duration) *batchPoller {
	set, err := newEpoll()
	if err != nil {
		return nil
	}
	return &batchPoller{epoll: set, sweepEvery: sweepEvery, sockets: map[int]*batchConn{}}
}

func (z *batchPoller) wrap(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok && z != nil {
		return &batchConn{Conn: tcp, batchPoller: z, tcp: tcp}
	}
	return conn
}

// close must follow the closing of the sockets.
func (z *batchPoller) close() {
	if z == nil {
		return
	}
	z.mu.Lock()
	open := z.sockets != nil
	z.sockets = nil
	z.mu.Unlock()
	if open {
		z.ring()
		z.running.Wait()
		z.release()
	}
}

func (z *batchPoller) add(fd int, d *batchConn) bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.sockets == nil || z.watch(unix.EPOLL_CTL_ADD, fd) != nil {
		return false
	}
	z.sockets[fd] = d
	z.start.Do(func() { z.running.Go(z.run) })
	return true
}

// remove is needed even before a close: epoll goes on watching a socket that has another descriptor.
func (z *batchPoller) remove(fd int) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.sockets != nil {
		delete(z.sockets, fd)
		_ = z.watch(unix.EPOLL_CTL_DEL, fd)
	}
}

func (z *batchPoller) run() {
	events := make([]unix.EpollEvent, 1024)
	for swept := time.Now(); ; {
		ready := z.wait(events, z.sweepEvery)
		now := time.Now()
		z.mu.Lock()
		if z.sockets == nil {
			z.mu.Unlock()
			return
		}
		for _, event := range ready {
			if d := z.sockets[int(event.Fd)]; d != nil {
				d.stir(event.Events != unix.EPOLLIN)
			}
		}
		if now.Sub(swept) >= z.sweepEvery {
			swept = now
			for _, d := range z.sockets {
				if d.expired() {
					d.nudge()
				}
			}
		}
		z.mu.Unlock()
		if len(ready) < len(events) {
			time.Sleep(min(time.Duration(len(ready))*restPerPost, pollEvery))
		}
	}
}
