package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/rpc"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	methodWithholds = "withholds.v1"
	erasEvery       = 100 * time.Millisecond
	// reclaimAgain is the pause after a try that did not reach every shard.
	reclaimAgain = time.Second
	// withholdsWithin is what a copy that hangs adds to the wait of its shard.
	withholdsWithin = time.Second
)

// mendEras does the work with which an era begins, for the shards that this node leads, until ctx ends.
func (n *Node) mendEras(ctx context.Context, host *membership.Host) {
	var mending sync.Map
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for sleep.For(ctx, erasEvery) {
		for _, id := range host.Leading() {
			machine, _ := host.Machine(id)
			replica, open := machine.(*shard.Shard)
			if !open {
				continue
			}
			era := replica.Era()
			if !era.Reclaiming && !era.Held {
				continue
			}
			// It may have forgotten that shards were added, and would then make rooms that belong on those.
			m, _ := n.Route.Map()
			if _, behind := settingsFor(replica, m); behind {
				continue
			}
			if _, busy := mending.LoadOrStore(id, true); busy {
				continue
			}
			rounds.Go(func() {
				defer mending.Delete(id)
				if err := n.mendEra(ctx, id, era); err != nil && sleep.For(ctx, reclaimAgain) {
					slog.Info("a shard has not yet made up for all that a vouch may have undone; trying again", "shard", id, "error", err)
				}
			})
		}
	}
}

// mendEra lets the shard serve even if another is out of reach, unless the vouch is known to have given data up.
func (n *Node) mendEra(ctx context.Context, id uint32, era shard.Era) (err error) {
	done := command.Mended{Era: era.Number}
	if era.Reclaiming {
		err = n.Router.Reclaim(ctx, id, era)
		done.Reclaimed = err == nil
	}
	done.Release = era.Held && n.noCopyWithholds(ctx, id)
	if done.Reclaimed || done.Release {
		err = errors.Join(err, n.Router.Mended(ctx, id, &done))
	}
	return err
}

// noCopyWithholds needs the word of a majority, since that includes a node which took part in the vouch.
func (n *Node) noCopyWithholds(ctx context.Context, id uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, withholdsWithin)
	defer cancel()
	copies := n.Route.Replicas(id)
	var answered, withholding atomic.Int32
	var asking sync.WaitGroup
	for _, addr := range copies {
		asking.Go(func() {
			withholds, err := rpc.Ask[bool](ctx, n.Peers, addr, methodWithholds, id)
			if err != nil {
				return
			}
			answered.Add(1)
			if *withholds {
				withholding.Add(1)
			}
		})
	}
	asking.Wait()
	return withholding.Load() == 0 && int(answered.Load()) > len(copies)/2
}
