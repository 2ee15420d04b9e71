package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// smallBytes is the largest request that Call sends as Small.
	smallBytes = 32 << 10
	// callPatience is how long a Patient call waits for others.
	callPatience = time.Millisecond
	// redialAfter is how long calls to an address fail at once after its connection has failed.
	redialAfter = 50 * time.Millisecond
	// silentSeconds without a byte in answer end a connection. After a
	// partition a new one works at once, while TCP's retries may sleep for minutes.
	silentSeconds = 4
)

var errSilent = errors.New("it has stopped answering")

// Class chooses one of the connections to a server. Each keeps the order of its frames.
type Class uint8

// The classes.
const (
	Small Class = iota
	Bulk
	// Patient is Bulk for a call that is in no hurry. Those made together share a packet, and so do their answers.
	Patient
	// AnyRelease is a connection of its own, which is made even to a release that the cluster has left behind.
	AnyRelease
)

// ClientConfig says how a Client connects.
type ClientConfig struct {
	// Secrets are the cluster secrets. The first is presented, and all are accepted.
	Secrets []string
	// Local is this process's own server, if it has one. Calls to it skip the network.
	Local *Server
	// Dial replaces the plain TCP dialler.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Client calls other processes. A peer that cannot be reached gives apierr.Unavailable.
type Client struct {
	config ClientConfig
	tls    *tls.Config
	ctx    context.Context
	stop   context.CancelFunc

	floor     floor
	distances distances

	// listMembers is nil until detours are allowed.
	listMembers atomic.Pointer[func() []string]

	mu    sync.RWMutex
	links map[linkKey]*link
	ways  map[string]way
}

type linkKey struct {
	addr, via string
	class     Class
}

// NewClient returns a client, which connects on first use.
func NewClient(config ClientConfig) (*Client, error) {
	secure, _, err := tlsConfig(config.Secrets, false)
	if err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	c := &Client{config: config, tls: secure, links: map[linkKey]*link{}, ways: map[string]way{}, distances: distances{peers: map[string]distance{}}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c, nil
}

// Close ends all connections, and fails the calls on them.
func (c *Client) Close() error {
	c.stop()
	return nil
}

// Call runs a method at addr, and returns its reply or its error. It does not
// retry, and does not keep body. If ctx ends first, the error is ctx's.
func (c *Client) Call(ctx context.Context, addr, method string, body []byte) ([]byte, error) {
	return c.CallAs(ctx, ClassOf(body), addr, method, body)
}

// ClassOf returns the connection that suits a request's size.
func ClassOf(body []byte) Class {
	if len(body) > smallBytes {
		return Bulk
	}
	return Small
}

// CallAs is Call on a chosen connection. Use Bulk when the reply is large.
func (c *Client) CallAs(ctx context.Context, class Class, addr, method string, body []byte) ([]byte, error) {
	if err := checkSize(body); err != nil {
		return nil, err
	}
	if c.isLocal(addr) {
		return c.config.Local.call(ctx, method, bytes.Clone(body))
	}
	k := kindCall
	if class == Patient {
		k, class = kindPatient, Bulk
	}
	l := c.link(linkKey{addr, c.wayTo(addr).via, class})
	reply, err := l.call(ctx, k, method, body)
	if err != nil && l.ctx.Err() != nil {
		c.Doubt(addr)
	}
	return reply, err
}

// Send queues a one-way message, whose body is what fill appends to its
// argument. It never blocks, and the message is lost if the connection fails.
func (c *Client) Send(class Class, addr, method string, fill func(dst []byte) []byte) error {
	l := c.link(linkKey{addr, c.wayTo(addr).via, class})
	l.carriesMessages.Store(true)
	return l.send(kindMessage, 0, method, fill)
}

func (c *Client) dial(ctx context.Context, addr, via string) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	raw, err := c.dialThrough(ctx, via, addr)
	if err != nil {
		return nil, err
	}
	made, err := handshake(ctx, raw, tls.Client, c.tls)
	if err == nil {
		made.socket.far.Store(c.RoundTrip(addr) > 0)
	}
	return made, err
}

func (c *Client) connect(ctx context.Context, addr, via string) (*conn, error) {
	made, err := c.dial(ctx, addr, via)
	if err == nil && !c.floor.admits(knownVersion(made.tls.ConnectionState())) {
		made.close()
		return nil, ErrOldServer
	}
	return made, err
}

func unreachable(addr string, cause error) error {
	err := apierr.New(apierr.Unavailable, "node %s is out of reach: %v", addr, cause)
	if errors.Is(cause, ErrOldServer) {
		return oldServerError{err}
	}
	return err
}

// oldServerError is a refusal that is also ErrOldServer.
type oldServerError struct{ error }

func (e oldServerError) Unwrap() []error { return []error{e.error, ErrOldServer} }

func (c *Client) link(key linkKey) *link {
	c.mu.RLock()
	l := c.links[key]
	c.mu.RUnlock()
	if l != nil {
		return l
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l = c.links[key]
	if l != nil {
		return l
	}
	l = &link{linkKey: key, distances: &c.distances, local: c.isLocal(key.addr), out: newQueue(), used: make(chan struct{}, 1), calls: map[uint32]chan frame{}}
	l.ctx, l.fail = context.WithCancelCause(c.ctx)
	c.links[key] = l
	go func() {
		l.fail(l.run(c))
		time.Sleep(redialAfter)
		if l.carriesMessages.Load() {
			c.Doubt(l.addr)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.links, key)
	}()
	return l
}

// link is the life of one connection. Frames queue while it is being dialled.
type link struct {
	linkKey
	ctx  context.Context
	fail context.CancelCauseFunc
	out  *queue

	sent, heard atomic.Bool   // since the watchdog last looked
	used        chan struct{} // wakes the watchdog
	// carriesMessages says that its failure must cast doubt on its way, as no caller waits to see it.
	carriesMessages atomic.Bool
	// version is the latest cluster version that both ends know, once it is connected.
	version atomic.Int32

	distances *distances
	// local says that it leads to this process itself, as one for one-way messages can.
	local    bool
	echoSent atomic.Pointer[time.Time] // nil unless an echo is on its way

	mu     sync.Mutex
	lastID uint32
	calls  map[uint32]chan frame
}

func (l *link) run(client *Client) error {
	connect := client.connect
	if l.class == AnyRelease {
		connect = client.dial
	}
	c, err := connect(l.ctx, l.addr, l.via)
	if err != nil {
		return err
	}
	context.AfterFunc(l.ctx, c.close)
	l.version.Store(int32(knownVersion(c.tls.ConnectionState())))
	c.socket.onRead = func() { l.heard.Store(true) }
	l.echo()
	go func() { l.fail(l.out.drain(l.ctx, c)) }()
	go l.watch()
	for {
		f, err := readFrame(c.tls)
		if err != nil {
			return err
		}
		if f.kind == kindEcho && f.id == 0 {
			l.echoReturned(len(f.body) > 0 || client.config.Local.isStarved())
			c.socket.far.Store(client.RoundTrip(l.addr) > 0)
		}
		if f.kind == kindReply || f.kind == kindFailure || f.kind == kindEcho {
			if waiter := l.forget(f.id); waiter != nil {
				waiter <- f
			}
		}
	}
}

// watch ends a connection that is in use but silent. An idle one costs no traffic and no wake-ups.
func (l *link) watch() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for silent := 0; silent < silentSeconds; {
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
		}
		l.mu.Lock()
		inUse := l.sent.Swap(false) || len(l.calls) > 0 || silent > 0
		l.mu.Unlock()
		if l.heard.Swap(false) {
			silent = 0
		} else if inUse {
			silent++
			l.out.signal(kindAlive, 0)
		}
		if inUse && l.distances.to(l.addr).wantsEcho() {
			l.echo()
		}
		if !inUse {
			select {
			case <-l.ctx.Done():
			case <-l.used:
			}
			ticker.Reset(time.Second)
		}
	}
	l.fail(errSilent)
}

