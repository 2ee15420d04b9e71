package fanout

import (
	"context"
	"sync"
)

type erasureTimeKey struct{}

// ErasureTime is the time, in Unix ms, that parts what an erasure took from what it spared.
// Its request may end seconds later, and the next meeting may have begun by then.
type ErasureTime struct {
	mu sync.Mutex
	at int64
}

// WithErasureTime returns a context under which an erasure notes its time.
func WithErasureTime(ctx context.Context) (context.Context, *ErasureTime) {
	t := new(ErasureTime)
	return context.WithValue(ctx, erasureTimeKey{}, t), t
}

// At returns 0 if no trusted clock was at hand.
func (t *ErasureTime) At() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.at
}

func noteErasureTime(ctx context.Context, at int64) {
	if t, wanted := ctx.Value(erasureTimeKey{}).(*ErasureTime); wanted {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.at = max(t.at, at)
	}
}
