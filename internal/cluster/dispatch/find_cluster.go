package dispatch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// A silent seed is waited for this long: if the cluster that the others show lists it, and otherwise.
	// The second is longer, because such a seed may be the only one that knows the process's own cluster.
	memberPatience = 500 * time.Millisecond
	seedPatience   = 5 * time.Second
	// explainEvery is how often a process that refuses the clusters of its seeds says why.
	explainEvery = 5 * time.Second
)

// findCluster returns once the client has a map, or is closed. The client stays with that cluster for good.
func (c *Client) findCluster() {
	explain := rate.Sometimes{Interval: explainEvery}
	for c.Cluster() == 0 {
		seen, silence := c.askSeeds()
		m, refusal := c.choose(seen)
		c.mu.Lock()
		c.learn(m)
		c.lastErr = cmp.Or(refusal, silence, c.lastErr)
		c.mu.Unlock()
		if refusal != nil {
			explain.Do(func() { slog.Warn("this process has no cluster, and serves nothing", "why", refusal) })
		}
		if m == nil && !sleep.For(c.ctx, pollUrgent) {
			return
		}
	}
}

var errOnlyTrial = errors.New("only a trial restore answers. Correct this edge's --peers, or start it with --serve-trial if it is meant for the trial")

// choose keeps an edge out of a trial unless it was started for one. Its peers cannot show that, as the trial may run on
// all the machines that its cluster once had.
func (c *Client) choose(seen placement.Sightings) (*placement.Map, error) {
	m, err := seen.Choose(c.config.Self, c.config.Seeds)
	if m != nil && m.Lineage.Trial && c.config.Self == "" && !c.config.ServeTrial {
		return nil, errOnlyTrial
	}
	return m, err
}

// askSeeds returns the seeds' maps, and the failure of one that gave none.
func (c *Client) askSeeds() (seen placement.Sightings, silence error) {
	ctx, cancel := context.WithTimeout(c.ctx, seedPatience)
	defer cancel()
	type answer struct {
		seed   string
		health *Health
		err    error
	}
	seeds := c.config.Seeds
	answers := make(chan answer, len(seeds))
	for _, seed := range seeds {
		c.running.Go(func() {
			health, err := rpc.Ask[Health](ctx, c.config.Peers, seed, MethodPoll, Poll{})
			answers <- answer{seed, health, err}
		})
	}
	seen = placement.Sightings{}
	overdue := time.Tick(memberPatience)
	for awaited := len(seeds); awaited > 0; {
		select {
		case a := <-answers:
			awaited--
			silence = cmp.Or(silence, a.err)
			if a.err == nil && a.health.Map != nil {
				seen[a.seed] = a.health.Map
			}
		case <-overdue:
			if m, _ := c.choose(seen); m != nil && seen.HasAll(m, seeds) {
				return seen, silence
			}
		}
	}
	return seen, silence
}
