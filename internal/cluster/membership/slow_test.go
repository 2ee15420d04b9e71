package membership_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/lib/cpuspeed"
)

func TestASlowNodeHandsOverItsLeadsAndKeepsItsVote(t *testing.T) {
	t.Parallel()
	var starved atomic.Pointer[node]
	c := newCluster(t, 3, 6, func(n *node, config *membership.Config) {
		config.Speed = func() cpuspeed.Speed {
			if starved.Load() == n {
				return cpuspeed.Speed{Best: 0.1, Median: 0.1}
			}
			return cpuspeed.Speed{Best: 1, Median: 1}
		}
	})
	slow, others := c.nodes[0], c.nodes[1:]
	c.eventually(func() error {
		if len(slow.host.Leading()) == 0 {
			return fmt.Errorf("%s leads nothing", slow.name)
		}
		return nil
	})
	stop := c.load()
	starved.Store(slow)
	c.eventually(func() error {
		if n := c.status().Nodes[0]; !n.Slow || !n.Ready || n.SpeedPercent != 10 || len(slow.host.Leading()) > 0 {
			return fmt.Errorf("it leads %v, and its status is %+v", slow.host.Leading(), n)
		}
		copies := c.route.Replicas(0)
		if quick := c.route.Quick(copies); copies[2] != slow.name || !slices.Equal(quick, copies[:2]) {
			return fmt.Errorf("the copies are ranked %v, and the quick ones are %v", copies, quick)
		}
		return nil
	})
	stop()

	// It still counts toward a majority.
	c.kill(others[0])
	c.write(20)
	c.start(others[0])
	c.ready(c.nodes...)
	c.verify()
}
