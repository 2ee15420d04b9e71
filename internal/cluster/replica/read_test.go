package replica_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"example.com/freezeframe/internal/cluster/replica"
	"example.com/freezeframe/internal/refusal"
)

func behindBarrier(ctx context.Context, host *replica.Host, shard uint32) ([]string, error) {
	machine, _, err := host.Barrier(ctx, shard)
	if err != nil {
		return nil, err
	}
	return machine.(*list).items(), nil
}

// atAGlance reads first and has the term confirmed afterwards, as a ticket does.
func atAGlance(ctx context.Context, host *replica.Host, shard uint32) ([]string, error) {
	machine, term, err := host.Glance(ctx, shard)
	if err != nil {
		return nil, err
	}
	items := machine.(*list).items()
	if confirmed, err := host.Confirm(ctx, shard); err != nil || term == 0 || confirmed == term {
		return items, err
	}
	return behindBarrier(ctx, host, shard)
}

// read returns a replica's items, read in both ways, and fails the test if they lack one that was acknowledged or read before.
func (c *cluster) read(ctx context.Context, host *replica.Host, shard uint32) ([]string, error) {
	_, glanced := c.readBy(ctx, atAGlance, host, shard)
	items, err := c.readBy(ctx, behindBarrier, host, shard)
	if glanced == nil && err != nil {
		return nil, fmt.Errorf("only a glance got through: %v", err) //nolint:errorlint // it must not pass for a refusal
	}
	return items, err
}

func (c *cluster) readBy(ctx context.Context, look func(context.Context, *replica.Host, uint32) ([]string, error), host *replica.Host, shard uint32) ([]string, error) {
	c.mu.Lock()
	acked, shown := slices.Clone(c.acked[shard]), c.shown[shard]
	c.mu.Unlock()
	items, err := look(ctx, host, shard)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.shown[shard] = max(c.shown[shard], len(items))
	c.mu.Unlock()
	if len(items) < shown {
		c.t.Errorf("shard %d has %d items, after a read that gave %d", shard, len(items), shown)
	}
	sorted := slices.Sorted(slices.Values(items))
	for _, item := range acked {
		if _, ok := slices.BinarySearch(sorted, item); !ok {
			c.t.Errorf("shard %d lacks %s, which was acknowledged", shard, item)
			break
		}
	}
	return items, nil
}

// A follower may apply an entry before its leader does. Once it has shown it, the leader must not show less.
func TestGlanceAtALeaderThatIsBehind(t *testing.T) {
	t.Parallel()
	var hold sync.RWMutex
	c := newCluster(t, 3, 1, func(n *node, config *replica.Config) {
		config.Machines = lists{config.FS, func() error {
			if n.name == "n000" {
				hold.RLock()
				defer hold.RUnlock()
			}
			return nil
		}}
	})
	roles := c.roles()
	leader := roles[0].host
	c.write(1)
	_, term, err := leader.Glance(c.ctx(patience), 0)
	if err != nil {
		t.Fatal(err)
	}
	hold.Lock()
	release := sync.OnceFunc(hold.Unlock)
	defer release()
	var writing sync.WaitGroup
	writing.Go(func() { _ = c.try(c.ctx(patience), 0) })
	c.eventually(func() error {
		if items, err := c.read(c.ctx(patience), roles[1].host, 0); len(items) < 2 {
			return fmt.Errorf("the follower has %v: %w", items, err)
		}
		return nil
	})
	if _, err := c.readBy(c.ctx(aWhile/4), atAGlance, leader, 0); !refusal.Is(err, refusal.Unavailable) {
		t.Errorf("the leader gave %v, want unavailable", err)
	}
	// Whoever has read from this leader already need not wait, unless it has been deposed since.
	_, index, _ := roles[1].host.Barrier(c.ctx(patience), 0)
	if _, _, err := leader.Revisit(c.ctx(aWhile), 0, term, index); err != nil && must(leader.Confirm(c.ctx(patience), 0)) == term {
		t.Errorf("a second look waited for the entry under way: %v", err)
	}
	if _, _, err := leader.Revisit(c.ctx(aWhile/4), 0, term-1, index); err == nil {
		t.Error("a reader of another term was given a machine that is behind")
	}
	release()
	writing.Wait()
	c.verify()
}
