package fanout

import "context"

type reloadKey struct{}

// WithReload returns a context under which Register stores the sessions of the room that was erased at a time.
//
// Otherwise it leaves those out, and notes that time as WithErasureTime has it. Only a caller who has been told so can name
// the time, and a request that was held up on its way names an earlier erasure at most.
func WithReload(ctx context.Context, erasedAt int64) context.Context {
	return context.WithValue(ctx, reloadKey{}, erasedAt)
}

// reloadOf returns 0 for an ordinary registration.
func reloadOf(ctx context.Context) int64 {
	erasedAt, _ := ctx.Value(reloadKey{}).(int64)
	return erasedAt
}
