package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/cluster/multiraft"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
)

// A round on a large room calls many nodes and visits many lanes, whatever it asks. So the rounds of tickets that are heard at the
// same time travel together, as a batch: one call to each node, and one visit to each lane.
//
// A round that finds no other under way leaves at once. Otherwise it joins the next batch, which leaves a gap after the last one
// for each that is still under way. So the calls do not grow with the tickets, and when nodes are slow the batches grow and each
// ticket costs less. No batch waits for another to end, so one that is stuck holds up nobody else.
//
// A batch needs, of each shard, the highest log index that any of its rounds does. Each then sees all that it would have alone.

const (
	// batchedFrom is the fewest lanes of a room whose rounds are batched.
	batchedFrom = 4
	// The gap grows with the lanes, as what a batch saves does.
	gapForALane, longestGap = 200 * time.Microsecond, 6 * time.Millisecond
	// A census visits every lane of a huge room, whose later rounds visit few. So it leaves only once in this long while tickets keep coming.
	censusTick = 25 * time.Millisecond
	// fullBatch keeps a node's response to a few MB.
	fullBatch = 64
)

var batchSizes = promauto.NewSummary(prometheus.SummaryOpts{
	Name: "freezeframe_batched_questions", Help: "The questions of tickets on a large room that went to its lanes together.",
})

// batches has the rounds that wait or are under way, by room.
type batches struct {
	// send runs a batch's round. Before it waits for anything, it gives a way to word the failure of a ticket that gives up.
	send func(ctx context.Context, r *round, begun func(explain)) ([]heard, error)

	mu    sync.Mutex
	lines map[lineKey]*line
}

// explain says why a round has given no answer by the end of ctx.
type explain func(ctx context.Context) error

func newBatches() *batches {
	return &batches{lines: map[lineKey]*line{}, send: func(ctx context.Context, r *round, begun func(explain)) ([]heard, error) {
		s := r.spread()
		begun(func(ctx context.Context) error { return s.giveUp(ctx, r.request.Shards, ctx.Err()) })
		return r.run(ctx, s)
	}}
}

// lineKey is the same for the rounds that go to the same lanes.
type lineKey struct {
	room                 string
	home                 uint64
	lanes, retired, kept int
	// kind sets apart the rounds that go to other copies. A probe that left with a census would meet a copy that has no rasters.
	kind roundKind
	// tickets sets theirs apart from a jury's, which come eight at a time. A batch is answered only as a whole.
	tickets bool
	// barrier sets apart the rounds that need a shard's leader, as they may have to wait for an election.
	barrier bool
	// ticks sets apart the first rounds on a huge room.
	ticks bool
}

// gap is how long after the last batch the next one leaves. A line that has none under way has just been made, or has a batch waiting.
func (k lineKey) gap(underWay int) time.Duration {
	if k.ticks {
		return time.Duration(max(1, underWay)) * censusTick
	}
	return time.Duration(underWay) * min(time.Duration(k.lanes-k.retired)*gapForALane, longestGap)
}

// line is a room's rounds. It exists while any waits or is under way.
type line struct {
	underWay int
	lastLeft time.Time
	next     *batch
}

type batch struct {
	round
	ctx    context.Context //nolint:containedctx // it ends when the last of its tickets has given up
	cancel context.CancelFunc
	// The lock of the batches guards these three.
	waiting  int
	departed bool
	explain  explain

	done    chan struct{}
	answers []heard
	err     error
}

// ask has a round answered together with others. It returns neither an answer nor an error if the round must go alone.
func (b *batches) ask(ctx context.Context, r *round) (*heard, error) {
	room := &r.request.Room
	// A keynote's census on this node's own copies has no call to share, and few lanes to visit.
	savesNothing := r.request.kind() == lightRound && !huge(room) && r.staysHere()
	if savesNothing || !r.request.batchable() {
		return nil, nil
	}
	needs := r.needs(r.request.Shards)
	key := lineKey{room: r.request.ID, home: room.Home, lanes: room.Lanes, retired: room.Retired, kept: len(room.Kept), kind: r.request.kind(), tickets: isTicket(ctx)}
	key.barrier = slices.ContainsFunc(needs, func(ref shardRef) bool { return ref.After == 0 })
	key.ticks = huge(room) && r.request.Questions[0].Coverage != nil
	joined, place := b.join(key, r, needs)
	if joined == nil {
		return nil, nil
	}
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil, b.quit(joined)(ctx)
	}
	switch {
	case apierr.Is(joined.err, apierr.TooLarge), joined.err == nil && joined.answers[place].Alone:
		return nil, nil
	case joined.err != nil:
		return nil, joined.err
	}
	return &joined.answers[place], nil
}

