package fanout

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestARequestOnManyLanesCannotFillTheQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		stalled := func(ctx context.Context, _ *visit, _ []*shard.Sum) error {
			begun.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		many := tour{askRequest: new(askRequest), visits: slices.Repeat([]*visit{{}}, 5000)}
		go func() { _ = many.run(t.Context(), stalled) }()
		time.Sleep(helpAfter)
		if synctest.Wait(); begun.Load() != lanesAtOnce {
			t.Errorf("%d lanes were begun at once", begun.Load())
		}
	})
}
