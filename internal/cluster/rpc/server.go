// Package rpc carries calls, one-way messages and streams between the
// processes of a cluster, over mutual TLS derived from the cluster secret.
//
// Two connections join a client to a server, so that small frames never wait
// behind bulk ones. Each stream has a connection of its own, and TCP is its flow control.
// While the link to a node is broken, calls and streams go through another node (detour.go).
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

const (
	// MaxBodyBytes is the most that a request, a reply or a message may hold.
	MaxBodyBytes = 64 << 20
	// maxSpare goroutines wait for calls.
	maxSpare = 64
	// maxHandshakes bounds the connections that have not yet proved the secret.
	maxHandshakes = 512
	// connectTimeout covers dialling and the handshake.
	connectTimeout = 3 * time.Second
	// aliveEvery is how often a server that is receiving bytes says so.
	aliveEvery = 900 * time.Millisecond
)

// Handler answers a call. It may keep body, and ctx ends when the caller stops waiting.
type Handler = func(ctx context.Context, body []byte) ([]byte, error)

// InlineHandler starts a call on the connection's reader, so it must not block, and must not keep body.
// It calls answer once, from any goroutine and perhaps much later. It is not told if the caller stops waiting.
type InlineHandler = func(body []byte, answer func([]byte, error))

// StreamHandler answers with any number of bytes. Writes block while the caller is not reading.
type StreamHandler = func(ctx context.Context, body []byte, w io.Writer) error

// Server answers other processes. Handlers may be added at any time.
type Server struct {
	addr     string
	listener net.Listener
	tls      *tls.Config
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	handOver chan func() // to a spare goroutine
	spare    atomic.Int32
	// streaming counts the streams under way. Once finishing is set, no more begin.
	streaming atomic.Int32
	finishing atomic.Bool
	old       oldClients
	starved   atomic.Bool

	// ownClient dials the far ends of tunnels. It is nil until detours are allowed.
	ownClient atomic.Pointer[Client]

	identities []identity
	edgeMay    func(method string, body []byte) bool

	calls, inline, unencoded, messages, streams sync.Map // by method
}

// ServerConfig says where a Server listens and whom it trusts.
type ServerConfig struct {
	// Listen is the host:port to bind. Listener, if set, is used instead.
	Listen   string
	Listener net.Listener
	// Advertise is the address by which others reach this server, and a node's identity. The default is the bound address.
	Advertise string
	// Secrets are the cluster secrets. The first is presented, and all are accepted.
	Secrets []string
	// EdgeMay says what the bearer of an EdgeSecret may send. Without it, that is nothing.
	EdgeMay func(method string, body []byte) bool
}

// Listen starts a server.
func Listen(config ServerConfig) (*Server, error) {
	s := &Server{addr: config.Advertise, listener: config.Listener, handOver: make(chan func()), edgeMay: config.EdgeMay}
	var err error
	s.tls, s.identities, err = tlsConfig(config.Secrets, true)
	if err != nil {
		return nil, err
	}
	if s.listener == nil {
		s.listener, err = net.Listen("tcp", config.Listen)
		if err != nil {
			return nil, err
		}
	}
	if s.addr == "" {
		s.addr = s.listener.Addr().String()
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.old.hear()
	s.running.Go(s.accept)
	return s, nil
}

// Addr returns the advertised address.
func (s *Server) Addr() string { return s.addr }

// Handle sets the handler of a method. Each call runs on its own goroutine.
func (s *Server) Handle(method string, h Handler) { s.calls.Store(method, h) }

// HandleInline is Handle for a method that needs no goroutine to wait on.
func (s *Server) HandleInline(method string, h InlineHandler) {
	s.inline.Store(method, h)
	s.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) { // for callers in this process
		var reply []byte
		done := make(chan error, 1)
		h(body, func(result []byte, err error) { reply = result; done <- err })
		select {
		case err := <-done:
			return reply, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
}

// HandleStream sets the handler of a method for Client.Stream.
func (s *Server) HandleStream(method string, h StreamHandler) { s.streams.Store(method, h) }

// HandleMessage sets the handler of a method for Client.Send. It runs on the
// connection's reader, in the order of sending, so it must be quick. It may keep body.
func (s *Server) HandleMessage(method string, h func(body []byte)) { s.messages.Store(method, h) }

// Close ends all connections and waits for their handlers.
func (s *Server) Close() error {
	s.stop()
	err := s.listener.Close()
	s.running.Wait()
	return err
}

func (s *Server) accept() {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		raw, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) || s.ctx.Err() != nil && err != nil {
			return
		} else if err != nil {
			slog.Warn("cannot accept a peer's connection", "err", err)
			time.Sleep(redialAfter)
			continue
		}
		handshakes <- struct{}{}
		s.running.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, connectTimeout)
			c, err := handshake(ctx, raw, tls.Server, s.tls)
			cancel()
			<-handshakes
			if err == nil {
				s.serve(c)
			}
		})
	}
}

