package fanout

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// hedgeAfter is how long a copy may take before the next is asked too. A paused node never says no.
	hedgeAfter = 100 * time.Millisecond
	// hedgeEarly replaces it for up to one call in hedgeShare. A keynote's round waits for the
	// slowest of many nodes, so one that stalls for a moment would hold up every ticket.
	hedgeEarly             = 20 * time.Millisecond
	hedgeShare, hedgeBurst = 20, 100
	// retryAfter spaces the rounds through a shard's copies while none can answer, as in an election.
	retryAfter = 25 * time.Millisecond
)

// allowance rations early hedges, which would only add to an overload.
type allowance struct{ spent atomic.Int64 }

func (a *allowance) earn() {
	if a.spent.Load() > 0 {
		a.spent.Add(-1)
	}
}

func (a *allowance) spend() bool {
	return a.spent.Load() < hedgeBurst*hedgeShare && a.spent.Add(hedgeShare) > 0
}

// settled reports whether another copy would give the same error.
func settled(err error) bool {
	code := apierr.From(err).Code
	return code != apierr.Unavailable && code != apierr.Internal && code != apierr.Overloaded
}

// hedge runs first and, if that is slow or fails, also second, which tries on until ctx ends. It returns the earlier success.
func hedge[T any](ctx context.Context, early *allowance, attempt int, first, second func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 2)
	run := func(try func(context.Context) (T, error)) {
		value, err := try(ctx)
		outcomes <- outcome{value, err}
	}
	go run(first)
	// Waiting longer each time bounds the extra work that a slow question causes.
	next := time.NewTimer(hedgeAfter << min(attempt, 6))
	defer next.Stop()
	var soon <-chan time.Time
	if attempt == 0 {
		early.earn()
		soon = time.After(hedgeEarly)
	}
	var failed outcome
	for waiting := next.C; ; {
		select {
		case <-soon:
			if waiting != nil && early.spend() {
				next.Reset(0)
			}
		case <-waiting:
			waiting = nil
			go run(second)
		case o := <-outcomes:
			if o.err == nil || settled(o.err) {
				return o.value, o.err
			}
			if failed = o; waiting != nil {
				next.Reset(time.Duration(min(attempt, 1)) * retryAfter)
			}
		case <-ctx.Done():
			if failed.err == nil {
				failed.err = ctx.Err()
			}
			return failed.value, failed.err
		}
	}
}

// copyToTry returns the copy of a shard for an attempt: the preferred ones in turn, and then those of the latest map.
func (r *Router) copyToTry(shard uint32, preferred []string, attempt int) string {
	if attempt >= len(preferred) {
		preferred = r.cluster.Replicas(shard)
	}
	if len(preferred) == 0 {
		return ""
	}
	return preferred[attempt%len(preferred)]
}

// outOfReach words the failure of every copy for the caller.
func outOfReach(err error, shard uint32) error {
	if err == nil || settled(err) || apierr.Is(err, apierr.Overloaded) {
		return err
	}
	return apierr.New(apierr.Unavailable, "part of the room is out of reach: no copy of shard %d answered in time (%v)", shard, err)
}