func (l *link) send(k kind, id uint32, method string, fill func([]byte) []byte) error {
	err := context.Cause(l.ctx)
	if err == nil {
		if !l.sent.Swap(true) {
			select {
			case l.used <- struct{}{}:
			default:
			}
		}
		var patience time.Duration
		if k == kindPatient {
			patience = callPatience
		}
		err = l.out.add(patience, k, id, method, fill)
	}
	if err != nil {
		return unreachable(l.addr, err)
	}
	return nil
}

func (l *link) call(ctx context.Context, k kind, method string, body []byte) ([]byte, error) {
	answer := make(chan frame, 1)
	l.mu.Lock()
	l.lastID++
	id := l.lastID
	l.calls[id] = answer
	l.mu.Unlock()
	if err := l.send(k, id, method, bytesOf(body)); err != nil {
		l.forget(id)
		return nil, err
	}
	select {
	case f := <-answer:
		if f.kind == kindFailure {
			return nil, decodeFailure(f.body)
		}
		return f.body, nil
	case <-l.ctx.Done():
		return nil, unreachable(l.addr, context.Cause(l.ctx))
	case <-ctx.Done():
		l.forget(id)
		l.out.signal(kindCancel, id)
		return nil, ctx.Err()
	}
}

func (l *link) forget(id uint32) chan frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiter := l.calls[id]
	delete(l.calls, id)
	return waiter
}
