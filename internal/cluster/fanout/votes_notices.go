package fanout

import (
	"context"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
)

const (
	announceMethod = "announce.v1"
	// announceWait outlasts an election at an owner.
	announceWait = 3 * time.Second
)

// AwaitOwners returns once some owners know of every change that a shard has made to their votes. Its result is those that could not be told.
func (r *Router) AwaitOwners(ctx context.Context, id uint32, owners notice.Owners) notice.Owners {
	untold, err := readShard[notice.Owners](ctx, r, id, announceMethod, owners)
	if err != nil {
		return owners
	}
	return untold
}

// Announce is AwaitOwners for a copy on this node.
func (r *Router) Announce(ctx context.Context, replica *shard.Shard, owners notice.Owners) notice.Owners {
	ctx, cancel := context.WithTimeout(ctx, announceWait)
	defer cancel()
	return replica.Announce(ctx, owners, func(ctx context.Context, owner uint32, n *notice.Notice) error {
		_, err := r.propose(ctx, owner, command.KindNotice, n)
		return err
	})
}

// announceForPeer answers AwaitOwners. A node that is stopping can tell nobody, which says nothing of the owners, so the caller must try another copy.
func (r *Router) announceForPeer(ctx context.Context, replica *shard.Shard, owners notice.Owners) (notice.Owners, error) {
	untold := r.Announce(ctx, replica, owners)
	if untold != 0 && r.cluster.Closed() {
		return 0, apierr.New(apierr.Unavailable, "this node is stopping")
	}
	return untold, nil
}

// EndDebts puts in a shard's log which owners have been told.
func (r *Router) EndDebts(ctx context.Context, id uint32, c *command.Announced) error {
	ctx, cancel := context.WithTimeout(ctx, announceWait)
	defer cancel()
	_, err := r.propose(ctx, id, command.KindAnnounced, c)
	return err
}