func (s *Server) serve(c *conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, c.close)
	f, err := readFirstFrame(c)
	version := knownVersion(c.tls.ConnectionState())
	edge := s.isEdge(c)
	if err == nil && f.kind == kindTunnel {
		s.serveTunnel(ctx, c, string(f.body))
		return
	}
	if err == nil && f.kind == kindStream {
		if why := s.checkEdge(edge, f); why != nil {
			_ = (&chunkWriter{conn: c}).send(kindFailure, encodeFailure(why))
		} else if s.old.admit(version) {
			s.serveStream(ctx, c, f)
		}
		return
	}
	in := &inbound{server: s, ctx: ctx, hangUp: cancel, out: newQueue(), cancels: map[uint32]context.CancelFunc{}}
	s.running.Go(func() {
		defer cancel()
		_ = in.out.drain(ctx, c) // the client sees the connection end
	})
	var saidAlive time.Time
	c.socket.onRead = func() {
		if time.Since(saidAlive) > aliveEvery {
			saidAlive = time.Now()
			in.out.signal(kindAlive, 0)
		}
	}
	for scratch := new([]byte); err == nil; f, err = readFrameInto(c.tls, scratch) {
		if !s.old.admit(version) && !s.old.excepts(f) {
			in.refuse(f)
			continue
		}
		if why := s.checkEdge(edge, f); why != nil {
			_ = in.out.add(0, kindFailure, f.id, "", bytesOf(encodeFailure(why)))
			continue
		}
		countCall(f)
		switch f.kind {
		case kindCall, kindPatient:
			in.start(f)
		case kindEcho:
			_ = in.out.add(0, kindEcho, f.id, "", s.appendEcho) // A full queue may lose it.
		case kindCancel:
			in.cancel(f.id)
		case kindMessage:
			if h, ok := s.messages.Load(f.method); ok {
				h.(func([]byte))(f.body)
			}
		default:
		}
	}
}

// call runs a method's handler, for a remote caller or a local one.
func (s *Server) call(ctx context.Context, method string, body []byte) (reply []byte, err error) {
	h, ok := s.calls.Load(method)
	if !ok {
		return nil, s.notServing(method)
	}
	defer panics.Panic(method, &err)
	reply, err = h.(Handler)(ctx, body)
	if err != nil {
		return nil, err
	}
	return reply, checkSize(reply)
}

func (s *Server) notServing(method string) error {
	return apierr.New(apierr.Unavailable, "node %s does not serve %s yet", s.addr, method)
}

// work runs a call on a goroutine that an earlier call has left, if there is one. Its stack has grown already.
func (s *Server) work(call func()) {
	select {
	case s.handOver <- call:
		return
	default:
	}
	s.running.Go(func() {
		for call(); s.spare.Add(1) <= maxSpare; call() {
			call = nil // lets go of its request
			select {
			case call = <-s.handOver:
				s.spare.Add(-1)
			case <-s.ctx.Done():
				return
			}
		}
		s.spare.Add(-1)
	})
}
