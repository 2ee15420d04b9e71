package fanout

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/retrybudget"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// hedgeAfter is how long a copy may take before the next is asked too. A paused node never says no.
	hedgeAfter = 100 * time.Millisecond
	// hedgeEarly replaces it while retries are to spare. A keynote's round waits for the
	// slowest of many nodes, so one that stalls for a moment would hold up every ticket.
	hedgeEarly = 20 * time.Millisecond
	// probeTime is added to it for each probe. Or else the retries would all go to the dearest questions, and double their cost.
	probeTime = 2 * time.Millisecond
	// retryAfter spaces the rounds through a shard's copies while none can answer, as in an election.
	retryAfter = 25 * time.Millisecond
)

// settled reports whether another copy would give the same error.
func settled(err error) bool {
	code := apierr.From(err).Code
	return code != apierr.Unavailable && code != apierr.Internal && code != apierr.Overloaded
}

// attempt is one call to one node.
type attempt struct {
	// number counts the copies that were tried before.
	number int
	// probes is how many the call has.
	probes int
	// distance is added to each wait for the call. It is the node's round trip, or half the next copy's if that is more: a far copy can only beat a call that is very slow.
	distance time.Duration
	// busy says that the node has been slow just now. It is then asked only if the other copies were too, so a hedge would not help.
	busy   bool
	budget *retrybudget.Budget
	// stuck reports whether the node is not working on the call, so that asking another repeats no work. It may take hedgeAfter.
	// A node that is merely behind with its log counts only if lagging is set.
	stuck func(ctx context.Context, lagging bool) bool
}

// attempt describes a call that needs a node to have applied each of some shards up to an index, as in laneRef.
func (r *Router) attempt(number int, addr string, needs func() map[uint32]uint64) attempt {
	return attempt{number: number, distance: r.peers.RoundTrip(addr), busy: r.health.busy(addr), budget: &r.health.budget, stuck: func(ctx context.Context, lagging bool) bool {
		ctx, cancel := context.WithTimeout(ctx, hedgeAfter+r.peers.RoundTrip(addr))
		defer cancel()
		after, began := needs(), time.Now()
		known, err := r.askKnown(ctx, addr, slices.Collect(maps.Keys(after)))
		if err != nil {
			return !r.health.heardSince(addr, began)
		}
		for shard, index := range after {
			if k, counts := known[shard]; lagging && (!counts || index == 0 || k.Applied < index) {
				return true
			}
		}
		return false
	}}
}

// awaitHedge returns once a second copy may be asked too, and says whether that is because the first is stuck. It is called hedgeEarly and
// the distance after the first. A node that is slow and at work is as a rule busy, as the others then are too, so that hedge needs the budget.
func (a attempt) awaitHedge(ctx context.Context) (stuck bool) {
	// Waiting longer each time bounds the extra work that a slow question causes.
	wait := hedgeAfter << min(a.number, 6)
	pause := wait - hedgeEarly
	if a.number == 0 {
		early := min(hedgeEarly+time.Duration(a.probes)*probeTime, hedgeAfter*3/4)
		pause = wait - early
		if !sleep.For(ctx, early-hedgeEarly) || !a.busy && a.budget.SpendSpare() {
			return false
		}
	}
	for lagging := a.number > 0; sleep.For(ctx, pause) && (a.busy || !a.budget.Spend()); lagging, pause, wait = true, 2*wait, 2*wait {
		if a.stuck(ctx, lagging) {
			return true
		}
	}
	return false
}

type outcome[T any] struct {
	value T
	err   error
}

// hedge runs first and, if that is slow or fails, also second, which tries on until ctx ends. It calls done once, with the
// earlier success, and that may be before or after it returns. A quick success takes no other goroutine.
func hedge[T any](ctx context.Context, a attempt, first, second func(context.Context) (T, error), done func(T, error)) {
	if a.number == 0 {
		a.budget.Earn()
	}
	ctx, cancel := context.WithCancel(ctx)
	outcomes := make(chan outcome[T], 2)
	watch := func() {
		defer cancel()
		done(race(ctx, a, outcomes, second))
	}
	slow := time.AfterFunc(hedgeEarly+a.distance, watch)
	value, err := first(ctx)
	outcomes <- outcome[T]{value, err}
	switch {
	case !slow.Stop():
	case err == nil:
		cancel()
		done(value, nil)
	default:
		watch()
	}
}

// race waits for the outcome of a first try, and starts the second when it is due. A refusal for overload is never a reason to try elsewhere.
func race[T any](ctx context.Context, a attempt, outcomes chan outcome[T], second func(context.Context) (T, error)) (T, error) {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	due := make(chan bool, 1)
	if len(outcomes) == 0 {
		go func() { due <- a.awaitHedge(waiting) }()
	} else {
		context.AfterFunc(waiting, func() { due <- false })
	}
	var failed outcome[T]
	for running, hedged, stuck := 1, false, false; ; {
		select {
		case stuck = <-due:
			if ctx.Err() == nil && (failed.err == nil || a.number == 0 || sleep.For(ctx, retryAfter)) {
				hedged, running = true, running+1
				go func() {
					value, err := second(ctx)
					outcomes <- outcome[T]{value, err}
				}()
			}
		case o := <-outcomes:
			if o.err == nil || settled(o.err) {
				return o.value, o.err
			}
			running--
			if !apierr.Is(failed.err, apierr.Overloaded) {
				failed = o
			}
			if apierr.Is(failed.err, apierr.Overloaded) && (running == 0 || stuck) || hedged && running == 0 {
				return failed.value, failed.err
			}
			stopWaiting()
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
	if !outOfOrder(err) {
		return err
	}
	return apierr.New(apierr.Unavailable, "part of the data is out of reach: no copy of shard %d answered in time (%v)", shard, err)
}
