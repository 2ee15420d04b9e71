package membership_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
)

// laggingLists keep all copies of one shard equally far behind. While they lag, each entry takes longer than a
// current copy may, counted from when the first copy began it.
type laggingLists struct {
	membership.Machines
	lagging *atomic.Bool
	due     *sync.Map
}

type laggingList struct {
	*list
	of laggingLists
}

func (l laggingLists) Open(shard uint32, dir string) (membership.Machine, error) {
	m, err := l.Machines.Open(shard, dir)
	if err != nil {
		return nil, err
	}
	return laggingList{m.(*list), l}, nil
}

func (l laggingList) Apply(index uint64, command []byte) ([]byte, error) {
	due := time.Now()
	if l.of.lagging.Load() {
		due = due.Add(700 * time.Millisecond)
	}
	first, _ := l.of.due.LoadOrStore(index, due)
	time.Sleep(time.Until(first.(time.Time)))
	return l.list.Apply(index, command)
}

// The leader's copy is the one that moves, so the move needs a promotion and a handover.
func TestAMoveEndsThoughNoCopyIsCurrent(t *testing.T) {
	t.Parallel()
	lagging, due := new(atomic.Bool), new(sync.Map)
	c := newCluster(t, 4, 1, func(_ *node, config *membership.Config) {
		config.Machines = laggingLists{config.Machines, lagging, due}
	})
	c.write(3)
	leaving := c.roles()[0]
	lagging.Store(true)
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 3 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_ = c.try(ctx, 0) // verify checks those that were acknowledged
			}
		})
	}
	c.write(1) // by now every copy lags
	c.change(placement.Change{Action: placement.Drain, Addr: leaving.name})
	c.eventually(func() error {
		if slices.Contains(c.status().Shards[0].Replicas, leaving.name) {
			return errors.New("the copy has not moved")
		}
		return nil
	})
	lagging.Store(false)
	stop()
	writers.Wait()
	c.verify()
}
