package dispatch

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/lib/apierr"
)

// Vouch tells the node at addr that its disk is not an old copy, and that the processes of some others have ended,
// so that it stops waiting for absent peers. It returns the groups that were waiting.
func (c *Client) Vouch(ctx context.Context, addr string, stopped ...string) ([]uint32, error) {
	return c.vouch(ctx, addr, false, stopped)
}

// AcceptLoss is Vouch for a node that has lost data. What only its absent peers hold is given up.
func (c *Client) AcceptLoss(ctx context.Context, addr string, stopped ...string) ([]uint32, error) {
	return c.vouch(ctx, addr, true, stopped)
}

func (c *Client) vouch(ctx context.Context, addr string, acceptLoss bool, stopped []string) ([]uint32, error) {
	ids, err := c.checkStopped(ctx, stopped)
	if err != nil {
		return nil, err
	}
	groups, err := rpc.Ask[[]uint32](ctx, c.config.Peers, addr, MethodVouch, Vouch{AcceptLoss: acceptLoss, Stopped: ids})
	if err != nil {
		return nil, err
	}
	return *groups, nil
}

// checkStopped returns the ids of the nodes that an operator has named as stopped. It fails if one of them is seen to run.
func (c *Client) checkStopped(ctx context.Context, addrs []string) (ids []placement.NodeID, _ error) {
	m, _ := c.Map()
	for _, addr := range addrs {
		node := m.NodeAt(addr)
		if node == nil {
			return nil, apierr.New(apierr.NotFound, "%.128q is named as stopped, but no node of the cluster has that peer address", addr)
		}
		ids = append(ids, node.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	var polls errgroup.Group
	for _, addr := range addrs {
		polls.Go(func() error {
			if _, err := c.poll(ctx, addr); err == nil {
				return apierr.New(apierr.Conflict, "node %s is named as stopped, but it answers. Let the others reach it, or stop it first", addr)
			}
			return nil
		})
	}
	return ids, polls.Wait()
}
