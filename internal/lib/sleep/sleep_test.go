package sleep

import (
	"context"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

func TestASleepEndsWithItsTimeOrItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		if whole := For(ctx, 2*time.Second); !whole || time.Since(start) != 2*time.Second {
			t.Errorf("the first sleep gave %v at %v", whole, time.Since(start))
		}
		if whole := For(ctx, 2*time.Second); whole || time.Since(start) != 3*time.Second {
			t.Errorf("the second sleep gave %v at %v", whole, time.Since(start))
		}
	})
}
