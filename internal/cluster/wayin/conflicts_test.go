package wayin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The nodes could serve, but nothing shows whether any client can reach them.
func TestTheAllowanceStandsAfterTheOnlyEdgeHasGoneUntilSomebodyReportsAtANode(t *testing.T) {
	inCluster(t, 3, func(c *cluster) {
		c.startEdge("a", busy)
		time.Sleep(10 * time.Second)
		c.kill("a")
		c.want(false, 2*time.Second, 10*time.Minute, "its clients may be waiting")
		c.set("node0", busy)
		c.want(true, 5*time.Second, time.Minute, "a client uses a node")
	})
}

func TestTheAllowanceRunsADayAfterTheOnlyEdgeHasGoneForGood(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		c.startEdge("a", busy)
		time.Sleep(10 * time.Second)
		c.kill("a")
		c.want(false, 24*time.Hour-time.Minute, time.Second, "within the day")
		c.want(true, time.Minute+time.Second, time.Second, "after the day")
	})
}

// The only edge is killed, and its port refuses from then on. In one history its clients have gone with it. In the other they
// keep their reports, and deliver them when it is back. The nodes have heard and found the same until then.
func TestAnEdgeThatHasGoneForGoodIsTheTwinOfOneThatItsClientsAwait(t *testing.T) {
	const outage = 10 * time.Minute
	run := func(returns bool) (known []string) {
		inCluster(t, 1, func(c *cluster) {
			c.startEdge("a", busy)
			time.Sleep(10*time.Second + time.Millisecond)
			c.kill("a")
			c.recording.Store(true)
			if returns {
				time.AfterFunc(outage+time.Second, func() { c.startEdge("a", busy) })
			}
			c.want(false, 2*time.Second, outage-time.Second, "its clients may be waiting")
			for input := range c.inputs.Range {
				known = append(known, fmt.Sprint(input))
			}
			c.want(returns, 5*time.Second, 5*time.Second, "after the outage")
		})
		slices.Sort(known)
		return known
	}
	if gone, awaited := run(false), run(true); len(gone) == 0 || !slices.Equal(gone, awaited) {
		t.Error("the two histories can be told apart")
	}
}
