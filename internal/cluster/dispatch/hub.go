package dispatch

import (
	"cmp"
	"context"
	"hash/maphash"
	"net"
	"slices"
	"time"
)

// An edge of a large cluster hands its traffic to one node, its hub (see package hub). This file chooses that node.

const (
	// HubsFrom is the number of nodes from which the further hop saves more than it costs.
	HubsFrom = 6
	// hubLostAfter is how long a hub may leave a poll unanswered. All that it holds is then sent again, so it is well
	// above suspectAfter. With the wait for the poll, it stays far below the silence that stops a gateway's clock.
	hubLostAfter = 700 * time.Millisecond
	// A node becomes the hub only if it has answered within heardWithin. One that is replaced while it lives has as long to finish.
	heardWithin = 2 * time.Second
)

// hubChoice is guarded by the client's lock.
type hubChoice struct {
	addr   string
	usedAt time.Time
	// seed spreads the edges over the nodes that are equally near, and those of a lost hub over the others.
	seed   maphash.Seed
	tenure context.Context
	end    context.CancelFunc
}

// newHubChoice counts the start as a use, since an edge then sends a heartbeat to every shard.
func newHubChoice(start time.Time) hubChoice {
	return hubChoice{usedAt: start, seed: maphash.MakeSeed(), end: func() {}}
}

// Hub returns an edge's hub, and a context that ends when the calls to it should be given up. The address is
// empty in a node, in a small cluster, and while no node is known to be fit, as it is at the first call in a while.
func (c *Client) Hub() (addr string, tenure context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wantsHub() {
		c.stir(&c.hub.usedAt)
	}
	return c.hub.addr, c.hub.tenure
}

// UsesHubs reports whether the process is an edge of a cluster that is large enough.
func (c *Client) UsesHubs() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wantsHub()
}

func (c *Client) wantsHub() bool {
	return c.config.Self == "" && c.layout != nil && len(c.layout.Nodes) >= HubsFrom
}

// tendHub reports whether a hub is wanted. It needs mu.
func (c *Client) tendHub(now time.Time) (wanted bool) {
	h, best := &c.hub, ""
	wanted = c.wantsHub() && now.Sub(h.usedAt) <= inUseFor
	if wanted {
		best = c.bestHub(now)
	}
	if best == h.addr {
		return wanted
	}
	if n := c.contacts[h.addr]; n == nil || c.isLost(h.addr, now) {
		h.end()
	} else {
		time.AfterFunc(heardWithin, h.end)
	}
	h.addr = best
	h.tenure, h.end = context.WithCancel(c.ctx)
	return wanted
}

func (c *Client) isLost(addr string, now time.Time) bool {
	n := c.contact(addr)
	return n.failed || n.waiting && now.Sub(n.askedAt) > hubLostAfter+c.config.Peers.RoundTrip(addr)
}

// bestHub polls the node that it prefers, and those that it would prefer if they were fit.
func (c *Client) bestHub(now time.Time) string {
	for _, addr := range c.byNearness() {
		n := c.contact(addr)
		if c.isLost(addr, now) || n.health != nil && n.health.Problem != "" {
			c.pollIfDue(addr, now, pollIdle)
			continue
		}
		c.pollIfDue(addr, now, pollInUse)
		if now.Sub(n.heardAt) > heardWithin {
			break
		}
		return addr
	}
	return ""
}

// byNearness puts a node on this machine first, as the hop to it takes nothing of the network. Slow nodes come last.
func (c *Client) byNearness() []string {
	addrs := addresses(c.layout.Nodes)
	for _, addr := range addrs {
		c.locate(addr)
	}
	hops := func(addr string) int {
		switch {
		case c.layout.SlowAt(addr):
			return 2
		case c.contact(addr).onThisMachine:
			return 0
		}
		return 1
	}
	peers, seed := c.config.Peers, c.hub.seed
	slices.SortFunc(addrs, func(a, b string) int {
		return cmp.Or(hops(a)-hops(b), cmp.Compare(peers.RoundTrip(a), peers.RoundTrip(b)), cmp.Compare(maphash.String(seed, a), maphash.String(seed, b)))
	})
	return addrs
}

// locate finds out once, in the background, whether a node is on this machine.
func (c *Client) locate(addr string) {
	n := c.contact(addr)
	if n.located || c.ctx.Err() != nil {
		return
	}
	n.located = true
	c.running.Go(func() {
		route, err := new(net.Dialer).DialContext(c.ctx, "udp", addr) // which sends nothing
		if err != nil {
			return
		}
		defer route.Close()
		from, to := route.LocalAddr().(*net.UDPAddr).IP, route.RemoteAddr().(*net.UDPAddr).IP
		c.mu.Lock()
		defer c.mu.Unlock()
		n.onThisMachine = to.IsLoopback() || to.Equal(from)
	})
}
