package apiclient

import (
	"context"
	"time"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// maxWait is the longest Wait that the API takes.
	maxWait = 25 * time.Second
	// FollowEvery is the least time between the beginnings of two calls that follow one verdict.
	// A node of release 4.0.0 ignores a Wait, and one that is stopping or holds too many tickets answers at once too.
	FollowEvery = 2 * time.Second
)

// Follow asks a ticket until its verdict is no longer provisional, or the limit is up. It gives ask the Wait for each call.
// It outlasts temporary errors, and returns that of the last call.
func Follow(ctx context.Context, limit time.Duration, ask func(wait time.Duration) (verdict.Status, error)) error {
	for end := time.Now().Add(limit); ; {
		began := time.Now()
		status, err := ask(min(end.Sub(began), maxWait))
		mayChange := err == nil && status == verdict.Provisional || err != nil && Temporary(err)
		if !mayChange || !time.Now().Before(end) {
			return err
		}
		if !sleep.For(ctx, min(time.Until(began.Add(FollowEvery)), time.Until(end))) {
			return ctx.Err()
		}
	}
}
