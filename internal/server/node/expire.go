package node

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// A shard is searched so many times in its period of expiry.
	expirySearches = 24
	expiresAtOnce  = 8
	// inheritWithin bounds one try at giving an added shard the tombstones, for which the cluster's growth waits.
	inheritWithin = 10 * time.Second
)

// expireSessions has the room ids that stay in use, on the shards that this node leads, shed what is past the retention and keep their homes.
func (n *Node) expireSessions(ctx context.Context, host *membership.Host) {
	searched := map[uint32]time.Time{}
	for sleep.For(ctx, time.Second) {
		for _, id := range host.Leading() {
			machine, current := host.Machine(id)
			replica, open := machine.(*shard.Shard)
			if open && replica.AwaitsErasures() {
				n.inheritErasures(ctx, id)
			}
			if !open || !current || replica.Settings().Retention == 0 || time.Since(searched[id]) < replica.ExpiryPeriod()/expirySearches {
				continue
			}
			searched[id] = time.Now()
			if err := n.expireLanes(ctx, id, replica); err != nil && ctx.Err() == nil {
				slog.Warn("cannot remove expired sessions; trying again later", "shard", id, "error", err)
			}
		}
	}
}

func (n *Node) inheritErasures(ctx context.Context, added uint32) {
	ctx, cancel := context.WithTimeout(ctx, inheritWithin)
	defer cancel()
	if err := n.Router.Erasures.InheritErasures(ctx, added); err != nil {
		slog.Info("an added shard takes no rooms until it knows who was erased; trying again", "shard", added, "error", err)
	}
}

func (n *Node) expireLanes(ctx context.Context, id uint32, replica *shard.Shard) error {
	due, err := replica.DueToExpire()
	if err != nil {
		return err
	}
	inUse, err := replica.DueToKeepHome()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(expiresAtOnce)
	for _, word := range inUse {
		group.Go(func() error { return n.Router.KeepHome(ctx, &word) })
	}
	for _, lane := range due {
		group.Go(func() error { return n.Router.Expire(ctx, id, lane) })
	}
	return group.Wait()
}
