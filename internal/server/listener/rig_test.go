package listener

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/google/go-cmp/cmp"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/ingest/ingesttest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

const (
	serverTime = 1_799_093_538_104
	// patience only turns a hang into a failure.
	patience = time.Minute
)

var (
	reports = ingesttest.Reports
	// never keeps timers out of the tests that are not about them.
	never = timeouts{hello: time.Hour, idle: time.Hour, ack: time.Hour, crowdedAck: time.Hour, close: time.Hour, turn: time.Hour, heldBack: time.Hour, stranded: time.Hour}
	flush = wire.Frame{Kind: wire.Flush}
)

// A token is its lane's number.
func address(lane int) command.Address {
	return command.Address{Shard: uint32(lane % 4), Lane: uint64(lane)}
}

func session(token string) (command.Address, time.Time, error) {
	if token == "expiring" {
		return address(1), time.Now().Add(-time.Hour), nil
	}
	lane, err := strconv.ParseUint(token, 10, 16)
	if err != nil {
		return command.Address{}, time.Time{}, errors.New("the token is not valid")
	}
	return address(int(lane)), time.Now().Add(time.Hour), nil
}

func hello(token string) wire.Frame {
	return wire.Frame{Kind: wire.Hello, Number: wire.Version, Bytes: []byte(token)}
}

func message(frames ...wire.Frame) (m []byte) {
	for _, f := range frames {
		m = f.Append(m)
	}
	return m
}

func rows(list []report.Report) (m []byte) {
	var e wire.Encoder
	for i := range list {
		m = e.Append(m, &list[i])
	}
	return m
}

type rig struct {
	*testing.T
	*Server
	shards     ingesttest.Shards
	distrusted atomic.Bool
	addr       string
	trust      *tls.Config // nil without TLS
}

// everyWay runs the test on each carrier, with and without TLS.
func everyWay(t *testing.T, config Config, limits ingest.Options, test func(r *rig)) {
	carriers := map[string]func(*Server) carrier{"default": nil, "goroutines": func(*Server) carrier { return newGoroutines() }}
	for name, carrier := range carriers {
		for _, secure := range []bool{false, true} {
			config := config
			config.carrier = carrier
			t.Run(name+"/tls="+strconv.FormatBool(secure), func(t *testing.T) {
				t.Parallel()
				test(start(t, config, limits, secure))
			})
		}
	}
}

func start(t *testing.T, config Config, limits ingest.Options, secure bool) *rig {
	r := &rig{T: t}
	if secure {
		donor := httptest.NewTLSServer(nil)
		donor.Close()
		config.TLS, r.trust = donor.TLS, donor.Client().Transport.(*http.Transport).TLSClientConfig
	}
	if config.timeouts == (timeouts{}) {
		config.timeouts = never
	}
	config.Batcher, config.Session = ingest.New(&r.shards, limits), session
	config.Now = func() (int64, bool) { return serverTime, !r.distrusted.Load() }
	if config.Handler == nil {
		config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	r.Server, r.addr = New(config), listener.Addr().String()
	served := make(chan error)
	go func() { served <- r.Serve(listener) }()
	t.Cleanup(func() {
		_ = r.Shutdown(t.Context()) // which has ended, so it closes all at once
		r.check(<-served)
		config.Batcher.Close()
		r.eventually("all is given back", func() bool { return r.streams.Load()|r.channels.Load()|r.buffered.Load() == 0 })
	})
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("it never happened that %s", what)
		}
	}
}

func (r *rig) wantSaved(lane int, want []report.Report) {
	r.Helper()
	if got, _ := r.shards.Saved(address(lane)); !cmp.Equal(want, got) {
		r.Fatalf("saved reports differ:\n%s", cmp.Diff(want, got))
	}
}

// trickle is a connection that can split its writes below TLS.
type trickle struct {
	net.Conn
	piece int
}

func (t *trickle) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		size := len(rest)
		if t.piece > 0 {
			size = min(size, t.piece)
			time.Sleep(time.Millisecond)
		}
		if _, err := t.Conn.Write(rest[:size]); err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	return len(b), nil
}

