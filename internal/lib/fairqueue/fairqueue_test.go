package fairqueue

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

func taking(d time.Duration) func(Pause) error {
	return func(Pause) error {
		time.Sleep(d)
		return nil
	}
}

func TestATenantWithDearWorkGetsNoMoreTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := New(Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 100, Wait: time.Hour})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		used := map[string]time.Duration{}
		var callers sync.WaitGroup
		for name, cost := range map[string]time.Duration{"dear": 100 * time.Millisecond, "cheap": time.Millisecond} {
			for range 20 {
				callers.Go(func() {
					for q.Do(ctx, name, false, func(Pause) error { used[name] += cost; return taking(cost)(nil) }) == nil {
					}
				})
			}
		}
		callers.Wait()
		if (used["dear"] - used["cheap"]).Abs() > 200*time.Millisecond {
			t.Errorf("they had %v", used)
		}
		if len(q.tenants)+len(q.backlogged)+q.running+q.waiting != 0 {
			t.Errorf("the queue is not empty: %+v", q)
		}
	})
}

func TestAFloodIsRefusedAndHoldsUpNoOtherTenant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := New(Limits{Places: func() (int, int) { return 2, 1 }, Waiting: 10, Wait: 450 * time.Millisecond})
		outcomes := make(chan error, 20)
		for range cap(outcomes) {
			go func() { outcomes <- q.Do(t.Context(), "flood", false, taking(100*time.Millisecond)) }()
		}
		synctest.Wait()
		if len(outcomes) != 9 {
			t.Errorf("%d were refused at once", len(outcomes))
		}
		began := time.Now()
		if err := q.Do(t.Context(), "other", false, taking(0)); err != nil || time.Since(began) > 0 {
			t.Errorf("another tenant got %v after %v", err, time.Since(began))
		}
		done := 0
		for range cap(outcomes) {
			if err := <-outcomes; err == nil {
				done++
			} else if !errors.Is(err, ErrFull) {
				t.Error(err)
			}
		}
		if done != 5 {
			t.Errorf("%d were done", done)
		}
	})
}

func TestUrgentWorkGoesFirstAndAbandonedWorkNeverStarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := New(Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 10, Wait: time.Hour})
		abandoned, abandon := context.WithCancel(t.Context())
		var order []string
		var callers sync.WaitGroup
		for _, name := range []string{"first", "abandoned", "normal", "urgent"} {
			ctx := t.Context()
			if name == "abandoned" {
				ctx = abandoned
			}
			callers.Go(func() {
				_ = q.Do(ctx, "one", name == "urgent", func(Pause) error { order = append(order, name); return taking(time.Second)(nil) })
			})
			synctest.Wait()
		}
		abandon()
		callers.Wait()
		if !slices.Equal(order, []string{"first", "urgent", "normal"}) {
			t.Errorf("the order was %v", order)
		}
	})
}

func TestWorkThatPausesLendsItsPlace(t *testing.T) {
	q := New(Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 1, Wait: time.Second})
	err := q.Do(t.Context(), "slow", false, func(pause Pause) error {
		return pause(func() error { return q.Do(t.Context(), "other", false, taking(0)) })
	})
	if err != nil || q.running != 0 {
		t.Errorf("got %v, with %d running", err, q.running)
	}
}

func TestPlacesFollowTheirLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var places, inUse atomic.Int32
		places.Store(3)
		q := New(Limits{
			Places: func() (int, int) { return 10, int(places.Load()) }, Use: func(more int32) { inUse.Add(more) },
			Waiting: 10, Wait: time.Hour,
		})
		finish := make(chan struct{})
		defer close(finish)
		for range 10 {
			go func() { _ = q.Do(t.Context(), "keynote", false, func(Pause) error { <-finish; return nil }) }()
		}
		for _, step := range []struct{ limit, want int32 }{{1, 2}, {1, 1}, {1, 1}, {4, 4}} {
			synctest.Wait()
			places.Store(step.limit)
			finish <- struct{}{}
			synctest.Wait()
			if got := inUse.Load(); got != step.want {
				t.Errorf("with a limit of %d, %d run, want %d", step.limit, got, step.want)
			}
		}
	})
}

func TestAFewAreNotRefusedHoweverLongThePlacesAreHeld(t *testing.T) {
	for _, holder := range []string{"quiet", "another"} {
		bubble.Test(t, func(t *testing.T) {
			const few = 3
			q := New(Limits{Places: func() (int, int) { return 1, 1 }, Waiting: 100, Wait: time.Second, Few: few})
			var callers sync.WaitGroup
			callers.Go(func() { _ = q.Do(t.Context(), holder, false, taking(5*time.Second)) })
			synctest.Wait()
			var quiet, flood atomic.Int32
			ask := func(name string, times int, done *atomic.Int32) {
				for range times {
					callers.Go(func() {
						if q.Do(t.Context(), name, false, taking(0)) == nil {
							done.Add(1)
						}
					})
				}
			}
			ask("quiet", few, &quiet)
			ask("flood", 20, &flood)
			callers.Wait()
			if quiet.Load() != few || flood.Load() != few {
				t.Errorf("behind the work of %s, %d of %d were done, and %d of a flood", holder, quiet.Load(), few, flood.Load())
			}
		})
	}
}
