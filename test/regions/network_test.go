package regions_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// network joins processes in memory, with the delay between their regions. A process's region is the first letter of its name.
type network struct {
	mu sync.Mutex
	// roundTrips is by the letters of two regions, in order.
	roundTrips map[string]time.Duration
	listeners  map[string]*listener
	// lost is the start of the names of the processes that nothing reaches or leaves, or empty.
	lost string
}

func (n *network) lose(names string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lost = names
}

func (n *network) delay(from, to string) (_ time.Duration, arrives bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pair := min(from[:1], to[:1]) + max(from[:1], to[:1])
	return n.roundTrips[pair] / 2, n.lost == "" || from[:len(n.lost)] != n.lost && to[:len(n.lost)] != n.lost
}

func (n *network) listen(name string) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[name] = &listener{dialled: make(chan net.Conn), closed: make(chan struct{})}
	return n.listeners[name]
}

func (n *network) dialer(from string) func(context.Context, string) (net.Conn, error) {
	return func(_ context.Context, to string) (net.Conn, error) {
		n.mu.Lock()
		l := n.listeners[to]
		n.mu.Unlock()
		client, clientSide := net.Pipe()
		server, serverSide := net.Pipe()
		select {
		case l.dialled <- server:
		case <-l.closed:
			return nil, errors.New("connection refused")
		}
		go n.carry(from, to, clientSide, serverSide)
		go n.carry(to, from, serverSide, clientSide)
		return client, nil
	}
}

// carry copies one direction of a connection, until either end closes.
func (n *network) carry(from, to string, in, out net.Conn) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	inFlight := make(chan packet, 4096)
	defer close(inFlight)
	go func() {
		defer out.Close()
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = out.Write(p.bytes) // the other direction sees the same end
		}
	}()
	for buffer := make([]byte, 32<<10); ; {
		size, err := in.Read(buffer)
		if err != nil {
			return
		}
		if delay, arrives := n.delay(from, to); arrives {
			inFlight <- packet{time.Now().Add(delay), bytes.Clone(buffer[:size])}
		}
	}
}

type listener struct {
	dialled chan net.Conn
	closed  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.dialled:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	close(l.closed)
	return nil
}

func (*listener) Addr() net.Addr { return &net.UnixAddr{} }
