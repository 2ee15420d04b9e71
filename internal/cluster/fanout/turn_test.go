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

// A census visits all lanes in turn. If each queued behind the later rounds of other tickets, it would wait once for every lane.
func TestARequestThatHasBegunDoesNotQueueAnewForEachLane(t *testing.T) {
	const lanes, visit = 20, time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		queue := fairqueue.New(fairqueue.Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 1000, Wait: time.Second})
		work := func(fairqueue.Pause) error {
			time.Sleep(visit)
			return nil
		}
		var turn requestTurn
		var others errgroup.Group
		began := time.Now()
		for range lanes {
			err := turn.do(t.Context(), queue, "room", false, func(pause fairqueue.Pause) error {
				for range 10 {
					others.Go(func() error { return queue.Do(t.Context(), "room", false, work) })
				}
				return work(pause)
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > 2*lanes*visit {
			t.Errorf("%d lanes took %v", lanes, took)
		}
		if err := others.Wait(); err != nil {
			t.Error(err)
		}
	})
}
