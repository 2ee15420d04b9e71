package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

// breakage is a way in which a link fails.
type breakage string

const (
	refuses      breakage = "it refuses"
	dropsOutward breakage = "it drops what is sent"
	dropsInward  breakage = "it drops what comes back"
)

var breakages = []breakage{refuses, dropsOutward, dropsInward}

// frailLinks has, by address, what is wrong with one process's links.
type frailLinks struct{ sync.Map }

func (l *frailLinks) has(addr string, b breakage) bool {
	is, _ := l.Load(addr)
	return is == b
}

func (l *frailLinks) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return frailConn{conn, l, addr}, nil
}

type frailConn struct {
	net.Conn
	links *frailLinks
	addr  string
}

func (c frailConn) Write(p []byte) (int, error) {
	switch {
	case c.links.has(c.addr, refuses):
		return 0, errors.New("connection refused")
	case c.links.has(c.addr, dropsOutward):
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c frailConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil || !c.links.has(c.addr, dropsInward) {
			return n, err
		}
	}
}

// mesh is some nodes that carry each other's calls, and an edge whose links can break.
type mesh struct {
	t     *testing.T
	nodes []*Server
	edge  *Client
	links frailLinks
}

func newMesh(t *testing.T, size int) *mesh {
	m := &mesh{t: t}
	var addrs []string
	for range size {
		s := must(Listen(ServerConfig{Listen: "127.0.0.1:0", Secrets: []string{oldSecret}, EdgeMay: func(method string, _ []byte) bool { return method == "echo" }}))
		t.Cleanup(func() { _ = s.Close() })
		s.Handle("echo", echo)
		s.Handle("erase", echo)
		s.HandleStream("echo", func(_ context.Context, body []byte, w io.Writer) error {
			_, err := w.Write(body)
			return err
		})
		m.nodes, addrs = append(m.nodes, s), append(addrs, s.Addr())
	}
	members := func() []string { return addrs }
	for _, s := range m.nodes {
		client(t, ClientConfig{Local: s}).AllowDetours(members)
	}
	m.edge = client(t, ClientConfig{Secrets: []string{must(EdgeSecret(oldSecret))}, Dial: m.links.dial})
	m.edge.AllowDetours(members)
	return m
}

func (m *mesh) eventually(what string, done func() bool) {
	m.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			m.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// reach repeats a call until it is answered. Like a poll, it doubts the way while the answer is overdue.
func (m *mesh) reach(addr string) {
	m.t.Helper()
	m.eventually("the edge reaches the node", func() bool {
		overdue := time.AfterFunc(headStart, func() { m.edge.Doubt(addr) })
		defer overdue.Stop()
		reply, err := m.edge.CallAs(m.t.Context(), Patient, addr, "echo", []byte("hello"))
		return err == nil && string(reply) == "hello"
	})
}

func TestCallsAndStreamsGoRoundABrokenLinkUntilItIsMended(t *testing.T) {
	t.Parallel()
	for _, b := range breakages {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 3)
			far := m.nodes[0].Addr()
			m.reach(far)
			m.links.Store(far, b)
			m.reach(far)
			m.eventually("a stream arrives whole", func() bool {
				stream, err := m.edge.Stream(t.Context(), far, "echo", []byte("hello"))
				if err != nil {
					return false
				}
				defer stream.Close()
				got, err := io.ReadAll(stream)
				return err == nil && string(got) == "hello"
			})
			m.links.Delete(far)
			m.eventually("the edge goes directly again", func() bool { return m.edge.wayTo(far).via == direct })
		})
	}
}

// Two nodes that share a group need make no call to each other, so the messages alone must find the way.
func TestMessagesGoRoundABrokenLinkThoughNoCallDoubtsIt(t *testing.T) {
	t.Parallel()
	for _, b := range []breakage{refuses, dropsOutward} {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 3)
			far := m.nodes[0]
			var latest atomic.Value
			far.HandleMessage("note", func(body []byte) { latest.Store(string(body)) })
			sender := client(t, ClientConfig{Dial: m.links.dial})
			sender.AllowDetours(m.edge.members)
			deliver := func(class Class, note string) {
				m.eventually("a message arrives "+note, func() bool {
					_ = sender.Send(class, far.Addr(), "note", bytesOf([]byte(note))) // it is sent again
					return latest.Load() == note
				})
			}
			deliver(Small, "directly")
			m.links.Store(far.Addr(), b)
			deliver(Small, "round the link")
			deliver(Bulk, "in bulk")
		})
	}
}

func TestADetourOutlivesTheNodeThatCarriesIt(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	far := m.nodes[0].Addr()
	m.links.Store(far, refuses)
	m.reach(far)
	m.links.Store(m.edge.wayTo(far).via, dropsOutward)
	m.reach(far)
}

func TestOneWorkingLinkIsEnough(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2*mostDetours)
	for _, s := range m.nodes[1:] {
		m.links.Store(s.Addr(), refuses)
	}
	for _, s := range m.nodes {
		m.reach(s.Addr())
	}
}

func TestANodeThatOthersHearIsSoughtHoweverLongItWasLost(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	far := m.nodes[0].Addr()
	m.links.Store(far, refuses)
	m.edge.ways[far] = way{lostAt: time.Now().Add(-time.Second), pause: time.Hour}
	m.edge.Seek(far)
	m.reach(far)
}

func TestAnEdgeGainsNoRightsOnADetour(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	far, between := m.nodes[0].Addr(), m.nodes[1].Addr()
	m.links.Store(far, refuses)
	m.eventually("the far node refuses what an edge may not do", func() bool {
		_, err := m.edge.Call(t.Context(), far, "erase", nil)
		if err == nil {
			t.Fatal("it was taken")
		}
		return apierr.Is(err, apierr.Forbidden)
	})
	if stranger := listen(t, oldSecret); m.edge.answers(t.Context(), stranger.Addr(), between) {
		t.Error("a node carried a connection to an address that is no member's")
	}
}
