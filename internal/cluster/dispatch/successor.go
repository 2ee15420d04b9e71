package dispatch

import (
	"context"
	"log/slog"
	"time"

	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
)

// Nodes that are left running through a restore, or come back after it, may still be a majority of some shards.
// What they acknowledged would never reach the restored cluster. So a process stops serving once a member's address
// answers for a cluster that was restored from its own. A trial restore on other addresses stops nothing.
//
// A process polls only a few nodes, so it tells those who poll it where to look. Each goes by what it sees there
// itself, and so no rumour outlasts its cause.
//
// The restore may have been made with another release, to finish an upgrade or to undo one. So a poll between two
// clusters passes whatever their versions are.

// pollEarlierRelease asks a node of a release that the cluster has left behind. Only another cluster's answer counts.
func (c *Client) pollEarlierRelease(ctx context.Context, addr string, cluster uint64) (*Health, error) {
	health, err := rpc.AskAnyRelease[Health](ctx, c.config.Peers, addr, MethodPoll, Poll{Cluster: cluster})
	if err != nil || health.Cluster == cluster {
		return nil, apierr.New(apierr.Unavailable, "node %s is out of reach: %v", addr, rpc.ErrOldServer)
	}
	return health, nil
}

// PolledByAnotherCluster reports whether the body of a MethodPoll is from a process that has another cluster's map.
func (c *Client) PolledByAnotherCluster(body []byte) bool {
	var poll Poll
	return cborenc.Unmarshal(body, &poll) == nil && poll.Cluster != 0 && poll.Cluster != c.Cluster()
}

// noteSuccessor learns from the answer to a poll. It needs mu.
func (c *Client) noteSuccessor(addr string, health *Health) {
	switch {
	case c.layout == nil:
	case health.Cluster == c.layout.Cluster:
		if addr == c.successorAt {
			c.successorAt = ""
		}
		for _, suspect := range []string{health.SuccessorAt, c.successorAt} {
			if suspect != "" && c.layout.NodeAt(suspect) != nil {
				c.pollIfDue(suspect, time.Now(), pollIdle)
			}
		}
	case c.successorAt == "" && c.layout.NodeAt(addr) != nil && health.Map.Succeeds(c.layout):
		c.successorAt = addr
		slog.Error("this process serves no more", "why", c.superseded())
	}
}

// SuccessorAt returns the member's address at which the process has seen a cluster that was restored from its own, or "".
func (c *Client) SuccessorAt() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.successorAt
}

// Superseded returns an error if a restore has replaced the process's cluster.
func (c *Client) Superseded() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.superseded()
}

func (c *Client) superseded() error {
	if c.successorAt == "" {
		return nil
	}
	cure := "restart this edge to serve that one"
	if c.config.Self != "" {
		cure = "stop this cluster's nodes, empty their directories and start them again, and they join that one"
	}
	return apierr.New(apierr.Unavailable, "a cluster that was restored from a backup of this one has taken the place of node %s; %s", c.successorAt, cure)
}
