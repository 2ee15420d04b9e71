package fanout

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
)

// urgentBytes is a registration of some 500 sessions, which is worth an fsync of its own.
const urgentBytes = 32 << 10

// clockWait outlasts the doubt that follows a start, or a jump of a clock that is right.
const clockWait, clockCheck = 1500 * time.Millisecond, 20 * time.Millisecond

func (r *Router) propose(ctx context.Context, shard uint32, kind command.Kind, body any) (result command.Result, err error) {
	entry, propose := command.Encode(kind, body), r.cluster.Propose
	if len(entry) >= urgentBytes || kind == command.KindNote { // a ticket waits for its note
		propose = r.cluster.ProposeNow
	}
	encoded, err := propose(ctx, shard, entry)
	r.catchUp(ctx, time.Now()) // a caller reads what it has written
	if err != nil {
		return result, err
	}
	if err := cborenc.Unmarshal(encoded, &result); err != nil || result.Refusal == nil {
		return result, err
	}
	return result, result.Refusal
}

// proposeThawed is propose for a command that a shard refuses while a backup is being cut.
func (r *Router) proposeThawed(ctx context.Context, shard uint32, kind command.Kind, body any) (command.Result, error) {
	for {
		result, err := r.propose(ctx, shard, kind, body)
		if frozen := result.Refusal != nil && result.Refusal.Code == apierr.Overloaded; !frozen || !sleep.For(ctx, thawCheck) {
			return result, err
		}
	}
}

func forEachShard(shards int, do func(shard uint32) error) error {
	var group errgroup.Group
	for shard := range uint32(shards) {
		group.Go(func() error { return do(shard) })
	}
	return group.Wait()
}

// awaitClock returns the time, or 0 if the clock is not trusted soon.
func (r *Router) awaitClock(ctx context.Context) int64 {
	for waited := time.Duration(0); ; waited += clockCheck {
		if now := r.cluster.TrustedNow(); now != 0 || waited >= clockWait || !sleep.For(ctx, clockCheck) {
			return now
		}
	}
}
