package node_test

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/dispatch"
	"example.com/freezeframe/internal/cluster/hub"
	"example.com/freezeframe/internal/cluster/waking"
	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/server/node"
	"example.com/freezeframe/report"
)

// losingConn drops what is written while its way is cut. The connection is of no use after that, as after a real cut.
type losingConn struct {
	net.Conn
	cut func() bool
}

func (c losingConn) Write(p []byte) (int, error) {
	if c.cut() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func dialUnless(cut func(to string) bool) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return losingConn{conn, func() bool { return cut(addr) }}, nil
	}
}

// neverHurried sends the posts of a test the way of a stream's reports.
type neverHurried struct{ *hub.Link }

func (l neverHurried) ProposeNow(ctx context.Context, shard uint32, entry []byte) ([]byte, error) {
	return l.Propose(ctx, shard, entry)
}

func TestAnEdgeDeliversWhateverBecomesOfItsHub(t *testing.T) {
	t.Parallel()
	c := plan(t, dispatch.HubsFrom, node.Config{})
	var fromEdge, fromNodes atomic.Value // each is the address of a node that is cut off
	for i := range c.configs {
		self := c.configs[i].Address
		c.configs[i].Dial = dialUnless(func(to string) bool { return fromNodes.Load() == to || fromNodes.Load() == self })
	}
	check(t, c.found("", nil))
	edge := c.edge(dialUnless(func(to string) bool { return fromEdge.Load() == to }))
	batcher := ingest.New(neverHurried{hub.NewLink(edge.Route, edge.Peers)}, ingest.Options{Timeout: patience, AwaitOwners: edge.Router.AwaitOwners})
	defer batcher.Close()

	s := simulate(1, 12, time.Minute, 0)
	addresses, batches := c.register(s), s.batches(rand.New(rand.NewPCG(1, 1)))
	itsHub := func() (addr string) {
		c.eventually("the edge has a hub", func() bool {
			addr, _ = edge.Route.Hub()
			return addr != ""
		})
		return addr
	}
	leader := func() string { return c.nodes[0].Route.Replicas(addresses[0].Shard)[0] }
	faults := []struct {
		cut    *atomic.Value
		victim func() string
	}{{new(atomic.Value), itsHub}, {&fromEdge, itsHub}, {&fromNodes, itsHub}, {&fromEdge, leader}} // the last while it still bypasses its hub
	for i, fault := range faults {
		fault.cut.Store(fault.victim())
		c.postAt(batcher, addresses, batches[i*len(batches)/len(faults):(i+1)*len(batches)/len(faults)])
		fault.cut.Store("")
	}
	lines, want := must(c.export(s.room)), len(slices.Concat(s.reports...))
	if got := strings.Count(strings.Join(lines, ""), `"seq":`); got != want {
		t.Errorf("the room has %d reports of %d", got, want)
	}
}

func TestTroubleAtOneEdgeWakesTheRoomAtAnotherThroughTheirHubs(t *testing.T) {
	t.Parallel()
	c := start(t, dispatch.HubsFrom, node.Config{})
	at := must(c.nodes[0].Router.Registrar.Register(c.ctx, "call", []report.Session{{ID: "a", Participant: "a"}, {ID: "b", Participant: "b"}}))[0]
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	var sessions [2]waking.Sleeper
	var gateways [2]*waking.Sleepers
	for i := range gateways {
		gateways[i] = waking.NewSleepers()
		gateways[i].Join(&sessions[i], waking.LaneOf(at.Shard, at.Lane), uint32(i), func() {})
		boards := c.edge(nil).Boards()
		boards.Nodes, boards.Replicas = func() []string { return nil }, func(uint32) []string { return nil } // so that there is no other way
		running.Go(func() { gateways[i].Run(ctx, boards) })
	}
	c.eventually("the other session sends every report at once", func() bool {
		gateways[0].Alarm(&sessions[0])
		return gateways[1].Awake(&sessions[1], time.Now())
	})
}