type client struct {
	*rig
	tcp     *trickle
	conn    net.Conn
	reader  *bufio.Reader
	unread  []byte
	channel uint64 // of the frame that next returned
}

func (r *rig) connect() *client {
	tcp, err := new(net.Dialer).DialContext(context.Background(), "tcp", r.addr)
	r.check(err)
	r.Cleanup(func() { _ = tcp.Close() })
	r.check(tcp.SetDeadline(time.Now().Add(patience)))
	c := &client{rig: r, tcp: &trickle{Conn: tcp}}
	c.conn = c.tcp
	if r.trust != nil {
		trust := r.trust.Clone()
		trust.ServerName = "127.0.0.1"
		c.conn = tls.Client(c.tcp, trust)
	}
	c.reader = bufio.NewReader(c.conn)
	return c
}

const upgradeHeaders = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"

// get sends a request, and any further bytes in the same write.
func (c *client) get(path, headers string, early ...byte) (status int, header http.Header) {
	c.Helper()
	c.raw(append([]byte("GET "+path+" HTTP/1.1\r\nHost: reports.example\r\n"+headers+"\r\n"), early...))
	response, err := http.ReadResponse(c.reader, nil)
	c.check(err)
	c.check(response.Body.Close())
	return response.StatusCode, response.Header
}

func (r *rig) dial() *client {
	r.Helper()
	c := r.connect()
	if status, _ := c.get(wire.Path, upgradeHeaders); status != http.StatusSwitchingProtocols {
		r.Fatalf("status %d", status)
	}
	return c
}

func (r *rig) join(token string) *client {
	r.Helper()
	c := r.dial()
	c.send(message(hello(token)))
	c.want(wire.Welcome)
	return c
}

func masked(f ws.Frame) []byte { return ws.MustCompileFrame(ws.MaskFrame(f)) }

func (c *client) raw(b []byte) {
	_, err := c.conn.Write(b)
	c.check(err)
}

func (c *client) send(parts ...[]byte) {
	var whole []byte
	for _, part := range parts {
		whole = append(whole, part...)
	}
	c.raw(masked(ws.NewBinaryFrame(whole)))
}

func (c *client) next() (f wire.Frame, err error) {
	for err == nil {
		if len(c.unread) == 0 {
			c.channel = 0
			c.unread, err = wsutil.ReadServerBinary(struct {
				io.Reader
				io.Writer
			}{c.reader, io.Discard})
		} else {
			c.unread, err = f.Decode(c.unread)
			if f.Kind == wire.Channel {
				c.channel = f.Number
			} else {
				break
			}
		}
	}
	return f, err
}

func (c *client) want(kind wire.Kind) wire.Frame {
	c.Helper()
	f, err := c.next()
	c.check(err)
	if f.Kind != kind {
		c.Fatalf("got %+v (%s), want kind %d", f, f.Bytes, kind)
	}
	return f
}

func (c *client) wantAck(items uint64) {
	c.Helper()
	for acked := uint64(0); acked != items; {
		acked = c.want(wire.Ack).Number
		if acked > items {
			c.Fatalf("%d items were acknowledged, want %d", acked, items)
		}
	}
}

// sync returns once the server has handled all that was sent, and fails if it said anything.
func (c *client) sync() {
	c.Helper()
	c.send(message(wire.Frame{Kind: wire.AskTime}))
	c.want(wire.Time)
}

func (c *client) wantRefusal(code apierr.Code, action wire.Action) {
	c.Helper()
	if f := c.want(wire.Refusal); f.Code != string(code) || f.Action != action || len(f.Bytes) == 0 {
		c.Fatalf("got %+v (%s), want %s with action %d", f, f.Bytes, code, action)
	}
}

func (c *client) wantClosed() {
	c.Helper()
	if f, err := c.next(); !errors.As(err, new(wsutil.ClosedError)) {
		c.Fatalf("got %+v and error %v, want a close frame", f, err)
	}
}
