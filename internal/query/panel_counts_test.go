package query

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/bubble"
)

func TestACountThatFailsBacksOffAndBorrowsItsTicketsMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var memo countMemo
		e, attempts, broken := blamedEpisode{span: clock.Span{From: 1000, To: 9000}}, 0, true
		count := func(ctx context.Context) (*faultCount, error) {
			if attempts++; !errors.Is(borrow(ctx, need{bytes: 1 << 30}), errMemory) {
				t.Error("the count may take any amount of memory")
			}
			if broken {
				return nil, errStillOpen
			}
			return &faultCount{span: e.span}, nil
		}
		// askFor has ten tickets come in each second, and returns the last one's count.
		askFor := func(d time.Duration) (got *faultCount) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				ctx, repay := NewMemory(64 << 20).Lend(t.Context())
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				got = memo.get(ctx, e, func(*faultCount) bool { return true }, count)
				cancel()
				repay()
			}
			return got
		}
		if got := askFor(2 * time.Minute); got != nil || attempts > 8 {
			t.Errorf("two minutes of tickets made %d attempts, and got %v", attempts, got)
		}
		attempts, broken = 0, false
		if got := askFor(2 * time.Minute); got == nil || attempts != 1 {
			t.Errorf("once it works, they made %d attempts, and got %v", attempts, got)
		}
	})
}
