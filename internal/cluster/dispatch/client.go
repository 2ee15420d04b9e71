// Package dispatch lets any process, a node or a stateless edge, reach the shards.
// It learns the map, the leaders and the nodes' health by polling the nodes
// that it is using. All of that is only a hint: Raft decides who may answer.
package dispatch

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/skew"
	"example.com/freezeframe/internal/lib/apierr"
)

// A failed proposal is tried again after a pause that doubles from firstRetry to lastRetry, or when a new leader is seen.
const (
	firstRetry = 5 * time.Millisecond
	lastRetry  = 80 * time.Millisecond
)

// slowCall is when a call to a leader starts the polling of its group, as a failed call does. It is well
// before an election can end. While calls succeed there is nothing to learn, and polls would outnumber an edge's entries.
const slowCall = 150 * time.Millisecond

// Node is a member of the cluster.
type Node = placement.Node

// Config says how a Client finds the cluster.
type Config struct {
	Peers *rpc.Client
	// Seeds are the peer addresses of some nodes. One that answers is enough.
	Seeds []string
	// ServeTrial lets an edge take a trial restore for its cluster.
	ServeTrial bool
	// Now is the wall clock. The default is time.Now.
	Now func() time.Time
	// Self is the process's own peer address, if it is a node, and Map the last map that it knew.
	Self string
	Map  *placement.Map
}

// Client routes to shards.
type Client struct {
	config  Config
	clock   *skew.Monitor
	spread  int           // has edges compare clocks with different nodes
	stirred chan struct{} // wakes watch when a group comes into use
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	layout   *placement.Map // nil until a node has answered
	changed  chan struct{}  // closed when layout is replaced
	contacts map[string]*contact
	leaders  map[uint32]*leader
	hub      hubChoice
	// successorAt is a member's address that a cluster restored from this one has taken, or empty. See successor.go.
	successorAt string
	reached     bool
	lastErr     error
}

// leader is the latest claim to lead a group, or failing that a guess.
type leader struct {
	addr string
	term uint64
	// usedAt is when the group was last read, and troubled counts the calls to its leader that are slow or being repeated.
	usedAt   time.Time
	troubled int
	// reign ends when another node is seen to lead, so that calls to a paused leader are abandoned.
	reign context.Context
	end   context.CancelFunc
}

// New starts a client. It knows no shards until Wait would return.
func New(config Config) *Client {
	if config.Now == nil {
		config.Now = time.Now
	}
	start := time.Now()
	c := &Client{
		config:   config,
		clock:    skew.NewMonitor(config.Now, func() time.Duration { return time.Since(start) }),
		hub:      newHubChoice(start),
		changed:  make(chan struct{}),
		stirred:  make(chan struct{}, 1),
		contacts: map[string]*contact{},
		leaders:  map[uint32]*leader{},
		spread:   rand.IntN(math.MaxInt32),
		lastErr:  apierr.New(apierr.Unavailable, "no node has answered"),
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.Learn(config.Map)
	config.Peers.AllowDetours(c.Addresses)
	c.running.Go(c.watch)
	return c
}

// Close stops the polling.
func (c *Client) Close() error {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
	return nil
}

// Closed reports whether Close has been called. Every proposal then fails at once.
func (c *Client) Closed() bool { return c.ctx.Err() != nil }

// Shards returns the number of shards that run, which grows with the cluster, or 0 before the map is known.
func (c *Client) Shards() int {
	if m, _ := c.Map(); m != nil {
		return m.RunningShards()
	}
	return 0
}

// FoundingShards returns the number of shards that the cluster was founded with, or 0 before the map is known.
// It never changes, not even in a restored cluster, so keys may be hashed over it.
func (c *Client) FoundingShards() int {
	if m, _ := c.Map(); m != nil {
		return m.FoundingShards()
	}
	return 0
}

// Cluster returns the cluster's id, or 0 before the map is known.
func (c *Client) Cluster() uint64 {
	if m, _ := c.Map(); m != nil {
		return m.Cluster
	}
	return 0
}

// Nodes returns the members of the cluster. The caller must not change the slice.
func (c *Client) Nodes() []Node {
	if m, _ := c.Map(); m != nil {
		return m.Nodes
	}
	return nil
}

// Addresses returns the members' peer addresses.
func (c *Client) Addresses() []string { return addresses(c.Nodes()) }

func addresses(nodes []Node) []string {
	all := make([]string, len(nodes))
	for i, n := range nodes {
		all[i] = n.Addr
	}
	return all
}

// ClockTrusted reports whether this process's wall clock agrees with most nodes' and has not just jumped.
func (c *Client) ClockTrusted() bool { return c.clock.Trusted() }

// TrustedNow returns the time in Unix ms, or 0 if the clock is not trusted.
func (c *Client) TrustedNow() int64 {
	// The clock is read before it is judged, so that a jump in between is noticed.
	if now := c.config.Now().UnixMilli(); c.ClockTrusted() {
		return now
	}
	return 0
}

// ClockSteadyFor returns for how long this process's wall clock has not jumped.
func (c *Client) ClockSteadyFor() time.Duration { return c.clock.SteadyFor() }

// Replicas returns the peer addresses of a shard's copies, best first: the
// live leader, followers that are current, those catching up or slow, and suspects.
func (c *Client) Replicas(shard uint32) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs := c.rank(shard)
	if len(addrs) > 0 {
		c.stir(&c.leader(shard).usedAt)
	}
	return addrs
}