func batched(room *command.Room) bool { return room.Lanes-room.Retired >= batchedFrom }

// batchable reports whether a request's one question is a usual one to all of a large room's lanes.
func (r *askRequest) batchable() bool {
	toAllLanes := r.From == 0 && r.Only == nil && !r.Questions[0].FindsInPanel()
	return batched(&r.Room) && toAllLanes && !r.ForErasure && !r.apart()
}

// join returns a round's batch and its place there, or nil if it does not fit the next one.
func (b *batches) join(key lineKey, r *round, needs []shardRef) (_ *batch, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.lines[key]
	if l == nil {
		l = new(line)
		b.lines[key] = l
	}
	next, fresh := l.next, l.next == nil
	if fresh {
		next = &batch{round: round{router: r.router, request: r.request}, done: make(chan struct{}), explain: context.Context.Err}
		next.request.Batch, next.request.Questions = true, nil
		next.ctx, next.cancel = context.WithCancel(context.Background())
		l.next = next
	} else {
		needs = covering(needs, next.request.Shards, key.barrier)
	}
	if needs == nil {
		return nil, 0
	}
	place = len(next.request.Questions)
	next.request.Questions, next.request.Shards = append(next.request.Questions, r.request.Questions[0]), needs
	next.waiting++
	// A first round has just polled the copies, and knows best which are quick.
	if fresh || r.request.Shards[0].After == 0 {
		next.order = r.order
	}

	switch wait := time.Until(l.lastLeft.Add(key.gap(l.underWay))); {
	case wait <= 0 || place+1 == fullBatch:
		b.depart(key, l)
	case fresh:
		time.AfterFunc(wait, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			if l.next == next {
				b.depart(key, l)
			}
		})
	}
	return next, place
}

// covering raises one list of needs to include another. It returns nil if they are of different shards,
// or if that takes a barrier and none is allowed.
func covering(needs, others []shardRef, barrier bool) []shardRef {
	if !slices.EqualFunc(needs, others, func(a, b shardRef) bool { return a.Shard == b.Shard }) {
		return nil
	}
	for i := range needs {
		needs[i].After = multiraft.AtLeast(needs[i].After, others[i].After)
		if others[i].After == 0 {
			needs[i].After = 0
		}
		if needs[i].After == 0 && !barrier {
			return nil
		}
	}
	return needs
}

// depart sends a line's next batch off. It runs under mu.
func (b *batches) depart(key lineKey, l *line) {
	leaving := l.next
	l.next, l.lastLeft, leaving.departed = nil, time.Now(), true
	l.underWay++
	if leaving.waiting == 0 {
		leaving.cancel()
	}
	batchSizes.Observe(float64(len(leaving.request.Questions)))
	go func() {
		defer b.arrive(key, l, leaving)
		defer panics.Panic("a batch of questions", &leaving.err)
		leaving.answers, leaving.err = b.send(leaving.ctx, &leaving.round, func(e explain) {
			b.mu.Lock()
			defer b.mu.Unlock()
			leaving.explain = e
		})
	}()
}

func (b *batches) arrive(key lineKey, l *line, arrived *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.underWay--
	if l.underWay == 0 && l.next == nil {
		delete(b.lines, key)
	}
	arrived.cancel()
	close(arrived.done)
}

// quit takes a ticket that has given up out of its batch. The last one stops the batch, unless others may still join it.
func (b *batches) quit(left *batch) explain {
	b.mu.Lock()
	defer b.mu.Unlock()
	left.waiting--
	if left.waiting == 0 && left.departed {
		left.cancel()
	}
	return left.explain
}
