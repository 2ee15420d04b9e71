package fanout

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
)

const (
	// expireWithin must stay under the shard's margin of 15 s, so that a lane that was found empty still is when it retires.
	expireWithin = 10 * time.Second
	// retireAtOnce is the most lanes in one step. A day of a keynote of a million has some hundreds.
	retireAtOnce = 16
)

// Expire has a lane on a shard remove its expired sessions. A room's home lane then retires the further lanes that
// are empty, from the oldest to the first that is younger than the retention.
func (r *Router) Expire(ctx context.Context, shard uint32, lane command.LaneName) error {
	first, cancel := context.WithTimeout(ctx, expireWithin)
	defer cancel()
	home, err := r.propose(first, shard, command.KindExpire, &command.Expire{Lane: lane})
	numbers := slices.Collect(home.Room.Numbers(1))
	numbers = numbers[:max(0, len(numbers)-1)] // the last never retires
	for step, young := 1, false; err == nil && !young && len(numbers) > 0; step = min(2*step, retireAtOnce) {
		some := numbers[:min(step, len(numbers))]
		numbers = numbers[len(some):]
		young, err = r.retire(ctx, shard, lane.Room, home.Room, some)
	}
	return err
}

// retire reports whether one of the lanes is younger than the retention, as all later ones then are.
func (r *Router) retire(ctx context.Context, home uint32, room string, info command.Room, numbers []int) (young bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, expireWithin)
	defer cancel()
	results := make([]command.Result, len(numbers))
	var group errgroup.Group
	for i, number := range numbers {
		group.Go(func() (err error) {
			results[i], err = r.propose(ctx, r.laneShard(room, info, number), command.KindExpire, &command.Expire{Lane: info.Lane(room, number)})
			return err
		})
	}
	err = group.Wait()
	c := &command.Expire{Lane: info.Lane(room, 0), Home: info.Home}
	for i, result := range results {
		young = young || result.Young
		if result.Empty {
			c.Empty = append(c.Empty, numbers[i])
		}
	}
	if err == nil && len(c.Empty) > 0 {
		_, err = r.propose(ctx, home, command.KindExpire, c)
	}
	return young, err
}

// KeepHome tells a room's home that a further lane is in use.
func (r *Router) KeepHome(ctx context.Context, c *command.KeepHome) error {
	ctx, cancel := context.WithTimeout(ctx, expireWithin)
	defer cancel()
	home, err := r.locate(ctx, c.Lane.Room)
	if err == nil {
		_, err = r.propose(ctx, home, command.KindKeepHome, c)
	}
	return err
}
