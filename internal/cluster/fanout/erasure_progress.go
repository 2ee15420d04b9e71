package fanout

import (
	"context"
	"sync/atomic"
	"time"
)

type erasureProgressKey struct{}

// WhileErasureAdvances returns a context that ends once an erasure has finished no step for so long.
//
// An erasure is a dozen steps, and a new attempt starts from the first. Under one short limit for them all, a slow
// cluster would begin erasures for ever and finish none. Under a long one, a shard that is down would be slow to show.
func WhileErasureAdvances(ctx context.Context, stall time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stalled := time.AfterFunc(stall, cancel)
	return context.WithValue(ctx, erasureProgressKey{}, func() { stalled.Reset(stall) }), func() {
		stalled.Stop()
		cancel()
	}
}

func noteProgress(ctx context.Context) {
	if advance, wanted := ctx.Value(erasureProgressKey{}).(func()); wanted {
		advance()
	}
}

type erasureGainsKey struct{}

// ErasureGains tells whether a try at an erasure has done anything that the next one need not do again.
type ErasureGains struct{ any atomic.Bool }

// WithErasureGains returns the context of such a try.
func WithErasureGains(ctx context.Context) (context.Context, *ErasureGains) {
	g := new(ErasureGains)
	return context.WithValue(ctx, erasureGainsKey{}, g), g
}

// Any reports whether there has been one.
func (g *ErasureGains) Any() bool { return g.any.Load() }

// NoteErasureGain is for the end of a step that is done for good.
func NoteErasureGain(ctx context.Context) {
	noteProgress(ctx)
	if g, wanted := ctx.Value(erasureGainsKey{}).(*ErasureGains); wanted {
		g.any.Store(true)
	}
}
