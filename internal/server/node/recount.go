package node

import (
	"context"
	"log/slog"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	recountEvery = 500 * time.Millisecond
	// recountRest follows a failure, so that the log is not flooded.
	recountRest   = 2 * time.Second
	recountWithin = 10 * time.Second
)

// recountVotes has the shards that this node leads count the votes of the reports that release 1.0.0 saved,
// and note the incidents of those that earlier rules judged. It takes one core at most.
func (n *Node) recountVotes(ctx context.Context, host *membership.Host) {
	for busy := false; busy && ctx.Err() == nil || sleep.For(ctx, recountEvery); {
		if busy = false; n.Watch.Overloaded() {
			continue
		}
		for _, id := range host.Leading() {
			more, err := n.recountLane(ctx, host, id)
			if busy = busy || more; err != nil && ctx.Err() == nil && !apierr.Is(err, apierr.Conflict) {
				slog.Warn("cannot go through the rooms from before the upgrade; trying again", "shard", id, "error", err)
				sleep.For(ctx, recountRest)
			}
		}
	}
}

func (n *Node) recountLane(ctx context.Context, host *membership.Host, id uint32) (more bool, _ error) {
	machine, current := host.Machine(id)
	replica, open := machine.(*shard.Shard)
	if !open || !current {
		return false, nil
	}
	commands, err := replica.NextRecounts(ctx)
	for i := 0; i < len(commands) && err == nil; i++ {
		proposing, cancel := context.WithTimeout(ctx, recountWithin)
		err = n.Router.Recount(proposing, id, &commands[i])
		cancel()
	}
	return len(commands) > 0 && err == nil, err
}
