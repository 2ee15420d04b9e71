package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

func TestCallersShareOnlyWorkThatBeganAfterTheyCame(t *testing.T) {
	for name, c := range map[string]struct {
		failing int
		want    []int
	}{
		"all succeed":      {0, []int{1, 2, 2, 2, 3}},
		"the second fails": {2, []int{0, 1, 3, 3, 3}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var shared sharing[string, int]
			var callers sync.WaitGroup
			begun, got := 0, make([]int, len(c.want))
			for i, comes := range []time.Duration{0, 1, 2, 9, 15} {
				callers.Go(func() {
					time.Sleep(comes)
					got[i], _ = shared.do(t.Context(), "room", func() (int, error) {
						begun++
						time.Sleep(10 * time.Nanosecond)
						if begun == c.failing {
							return 0, errors.New("failed")
						}
						return begun, nil
					})
				})
			}
			callers.Wait()
			slices.Sort(got)
			if !slices.Equal(got, c.want) || len(shared.wanted) > 0 {
				t.Errorf("%s: the callers got answers %v, and %d are still kept", name, got, len(shared.wanted))
			}
		})
	}
}

func TestSlowSharedWorkHoldsUpNeitherAnotherKeyNorACallerWhoGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharing[string, int]
		var slow sync.WaitGroup
		defer slow.Wait()
		slow.Go(func() {
			_, _ = shared.do(t.Context(), "slow", func() (int, error) {
				time.Sleep(time.Hour)
				return 1, nil
			})
		})
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		quick := func() (int, error) { return 2, nil }
		if got, err := shared.do(ctx, "other", quick); got != 2 || err != nil {
			t.Errorf("another key got %d and %v", got, err)
		}
		if _, err := shared.do(ctx, "slow", quick); !apierr.Is(err, apierr.Overloaded) {
			t.Errorf("a caller whose time ran out got %v", err)
		}
	})
}
