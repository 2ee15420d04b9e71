package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Every wait for a peer is a time for its work plus some round trips, and this is the one place that measures those.
//
// A connection that is in use sends an echo now and then, which the server's reader returns at once. The round trip is the least of
// the last few. Queues, pauses and a shortage of CPU only ever add to an echo's time, so the least is that of the network alone.
//
// A shortage of CPU can outlast any number of echoes. To take it for distance would make it worse, since far nodes poll each other more
// and code their own blocks. So while the node at either end is starved, an echo can bring a peer nearer, but not take it farther.

const (
	// sameSite is the round trip below which a peer counts as no distance away. The waits for work have that much to spare.
	sameSite = 15 * time.Millisecond
	// longestRoundTrip bounds what a link that is badly congested can add to a wait.
	longestRoundTrip = time.Second
	// echoesKept is how many echoes in a row must be slow before a peer is taken to be farther.
	echoesKept = 8
	// A peer gets an echo each second, or each steadyEchoes while the last one was about as quick as the least.
	steadyEchoes = 5 * time.Second
	// A peer that has returned no echo for forgetAfter no longer counts as the farthest.
	forgetAfter = time.Minute
)

var farthestPeer = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "freezeframe_peer_round_trip_seconds", Help: "The round trip to the farthest node that this process calls, or 0 within one site. Waits for peers grow with it.",
})

var farBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "freezeframe_peer_far_bytes_total", Help: "Bytes sent and received on the connections that this process has opened to nodes in other sites.",
})

func (s *socket) count(bytes int) {
	if s.far.Load() {
		farBytes.Add(float64(bytes))
	}
}

// distances is what the echoes have shown, by address. It outlives the connections.
type distances struct {
	mu       sync.RWMutex
	peers    map[string]distance
	farthest atomic.Int64
}

type distance struct {
	echoes    []time.Duration // the latest last
	heardAt   time.Time
	roundTrip time.Duration
}

// RoundTrip returns how long the network takes to a peer and back. It is 0 within one site, and before the peer has been reached.
func (c *Client) RoundTrip(addr string) time.Duration { return c.distances.to(addr).roundTrip }

// Farthest returns the longest RoundTrip of the peers that have been called of late.
func (c *Client) Farthest() time.Duration { return time.Duration(c.distances.farthest.Load()) }

// Nearest returns, in their order, the peers that are in the nearest site of any.
func (c *Client) Nearest(addrs []string) []string {
	if c.Farthest() == 0 {
		return addrs
	}
	c.distances.mu.RLock()
	defer c.distances.mu.RUnlock()
	least := longestRoundTrip
	for _, addr := range addrs {
		least = min(least, c.distances.peers[addr].roundTrip)
	}
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return c.distances.peers[addr].roundTrip >= least+sameSite })
}

func (d *distances) to(addr string) distance {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.peers[addr]
}

// note takes in an echo, and reports whether the peer has returned enough of them for their least to be trusted.
func (d *distances) note(addr string, took time.Duration, starved bool) (enough bool) {
	const leastEchoes = 3
	d.mu.Lock()
	defer d.mu.Unlock()
	earlier := d.peers[addr].echoes
	if starved && len(earlier) > 0 {
		took = min(took, slices.Min(earlier))
	}
	peer := distance{echoes: slices.Concat(earlier[max(0, len(earlier)+1-echoesKept):], []time.Duration{took}), heardAt: time.Now()}
	if least := slices.Min(peer.echoes); least >= sameSite {
		peer.roundTrip = min(least, longestRoundTrip)
	}
	d.peers[addr] = peer
	var farthest time.Duration
	for _, p := range d.peers {
		if peer.heardAt.Sub(p.heardAt) < forgetAfter {
			farthest = max(farthest, p.roundTrip)
		}
	}
	d.farthest.Store(int64(farthest))
	farthestPeer.Set(farthest.Seconds())
	return len(peer.echoes) >= leastEchoes
}

func (p distance) wantsEcho() bool {
	return time.Since(p.heardAt) >= steadyEchoes || p.echoes[len(p.echoes)-1] >= p.roundTrip+sameSite || len(p.echoes) < echoesKept && p.roundTrip > 0
}

// echo sends one, unless the last is still on its way. A process is no distance from itself, however slow it is just now.
func (l *link) echo() {
	if l.local {
		return
	}
	if l.echoSent.CompareAndSwap(nil, new(time.Now())) {
		l.out.signal(kindEcho, 0)
	}
}

// SetStarved says whether this node is short of CPU.
func (s *Server) SetStarved(starved bool) { s.starved.Store(starved) }

// isStarved is false of an edge, which has no server.
func (s *Server) isStarved() bool { return s != nil && s.starved.Load() }

// appendEcho gives an echo a body of one byte if the node that returns it is starved.
func (s *Server) appendEcho(body []byte) []byte {
	if s.isStarved() {
		return append(body, 1)
	}
	return body
}

func (l *link) echoReturned(starved bool) {
	sent := l.echoSent.Swap(nil)
	if sent == nil {
		return
	}
	enough := l.distances.note(l.addr, time.Since(*sent), starved)
	if !enough {
		l.echo()
	}
}