// Quick leaves out the nodes that the map calls slow, unless all are. It does not change addrs, and may return it. A nil client knows of none.
func (c *Client) Quick(addrs []string) []string {
	if c == nil {
		return addrs
	}
	m, _ := c.Map()
	if m == nil || !m.HasSlow() {
		return addrs
	}
	if quick := slices.DeleteFunc(slices.Clone(addrs), m.SlowAt); len(quick) > 0 {
		return quick
	}
	return addrs
}

// Led reports whether a node has said that it leads a shard, and still answers its polls, if only slowly.
func (c *Client) Led(shard uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	addr := c.leader(shard).addr
	n := c.contacts[addr]
	return n != nil && !c.isLost(addr, time.Now()) && n.health.copyOf(shard).Leads
}

// following returns how a call has its group's nodes polled closely, and how it ends that. begin may be repeated, and does nothing after end.
func (c *Client) following(group uint32) (begin, end func()) {
	count := func(change int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.leader(group).troubled += change
	}
	var once sync.Once
	begun := false
	begin = func() {
		once.Do(func() {
			begun = true
			count(1)
			c.wakeWatch()
		})
	}
	return begin, func() {
		once.Do(func() {})
		if begun {
			count(-1)
		}
	}
}

func (c *Client) rank(shard uint32) []string {
	if c.layout == nil || c.layout.Group(shard) == nil {
		return nil
	}
	now, group, lead := time.Now(), c.layout.Group(shard), c.leader(shard)
	var addrs []string
	ranks := make(map[string]int, placement.Copies+1)
	for _, r := range group.Replicas() {
		addr := c.layout.Node(r.Node()).Addr
		addrs = append(addrs, addr)
		contact := c.contact(addr)
		switch {
		case contact.suspect(now):
			ranks[addr] = 3
		case contact.health == nil && r == group.Joining, contact.health != nil && !contact.health.copyOf(shard).Current:
			ranks[addr] = 2
		case c.layout.Node(r.Node()).Slow:
			ranks[addr] = 2
		case addr != lead.addr:
			ranks[addr] = 1
		}
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return addrs
}

func (c *Client) leader(group uint32) *leader {
	l := c.leaders[group]
	if l == nil {
		l = new(leader)
		l.reign, l.end = context.WithCancel(c.ctx)
		c.leaders[group] = l
	}
	return l
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// Propose has a shard apply the command, and returns the result once a majority
// has it on disk. It does not keep command. When a leader fails, the command is
// sent to the next and may be applied twice. The error is apierr.Overloaded at
// once, or apierr.Unavailable when ctx ends.
func (c *Client) Propose(ctx context.Context, shard uint32, command []byte) ([]byte, error) {
	return c.propose(ctx, rpc.Bulk, MethodPropose, shard, command)
}

// ProposePatiently is Propose for one of a round of commands to all shards. Those for one node share a packet, and so do their answers.
func (c *Client) ProposePatiently(ctx context.Context, shard uint32, command []byte) ([]byte, error) {
	return c.propose(ctx, rpc.Patient, MethodPropose, shard, command)
}

// ProposeNow is Propose for a caller who can do nothing until it returns. The command
// does not wait for others to share its packets and fsyncs, so it costs several times the CPU.
func (c *Client) ProposeNow(ctx context.Context, shard uint32, command []byte) ([]byte, error) {
	return c.propose(ctx, rpc.Bulk, MethodProposeNow, shard, command)
}

func (c *Client) propose(ctx context.Context, class rpc.Class, method string, shard uint32, command []byte) ([]byte, error) {
	if err := multiraft.CheckCommand(command); err != nil {
		return nil, err
	}
	body := bodies.Get().(*[]byte)
	defer bodies.Put(body)
	*body = AppendProposal((*body)[:0], 0, shard, command)
	var result []byte
	err := c.atLeader(ctx, shard, func(ctx context.Context, addr string) (err error) {
		binary.LittleEndian.PutUint64(*body, c.Cluster()) // the map may have come since the call began
		result, err = c.config.Peers.CallAs(ctx, class, addr, method, *body)
		return err
	})
	return result, err
}

// atLeader repeats try on the group's likely leader for as long as it is unavailable.
func (c *Client) atLeader(ctx context.Context, group uint32, try func(ctx context.Context, addr string) error) error {
	var last error = apierr.New(apierr.Unavailable, "its leader did not answer")
	follow, unfollow := c.following(group)
	defer unfollow()
	for pause := firstRetry; ctx.Err() == nil && c.ctx.Err() == nil; pause = min(2*pause, lastRetry) {
		addrs, likely, reign := c.aim(group)
		if len(addrs) == 0 && c.Shards() > 0 {
			return apierr.New(apierr.Unavailable, "this process has not heard of shard %d yet", group)
		}
		if len(addrs) > 0 {
			attempt, cancel := context.WithCancel(ctx)
			release := context.AfterFunc(reign, func() { time.AfterFunc(c.grace(likely), cancel) })
			slow := time.AfterFunc(slowCall+c.WriteTrips(), follow)
			err := try(attempt, likely)
			slow.Stop()
			abandoned := attempt.Err() != nil
			release()
			cancel()
			if err == nil || !abandoned && !apierr.Is(err, apierr.Unavailable) {
				return err
			} else if !abandoned {
				last = err
				follow()
				c.Refresh(addrs...)
			}
		}
		select {
		case <-ctx.Done():
		case <-reign.Done():
		case <-time.After(pause):
		}
	}
	return apierr.New(apierr.Unavailable, "%s is out of reach: %v", placement.GroupName(group), last)
}

// grace is how long a call goes on after its node has lost the leadership: until that node would be a suspect.
// A live one still answers for what it took. Sent again, a first report would count as a duplicate.
func (c *Client) grace(addr string) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch n := c.contacts[addr]; {
	case n == nil || n.failed:
		return 0
	case n.waiting:
		return suspectAfter + n.roundTrip - time.Since(n.askedAt)
	}
	return suspectAfter + c.WriteTrips()
}

// WriteTrips is what distance adds to a proposal: the way to the leader, the commit, and a follower's word that it knows of that.
func (c *Client) WriteTrips() time.Duration { return 3 * c.config.Peers.Farthest() }

// aim returns the group's nodes, the one to propose to, and the reign of that choice.
// A leader that is slow or behind is still the only node that can take a proposal.
func (c *Client) aim(group uint32) (addrs []string, likely string, reign context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs = c.rank(group)
	if len(addrs) == 0 {
		return nil, "", c.ctx
	}
	lead := c.leader(group)
	if !slices.Contains(addrs, lead.addr) || c.contact(lead.addr).failed {
		c.crown(lead, addrs[0])
	}
	return addrs, lead.addr, lead.reign
}

func (c *Client) crown(lead *leader, addr string) {
	if lead.addr != addr {
		lead.end()
		lead.addr = addr
		lead.reign, lead.end = context.WithCancel(c.ctx)
	}
}
