package fanout

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/lib/bubble"
	"example.com/freezeframe/internal/lib/fairqueue"
)

func TestARequestIsRefusedForOthersWorkAndNotForItsOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		queue := fairqueue.New(fairqueue.Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 100, Wait: time.Second})
		request := func() *errgroup.Group {
			var turn requestTurn
			var lanes errgroup.Group
			for range 30 {
				lanes.Go(func() error {
					return turn.do(t.Context(), queue, "room", false, func(fairqueue.Pause) error {
						time.Sleep(70 * time.Millisecond)
						return nil
					})
				})
			}
			return &lanes
		}
		first := request()
		time.Sleep(time.Millisecond)
		if err := request().Wait(); !errors.Is(err, fairqueue.ErrFull) {
			t.Errorf("a request that waited for over a second behind another got %v", err)
		}
		if err := first.Wait(); err != nil {
			t.Errorf("one that waited only for its own lanes got %v", err)
		}
	})
}
