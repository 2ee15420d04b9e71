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
	inheritEvery   = time.Hour
)

// expireSessions has the room ids that stay in use, on the shards that this node leads, shed what is past the retention and keep their homes.
func (n *Node) expireSessions(ctx context.Context, host *membership.Host) {
	searched, inherited := map[uint32]time.Time{}, map[uint32]time.Time{}
	for sleep.For(ctx, time.Second) {
		for _, id := range host.Leading() {
			machine, current := host.Machine(id)
			replica, open := machine.(*shard.Shard)
			// It is repeated, as a process with an old map leaves an added shard out of an erasure.
			if added := int(id) >= n.Route.FoundingShards(); added && time.Since(inherited[id]) > inheritEvery && n.inheritErasures(ctx, id) {
				inherited[id] = time.Now()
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

func (n *Node) inheritErasures(ctx context.Context, added uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return n.Router.InheritErasures(ctx, added) == nil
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
