package fanout

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestARequestOnManyLanesCannotFillTheQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		stalled := Replicas(func(ctx context.Context, _ uint32, _ uint64) (*shard.Shard, error) {
			begun.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		go func() {
			_, _ = stalled.askLanes(t.Context(), &scan.Question{}, make([]laneRef, 5000))
		}()
		time.Sleep(helpAfter)
		if synctest.Wait(); begun.Load() != lanesAtOnce {
			t.Errorf("%d lanes were begun at once", begun.Load())
		}
	})
}
