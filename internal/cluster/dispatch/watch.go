package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// A node is polled this often: while a shard in use on it has no live leader, while it has a shard in use, and otherwise.
	pollUrgent = 50 * time.Millisecond
	pollInUse  = 250 * time.Millisecond
	pollIdle   = time.Second
	// Reads touch every node, and try another copy by themselves. So the polls that only they cause are spaced
	// by pollPerNode times the number of nodes, and a process makes no more of them in a large cluster than in one of six.
	pollPerNode = pollInUse / 6
	// pollWidely is for the nodes that are asked only because the clock is in doubt.
	pollWidely = 500 * time.Millisecond
	// pollGap keeps a crowd of failing proposals from making a crowd of polls.
	pollGap = 10 * time.Millisecond
	// inUseFor is how long a shard counts as in use after it was last read. It also does while a call to its leader is slow or fails.
	inUseFor = 10 * time.Second
	// suspectAfter is how long a poll may go unanswered, beyond the round trip, before its node is ranked last, and another way to it is sought.
	suspectAfter = 200 * time.Millisecond
	// clockPeers is how many live nodes a process compares clocks and maps with, even when idle.
	clockPeers = 4
)

// contact is what is known of one node.
type contact struct {
	health  *Health // the last answer, or nil
	askedAt time.Time
	heardAt time.Time
	waiting bool
	failed  bool
	// roundTrip is as it was at the last poll.
	roundTrip time.Duration
	// stranger means that its last answer came from another cluster.
	stranger bool
	// located means that onThisMachine has been asked for.
	located, onThisMachine bool
}

func (n *contact) suspect(now time.Time) bool {
	return n.failed || n.waiting && now.Sub(n.askedAt) > suspectAfter+n.roundTrip
}

func (c *Client) contact(addr string) *contact {
	if c.contacts[addr] == nil {
		c.contacts[addr] = new(contact)
	}
	return c.contacts[addr]
}

// Heard returns a node's last answer and its time, or nil.
func (c *Client) Heard(addr string) (*Health, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.contact(addr).health, c.contact(addr).heardAt
}

// Suspects returns the nodes whose last poll has failed, or is overdue.
func (c *Client) Suspects() (nodes []Node) {
	all, now := c.Nodes(), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range all {
		if n := c.contacts[node.Addr]; n != nil && n.suspect(now) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Reached reports whether any other node has answered yet.
func (c *Client) Reached() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reached
}

// Estranged returns an error if none of the map's nodes answers, and another cluster has taken the address of one, as after a restore.
// While some answer, it is Superseded.
func (c *Client) Estranged() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.layout == nil {
		return nil
	}
	for _, node := range c.layout.Nodes {
		switch n := c.contact(node.Addr); {
		case !n.failed:
			return c.superseded()
		case n.stranger:
			err = apierr.New(apierr.Unavailable, "node %s now belongs to another cluster; restart this edge to serve that one", node.Addr)
		}
	}
	return err
}

// Refresh polls the nodes in the background.
func (c *Client) Refresh(addrs ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		c.pollIfDue(addr, time.Now(), pollGap)
	}
}

func (c *Client) watch() {
	c.findCluster()
	next := time.NewTimer(0)
	defer next.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-next.C:
		case <-c.stirred:
		}
		next.Reset(skew.UntilNext(c.pollRound(time.Now())))
	}
}

// stir notes the use of a group or of the hub, which is then polled for a while. It needs mu.
func (c *Client) stir(usedAt *time.Time) {
	now := time.Now()
	if now.Sub(*usedAt) > inUseFor {
		c.wakeWatch()
	}
	*usedAt = now
}

func (c *Client) wakeWatch() {
	select {
	case c.stirred <- struct{}{}:
	default:
	}
}

// pollRound returns how often it should run.
func (c *Client) pollRound(now time.Time) (again time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.layout == nil { // The client was closed before it found its cluster.
		return pollIdle
	}
	again = pollIdle
	wantsHub := c.tendHub(now)
	if wantsHub {
		again = pollInUse
	}
	for number, lead := range c.leaders {
		group := c.layout.Group(number)
		if group == nil || lead.troubled == 0 && now.Sub(lead.usedAt) > inUseFor {
			continue
		}
		again = pollUrgent
		every := pollInUse
		if lead.troubled == 0 {
			every = max(every, time.Duration(len(c.layout.Nodes))*pollPerNode)
		}
		if n := c.contacts[lead.addr]; n == nil || n.suspect(now) || !n.health.copyOf(number).Leads {
			every /= pollInUse / pollUrgent
		}
		for _, r := range group.Replicas() {
			c.pollIfDue(c.layout.Node(r.Node()).Addr, now, every)
		}
	}
	c.pollClockPeers(now)
	if !c.clock.Trusted() {
		return pollUrgent
	}
	return again
}

