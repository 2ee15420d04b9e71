// Package balancer stands in for the load balancer in front of a large cluster: it takes servers that have stopped answering out of turn.
package balancer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// CheckEvery is the time between a server's health checks.
	CheckEvery = time.Second
	// A node that fails so many checks in a row is taken out.
	failedChecks = 2
)

// Nodes hands out a client of the nodes that are in turn. It is safe for concurrent use.
type Nodes struct {
	config apiclient.Config
	inTurn atomic.Pointer[clients]
	turn   atomic.Uint64
}

// clients has one client of some nodes together, and one of each alone.
type clients struct {
	together *apiclient.Client
	alone    []*apiclient.Client
}

func newClients(config apiclient.Config, urls []string) *clients {
	config.URLs = urls
	c := &clients{together: apiclient.New(config)}
	for _, url := range urls {
		config.URLs = []string{url}
		c.alone = append(c.alone, apiclient.New(config))
	}
	return c
}

func (c *clients) close() {
	c.together.Close()
	for _, one := range c.alone {
		one.Close()
	}
}

// NewNodes begins with all the nodes in turn.
func NewNodes(config apiclient.Config) *Nodes {
	n := &Nodes{config: config}
	n.inTurn.Store(newClients(config, config.URLs))
	return n
}

// Client returns the client for the next call. It tries another node when one is slow or refuses.
func (n *Nodes) Client() *apiclient.Client { return n.inTurn.Load().together }

// Single returns a client of just the node whose turn it is.
func (n *Nodes) Single() *apiclient.Client {
	alone := n.inTurn.Load().alone
	return alone[n.turn.Add(1)%uint64(len(alone))]
}

// Close drops the idle connections.
func (n *Nodes) Close() { n.inTurn.Load().close() }

// Use puts just these nodes in turn.
func (n *Nodes) Use(urls []string) { n.inTurn.Swap(newClients(n.config, urls)).close() }

// Watch checks the nodes until ctx ends, and keeps those in turn that are ready. It tells of each change.
// A cluster so small that a call tries all its nodes needs no balancer, and is left as it is.
func (n *Nodes) Watch(ctx context.Context, every time.Duration, changed func(urls []string)) {
	checker, all := apiclient.New(n.config), n.config.URLs
	defer checker.Close()
	if len(all) <= checker.Tries() {
		return
	}
	inTurn, failures := all, make([]int, len(all))
	for sleep.For(ctx, every) {
		var checks sync.WaitGroup
		for i, url := range all {
			checks.Go(func() {
				failures[i]++
				if checker.Ready(ctx, url) == nil {
					failures[i] = 0
				}
			})
		}
		checks.Wait()
		var ready []string
		for i, url := range all {
			if failures[i] < failedChecks {
				ready = append(ready, url)
			}
		}
		// With none ready, the tickets go on and find out why.
		if len(ready) > 0 && !slices.Equal(ready, inTurn) && ctx.Err() == nil {
			inTurn = ready
			n.Use(ready)
			changed(ready)
		}
	}
}
