package background

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

type places int

func (p places) Places() int { return int(p) }
func (places) Use(int32)     {}
func (places) Pressed() bool { return false }

func TestOneWhoGivesUpTakesNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := NewTurns(places(1))
		end := turns.Take(nil)
		if turns.Take(time.After(longestTurn/2)) != nil {
			t.Error("two have the only turn")
		}
		end()
		if turns.taken != 0 || turns.waiting.Len() != 0 {
			t.Errorf("%d turns are taken, and %d are awaited", turns.taken, turns.waiting.Len())
		}
	})
}

func TestOnlyAsManyRunAsThereAreCoresAndNoneBlocksTheRest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := NewTurns(places(runtime.GOMAXPROCS(0)))
		var begun atomic.Int64
		cores, finish := int64(runtime.GOMAXPROCS(0)), make(chan struct{})
		for range 3 * cores {
			go func() {
				defer turns.Start().Stop()
				begun.Add(1)
				<-finish
			}()
		}
		want := func(when string, n int64) {
			synctest.Wait()
			if begun.Load() != n {
				t.Errorf("%s %d have begun, want %d", when, begun.Load(), n)
			}
		}
		want("at first", cores)
		finish <- struct{}{}
		want("after one has ended", cores+1)
		time.Sleep(longestTurn)
		want("once the others are overdue", 2*cores+1)
		close(finish)
		want("in the end", 3*cores)
		if turns.taken != 0 {
			t.Errorf("%d turns are still taken", turns.taken)
		}
	})
}

// pressed is one place, of work that gets less than its share.
type pressed struct{ places }

func (pressed) Pressed() bool { return true }

func TestAPressedJobGivesWayOnlyAsOftenAsAnyGoroutine(t *testing.T) {
	for share, want := range map[Share]int{places(1): 100, pressed{1}: 10} {
		bubble.Test(t, func(t *testing.T) {
			job, gaveWay := NewTurns(share).Start(), 0
			defer job.Stop()
			for range 100 {
				time.Sleep(time.Millisecond)
				if job.Yield() {
					gaveWay++
				}
			}
			if gaveWay != want {
				t.Errorf("in 100 ms a job of %T gave way %d times, want %d", share, gaveWay, want)
			}
		})
	}
}