// pollClockPeers polls the next few live nodes around the ring, and judges the clock.
//
// Neighbours may share a wrong time server. So they only confirm a clock that is trusted already, and only while all of them
// agree with it and trust their own. Otherwise every node is asked. Doubt thus spreads back through any run of wrong clocks.
func (c *Client) pollClockPeers(now time.Time) {
	nodes, every, doubt := c.layout.Nodes, pollIdle, !c.clock.Trusted()
	if doubt {
		every = pollInUse
	}
	self := slices.IndexFunc(nodes, func(n Node) bool { return n.Addr == c.config.Self })
	start, live, peers := self, 0, len(nodes)-1
	if self < 0 {
		start, peers = c.spread%len(nodes), len(nodes)
	}
	awaited := 0
	for i := 1; i <= peers && (live < clockPeers || doubt); i++ {
		addr := nodes[(start+i)%len(nodes)].Addr
		if live == clockPeers {
			every = max(every, pollWidely)
		}
		c.pollIfDue(addr, now, every)
		n := c.contact(addr)
		agrees, compared := c.clock.Agrees(addr)
		if !compared && n.waiting && !n.failed && now.Sub(n.askedAt) < skew.MaxRoundTrip {
			awaited++
		}
		if !n.suspect(now) {
			live++
			doubt = doubt || compared && (!agrees || n.health != nil && !n.health.ClockTrusted)
		}
	}
	if live == 0 { // every node in the map may have been replaced
		for _, addr := range c.config.Seeds {
			c.pollIfDue(addr, now, pollIdle)
		}
	}
	c.clock.Await(awaited)
	c.clock.Judge(self >= 0, peers)
}

func (c *Client) pollIfDue(addr string, now time.Time, every time.Duration) {
	n := c.contact(addr)
	// The slack keeps a poll that is due on this round from slipping to the next.
	if n.waiting || now.Sub(n.askedAt) < every-every/10 || c.ctx.Err() != nil {
		return
	}
	n.waiting, n.askedAt, n.roundTrip = true, now, c.config.Peers.RoundTrip(addr)
	c.running.Go(func() {
		_, err := c.poll(c.ctx, addr)
		c.mu.Lock()
		defer c.mu.Unlock()
		n.waiting, n.failed = false, err != nil
		if err != nil {
			c.lastErr = err
		}
	})
}

// strangerError is the failure of a poll that another cluster has answered.
type strangerError struct{ error }

func (e strangerError) Unwrap() error { return e.error }

// poll asks one node how it is, and learns from the answer.
func (c *Client) poll(ctx context.Context, addr string) (*Health, error) {
	var request Poll
	if m, _ := c.Map(); m != nil {
		request.Cluster, request.Version = m.Cluster, m.Version
		// An empty node joins the cluster of a caller that names itself, and a seed may be a member no longer.
		if m.NodeAt(addr) != nil {
			request.From = c.config.Self
		}
	}
	start := time.Now()
	overdue := time.AfterFunc(suspectAfter+c.config.Peers.RoundTrip(addr), func() { c.config.Peers.Doubt(addr) })
	health, err := rpc.Ask[Health](ctx, c.config.Peers, addr, MethodPoll, request)
	overdue.Stop()
	if errors.Is(err, rpc.ErrOldServer) {
		health, err = c.pollEarlierRelease(ctx, addr, request.Cluster)
	}
	if err != nil {
		return nil, err
	}
	roundTrip := time.Since(start)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.learn(health.Map)
	c.noteSuccessor(addr, health)
	n := c.contact(addr)
	n.stranger = c.layout == nil || health.Cluster != c.layout.Cluster
	if n.stranger {
		return nil, strangerError{apierr.New(apierr.Unavailable, "node %s belongs to another cluster", addr)}
	}
	if addr != c.config.Self && c.layout.NodeAt(addr) != nil {
		c.reached = true
		c.clock.Compare(addr, time.UnixMicro(health.WallMicros), roundTrip)
	}
	n.health, n.heardAt = health, time.Now()
	for _, state := range health.Copies {
		if lead := c.leader(state.Group); state.Leads && state.Term >= lead.term {
			c.crown(lead, addr)
			lead.term = state.Term
		}
	}
	c.seekUnseenLeaders(health)
	return health, nil
}
