package fanout

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/owner"
	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/diagnosis/relayvote"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

const (
	votesMethod = "votes.v1"
	// provisionalWait is how long a verdict that cannot be final waits for other rooms. It lets a second copy be tried.
	provisionalWait = 3 * hedgeAfter
	// startWait is how long one that could be waits for its relays' watermarks to start.
	startWait = 500 * time.Millisecond
)

var errUncounted = apierr.New(apierr.Unavailable, "this needs other rooms, and the votes of those that release 1.0.0 stored are still being counted")

// allShards reads votes where they are counted.
type allShards struct{ *Router }

// Gather reads every shard, as any may have a room that uses a relay. It starts the watermarks that a final verdict needs.
func (all allShards) Gather(ctx context.Context, q *query.VotesQuestion) (*owner.Gathered, error) {
	r := all.Router
	votes, unstarted := r.gatherVotes(ctx, q)
	if errors.Is(votes.Gap, errUncounted) {
		return nil, errUncounted
	}
	if q.Until == 0 || q.Passive || votes.Gap != nil || len(unstarted) == 0 {
		return votes, nil
	}
	wait := startWait
	if r.trips(3) > startWait/2 {
		wait = r.trips(1) // A ticket has no time for so long a write and a second gathering. It only sends the commands, for the next.
	}
	starting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var group errgroup.Group
	for id, relays := range unstarted {
		group.Go(func() error {
			_, err := r.propose(starting, id, command.KindStartRelays, &command.StartRelays{Relays: relays})
			return err
		})
	}
	if group.Wait() == nil { // or else it stays provisional
		votes, _ = r.gatherVotes(ctx, q)
	}
	return votes, nil
}

// gatherVotes also returns, by shard, the relays whose watermarks have not started there.
// If a shard knows of more shards than this process's map has running, it asks those too.
func (r *Router) gatherVotes(ctx context.Context, q *query.VotesQuestion) (all *owner.Gathered, unstarted map[uint32][]string) {
	for shards := r.cluster.Shards(); ; {
		asked := shards
		all, unstarted, shards = r.gatherVotesFrom(ctx, q, asked)
		if shards == asked {
			return all, unstarted
		}
		if !r.awaitShards(ctx, shards) {
			all.Gap = apierr.New(apierr.Unavailable, "other rooms on the relay are out of reach: shards are being added")
			return all, unstarted
		}
	}
}

// awaitShards reports whether the map comes to have so many shards soon.
func (r *Router) awaitShards(ctx context.Context, shards int) bool {
	ctx, cancel := context.WithTimeout(ctx, provisionalWait+r.trips(1))
	defer cancel()
	for {
		m, changed := r.cluster.Map()
		if m != nil && len(m.Shards) >= shards {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// gatherVotesFrom asks the first so many shards. running is the most that any of them knows of.
func (r *Router) gatherVotesFrom(ctx context.Context, q *query.VotesQuestion, shards int) (all *owner.Gathered, unstarted map[uint32][]string, running int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, unstarted = &owner.Gathered{Slowest: make([]uint32, len(q.Wants))}, map[uint32][]string{}
	all.Evidence = make([]relayvote.Evidence, len(q.Wants))
	for i := range all.Evidence {
		all.Evidence[i].Watermark = clock.Always.To
	}
	patience := time.NewTimer(provisionalWait + r.trips(2))
	defer patience.Stop()
	running, uncounted := shards, int64(0)
	var fromSurvivor atomic.Bool
	replies, down := r.scatterVotes(ctx, q, shards, &fromSurvivor)
	answeredOrDown := map[uint32]bool{}
	for awaited, waited := shards, false; awaited > 0; {
		select {
		case <-patience.C:
			waited = !q.Whole
		case id := <-down:
			answeredOrDown[id] = true
		case got := <-replies:
			awaited--
			answeredOrDown[got.shard] = true
			if got.err != nil {
				all.Gap = unanswered("other rooms on the relay", got.shard, got.err)
				continue
			}
			running = max(running, got.reply.Shards)
			for i := range all.Evidence {
				if got.reply.Evidence[i].Watermark < all.Evidence[i].Watermark {
					all.Slowest[i] = got.shard
				}
				all.Evidence[i].Merge(&got.reply.Evidence[i])
			}
			uncounted = max(uncounted, got.reply.Uncounted)
			all.Expired = max(all.Expired, got.reply.Expired)
			if len(got.reply.Unstarted) > 0 {
				unstarted[got.shard] = got.reply.Unstarted
			}
		}
		open := q.Until == 0 || !havePassed(all.Evidence, q.Until)
		all.Passed = havePassed(all.Evidence, q.Until+r.longestHold())
		mayBeOpen := q.NoFinalYet && !all.Passed && len(answeredOrDown) == shards
		if waited && (open || mayBeOpen) && awaited > 0 {
			all.Gap = apierr.New(apierr.Unavailable, "other rooms on the relay are out of reach: %d shards did not answer in time", awaited)
			break
		}
	}
	if slices.ContainsFunc(q.Wants, func(w relayvote.Want) bool { return w.Seconds.First < uncounted }) {
		all.Gap = errUncounted
	}
	all.OnlySettled = fromSurvivor.Load()
	return all, unstarted, running
}

func havePassed(evidence []relayvote.Evidence, until int64) bool {
	return !slices.ContainsFunc(evidence, func(e relayvote.Evidence) bool { return e.Watermark < until })
}

// longestHold is how far, in ms, a straggler can hold one shard's watermarks behind the others'. All stop once a shard is down, as the
// monitor then gives no lease. So if the others are that far past a time, the shard that is down had passed it too.
func (r *Router) longestHold() int64 {
	m, _ := r.cluster.Map()
	if m == nil {
		return 0
	}
	return watermark.LongestHold(m.Settings.Lateness.Milliseconds())
}

// scatterVotes lets a surviving copy answer a ticket's question if that could be final there, and then sets fromSurvivor.
func (r *Router) scatterVotes(ctx context.Context, q *query.VotesQuestion, shards int, fromSurvivor *atomic.Bool) (_ <-chan shardReply[shard.Votes], down <-chan uint32) {
	question := shard.VotesQuestion{Wants: q.Wants, FoundingShards: r.cluster.FoundingShards(), Pooled: q.Pooled, Apart: q.Apart, Incident: q.Incident}
	if !forOwners(q) || q.Until == 0 {
		return scatter[shard.Votes](ctx, r, shards, votesMethod, question), nil
	}
	return scatterSettled(ctx, r, shards, votesMethod, question, r.ownerOf(q.Wants[0]), func(got *shard.Votes) bool {
		passed := got.Passed(q.Until)
		fromSurvivor.CompareAndSwap(false, passed)
		return passed
	})
}

// Narrow gives a shard the extents that its leader has found a lane's sessions to have.
func (r *Router) Narrow(ctx context.Context, id uint32, c *command.Narrow) error {
	_, err := r.propose(ctx, id, command.KindNarrow, c)
	return err
}

// Recount gives a shard what its leader has found in the reports from before votes were counted.
func (r *Router) Recount(ctx context.Context, id uint32, c *command.Recount) error {
	_, err := r.propose(ctx, id, command.KindRecount, c)
	return err
}
