package rpc

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

// A link between two processes can break while both are well. No election ends such a fault, since a leader that its
// followers hear stays the leader. So a client that cannot reach a node goes through another one, in a tunnel. This happens
// beneath the calls, so every write, poll and stream has that second way, and none of them needs to know of it.
//
// Silence alone does not tell a broken link from a node that is dead, paused or busy. So a client that doubts its way to a
// node sends an echo along it, and then along other ways. It changes ways only if the node answers on another, and still
// does not on the one in use. The calls that wait on the old way then fail, and their callers repeat them on the new one.
//
// Raft's messages take the same way. A majority is enough for a write, but a new copy must hear the leader, and one that restarts both peers.

const (
	// direct stands for no node in between.
	direct = ""
	// headStart is how long the way in use has to answer before others are tried, and again after one of those has answered.
	headStart = 100 * time.Millisecond
	// A search tries up to mostDetours nodes, one each headStart.
	mostDetours = 3
	// While searches find nothing, the pause between them doubles from firstPause to longestPause.
	// Otherwise a dead node or a partition would cost the others a steady stream of handshakes.
	firstPause, longestPause = time.Second, 8 * time.Second
	// shortestPause is for a node that is probably alive. It leaves a ticket the time to store its verdict there.
	shortestPause = 250 * time.Millisecond
	// The direct link is used again once it has returned mendedAfter echoes in a row, which are mendCheck apart.
	mendedAfter, mendCheck = 3, time.Second
	// drainFor is how long the calls on a detour that is no longer needed have to finish.
	drainFor = time.Minute
)

var errBrokenLink = errors.New("the link to it is broken, and the next call takes another way")

// way is how a client reaches one node. The zero value is a direct link that is not in doubt.
type way struct {
	via       string
	searching bool
	// lostAt is when the last search ended, if it found nothing, and pause is how long the next must wait.
	lostAt time.Time
	pause  time.Duration
}

// AllowDetours lets the client reach any of the members through another. If the process is a node, it does the same for others.
func (c *Client) AllowDetours(members func() []string) {
	c.listMembers.Store(&members)
	if c.config.Local != nil {
		c.config.Local.ownClient.Store(c)
	}
}

// members returns the addresses of the cluster's nodes other than this process.
func (c *Client) members() []string {
	list := c.listMembers.Load()
	if list == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone((*list)()), c.isLocal)
}

func (c *Client) isLocal(addr string) bool {
	return c.config.Local != nil && c.config.Local.addr == addr
}

func (c *Client) wayTo(addr string) way {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.ways[addr]
}

// Doubt has the client look for another way to a node, in the background. A call or message whose connection fails does that by itself,
// but a silent connection takes seconds to fail. So call it when an answer that should be quick is overdue.
func (c *Client) Doubt(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	inUse := c.ways[addr]
	if inUse.searching || c.pauses(addr, inUse) || c.listMembers.Load() == nil {
		return
	}
	c.ways[addr] = way{via: inUse.via, searching: true}
	go c.chooseAgain(addr, inUse)
}

// Seek is Doubt for a node that others seem to hear. It cuts short the pause after a search that failed.
func (c *Client) Seek(addr string) {
	c.mu.Lock()
	w := c.ways[addr]
	w.pause = min(w.pause, shortestPause)
	c.ways[addr] = w
	c.mu.Unlock()
	c.Doubt(addr)
}

