package listener

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/lib/caller"
	"example.com/freezeframe/internal/lib/tlsrecord"
)

// listener keeps the process below its open-file limit. Connections past `served`
// are let in to be told 503, and past the capacity of `places` they wait in the kernel.
type listener struct {
	net.Listener
	batchPoller *batchPoller
	places      chan struct{}
	served      int64
	serving     atomic.Int64
	lingerers   lingerers
	closed      chan struct{}
	closing     sync.Once
}

func limitListener(tcp net.Listener, streams int, z *batchPoller) net.Listener {
	spare := spareConnections(streams)
	return &listener{
		Listener: tcp, batchPoller: z, places: make(chan struct{}, streams+2*spare), served: int64(streams + spare), closed: make(chan struct{}),
		lingerers: lingerers{most: spare},
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case l.places <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.places
		return nil, err
	}
	if l.serving.Load() >= l.served {
		l.lingerers.closeOldestOfMoreThan(0)
	}
	s := &socket{Conn: l.batchPoller.wrap(conn), listener: l, excess: l.serving.Load() >= l.served}
	if !s.excess {
		l.serving.Add(1)
	}
	openConnections.Inc()
	return s, nil
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// socket is a connection below TLS.
type socket struct {
	net.Conn
	rhythm
	resting  resting
	listener *listener
	excess   bool
	closed   atomic.Bool
	// turn is set while this connection's handshake may use the CPU.
	turn atomic.Pointer[func()]
	// tap is set from a TLS 1.3 handshake until the connection is known to be a stream, or not to be one.
	tap atomic.Pointer[tlsrecord.Tap]
}

func (s *socket) Read(b []byte) (int, error) {
	s.endTurn()
	n, err := s.Conn.Read(b)
	s.tap.Load().NoteRead(b[:n])
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	s.endTurn()
	s.tap.Load().NoteWrite(b)
	return s.Conn.Write(b)
}

// CloseWrite ends an answer before what the client still sends is dropped.
func (s *socket) CloseWrite() error { return closeWrite(s.Conn) }

func closeWrite(conn net.Conn) error {
	if tcp, ok := conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.endTurn()
	s.wake()
	err := s.Conn.Close()
	if !s.excess {
		s.listener.serving.Add(-1)
	}
	<-s.listener.places
	openConnections.Dec()
	return err
}

type socketKey struct{}

func withSocket(ctx context.Context, conn net.Conn) context.Context {
	under := socketUnder(conn)
	return context.WithValue(caller.On(ctx, under.Conn), socketKey{}, under)
}

func socketOf(ctx context.Context) *socket { return ctx.Value(socketKey{}).(*socket) }

func socketUnder(conn net.Conn) *socket {
	conn, _ = unwrapReturned(conn)
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*socket)
}
