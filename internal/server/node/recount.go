package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	recountEvery = 500 * time.Millisecond
	// recountRest follows a failure, so that the log is not flooded. The other shards go on meanwhile.
	recountRest   = 2 * time.Second
	recountWithin = 10 * time.Second
)

var errOwnersUntold = errors.New("some shards cannot be told of the votes that were added")

// recountVotes has the shards that this node leads count the votes of the reports that release 1.0.0 saved,
// and correct the votes and note the incidents of those that earlier rules judged. It takes one core at most.
func (n *Node) recountVotes(ctx context.Context, host *membership.Host) {
	failedAt := map[uint32]time.Time{}
	for busy := false; busy && ctx.Err() == nil || sleep.For(ctx, recountEvery); {
		busy = false
		if n.Watch.Overloaded() {
			continue
		}
		for _, id := range host.Leading() {
			if time.Since(failedAt[id]) < recountRest {
				continue
			}
			more, err := n.recountLane(ctx, host, id)
			busy = busy || more
			if err != nil && ctx.Err() == nil && !apierr.Is(err, apierr.Conflict) {
				slog.Warn("cannot go through the rooms from before the upgrade; trying again", "shard", id, "error", err)
				failedAt[id] = time.Now()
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
	if err == nil && len(commands) > 0 && commands[len(commands)-1].NotesTroubles() {
		err = n.narrowLane(ctx, replica, id, commands[0].Lane) // first, as no later leader comes back to the lane
	}
	// An owner that has not been told would go on giving verdicts the votes as they were.
	if err == nil && len(commands) > 0 && commands[0].EndsWait() && n.Router.Announce(ctx, replica, notice.AllOwners) != 0 {
		err = errOwnersUntold
	}
	for i := 0; i < len(commands) && err == nil; i++ {
		proposing, cancel := context.WithTimeout(ctx, recountWithin)
		err = n.Router.Recount(proposing, id, &commands[i])
		cancel()
	}
	return len(commands) > 0 && err == nil, err
}

func (n *Node) narrowLane(ctx context.Context, replica *shard.Shard, id uint32, lane uint64) error {
	narrow, err := replica.Narrowing(ctx, lane)
	if err != nil && ctx.Err() == nil {
		// The recount has just read the lane or passed it over, so this is most likely damage, which must not hold up the rest.
		slog.Warn("cannot check the ends of a lane's sessions from before the upgrade", "shard", id, "lane", lane, "error", err)
	}
	if narrow == nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, recountWithin)
	defer cancel()
	return n.Router.Narrow(ctx, id, narrow)
}