func (c *Client) chooseAgain(addr string, before way) {
	via, found := c.search(addr, before.via)
	if via != before.via {
		c.turn(addr, via)
		c.abandon(addr, before.via)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	after := way{via: c.ways[addr].via}
	if !found {
		after.lostAt, after.pause = time.Now(), firstPause
		if c.stillLost(addr, before) {
			after.pause = min(2*before.pause, longestPause)
		}
	}
	c.ways[addr] = after
}

// stillLost reports whether a node has returned no echo since a search for it failed.
func (c *Client) stillLost(addr string, w way) bool {
	return w.lostAt.After(c.distances.to(addr).heardAt)
}

func (c *Client) pauses(addr string, w way) bool {
	return c.stillLost(addr, w) && time.Since(w.lostAt) < w.pause
}

// search returns a way on which the node answers, and prefers the one in use. If there is none, it returns
// the direct link, which is the first to show that a node is back.
func (c *Client) search(addr, inUse string) (via string, found bool) {
	members := c.members()
	if !slices.Contains(members, addr) {
		return direct, false
	}
	via, found = c.firstToAnswer(addr, c.candidates(members, addr, inUse))
	if !found || via == inUse {
		return via, found
	}
	// The node may have come back from a restart or a pause at just this moment, so the way in use gets one more try.
	ctx, cancel := context.WithTimeout(c.ctx, redialAfter+headStart+c.RoundTrip(addr))
	defer cancel()
	sleep.For(ctx, redialAfter)
	if c.answers(ctx, addr, inUse) {
		return inUse, true
	}
	return via, true
}

// firstToAnswer tries the ways, of which one is direct, in order. Each begins when the one before has failed, or has had its head start.
func (c *Client) firstToAnswer(addr string, untried []string) (via string, found bool) {
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout+c.Farthest())
	defer cancel()
	type outcome struct {
		via      string
		answered bool
	}
	outcomes, open, detours := make(chan outcome, len(untried)), 0, len(untried)-1
	for len(untried) > 0 || open > 0 {
		var nextIsDue <-chan time.Time
		if len(untried) > 0 {
			next := untried[0]
			go func() { outcomes <- outcome{next, c.answers(ctx, addr, next)} }()
			untried, open, nextIsDue = untried[1:], open+1, time.After(headStart+c.RoundTrip(addr))
		}
		select {
		case <-nextIsDue:
		case o := <-outcomes:
			if o.answered {
				return o.via, true
			}
			open--
			if o.via == direct {
				continue
			}
			// If no other node reaches it either, it is down. To wait on for a silent direct link would only put off the next search.
			detours--
			if detours == 0 {
				return direct, false
			}
		}
	}
	return direct, false
}

// candidates returns the ways to try, in order. A near node comes first, and one that is in doubt itself is left out.
// The rest is left to chance, so that repeated searches try every node, and edges spread over them.
func (c *Client) candidates(members []string, addr, inUse string) []string {
	sound := slices.DeleteFunc(members, func(member string) bool {
		w := c.wayTo(member)
		return member == addr || member == inUse || w.via != direct || w.searching || c.pauses(member, w)
	})
	rand.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
	if len(sound) > 0 {
		near := slices.Index(sound, c.Nearest(sound)[0])
		sound[0], sound[near] = sound[near], sound[0]
	}
	return append(slices.Compact([]string{inUse, direct}), sound[:min(len(sound), mostDetours)]...)
}

// answers reports whether a node returns an echo on one way.
func (c *Client) answers(ctx context.Context, addr, via string) bool {
	_, err := c.link(linkKey{addr, via, Small}).call(ctx, kindEcho, "", nil)
	return err == nil
}

// turn has all later calls to a node take a way.
func (c *Client) turn(addr, via string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.ways[addr]
	if before.via == via {
		return
	}
	c.ways[addr] = way{via: via, searching: before.searching}
	if via == direct {
		slog.Info("calls to a node go directly again", "node", addr)
		return
	}
	slog.Warn("the link to a node is broken, so calls to it go through another", "node", addr, "through", via)
	go c.awaitMending(addr, via)
}

// awaitMending ends a detour once the direct link works again.
func (c *Client) awaitMending(addr, via string) {
	for inARow := 0; inARow < mendedAfter; {
		if !sleep.For(c.ctx, mendCheck) || c.wayTo(addr).via != via {
			return
		}
		inARow++
		if !c.answers(c.ctx, addr, direct) {
			inARow = 0
		}
	}
	c.turn(addr, direct)
	if sleep.For(c.ctx, drainFor) && c.wayTo(addr).via != via {
		c.abandon(addr, via)
	}
}

// abandon ends the connections of a way, and so fails the calls that wait on it.
func (c *Client) abandon(addr, via string) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, class := range []Class{Small, Bulk} {
		if l := c.links[linkKey{addr, via, class}]; l != nil {
			l.fail(errBrokenLink)
		}
	}
}
