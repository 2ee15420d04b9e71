package ingest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/notice"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/storage/wal"
)

const (
	defaultMaxBytes   = 128 << 20
	defaultShardBytes = 8 << 20
	// defaultTimeout outlasts an election, so that a leader's death moves no client.
	defaultTimeout = 5 * time.Second
	// entryBytes is the size at which an entry goes without waiting for more.
	entryBytes = 512 << 10

	// An entry costs the cluster as much as dozens of reports. So a process aims at
	// lingeredPerSecond entries over all shards, however many shards there are.
	lingeredPerSecond    = 64
	minLinger, maxLinger = 250 * time.Millisecond, time.Second
	// aheadOfBeat is about what it takes to compress and send a round.
	aheadOfBeat = 2 * time.Millisecond
	// hurriedPerSecond bounds the extra entries for callers who wait. An idle
	// process sends theirs at once, and a busy one makes them share.
	hurriedPerSecond, hurriedBurst = 2000, 100
	// awaitedPerSecond is the same for streams that would like an ack soon. No person waits for
	// one, so beyond this rate they go with the next round, and a busy process makes no more entries than a quiet one.
	awaitedPerSecond, awaitedBurst = 2, 200
	// backlogItems on their way are worth an entry of their own: the client may have more, and no room to send them.
	backlogItems = 128

	// troubleMemory is how long a refusal for overload is remembered: clients retry sooner.
	troubleMemory = 3 * time.Second
	// slowEntry is how long an entry may be in flight before its clients count as kept waiting.
	slowEntry = time.Second
)

// Proposer appends a command to a shard's log, and returns its result. It does not keep the command.
type Proposer interface {
	Propose(ctx context.Context, shard uint32, command []byte) ([]byte, error)
	// ProposeNow is Propose for a caller who is held up. It shares less with other commands, so it costs more.
	ProposeNow(ctx context.Context, shard uint32, command []byte) ([]byte, error)
	Shards() int
}

// Options are a Batcher's limits. The zero value is the defaults.
type Options struct {
	// Gateway is the id on whose clock the sessions' allowance runs. Unless it is 0, Beat must run.
	Gateway uint64
	// WriteTrips returns what distance adds to the time of a proposal.
	WriteTrips func() time.Duration
	// AwaitOwners has a shard tell some owners of its late reports, and returns those that it could not tell. Real shards need it.
	AwaitOwners func(ctx context.Context, shard uint32, owners notice.Owners) notice.Owners
	// LacksShard, if set, reports whether a shard that gives no answer is certain not to exist.
	LacksShard func(ctx context.Context, shard uint32) bool
	// MaxBytes and ShardBytes bound what waits or is in flight, in all and for one shard.
	MaxBytes, ShardBytes int
	// Linger is the longest that reports wait for others when no caller waits for them.
	// By default it grows with the number of shards.
	Linger time.Duration
	// Phase, if it is set and has an answer, says how far ahead of each multiple of the linger a round goes.
	Phase func(linger time.Duration) (time.Duration, bool)
	// Timeout is how long reports wait to be sent, and how long an entry is tried, before they are refused.
	Timeout time.Duration
}

// Batcher is one process's way into the shards.
type Batcher struct {
	proposer  Proposer
	options   Options
	started   time.Time
	phase     time.Duration // of its rounds, on the wall clock
	held      atomic.Int64  // bytes in all queues
	heldBack  atomic.Int64  // bytes that wait for room in them
	hurried   *rate.Limiter
	awaited   *rate.Limiter
	sessions  sessions
	gathering gathering

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	queues map[uint32]*queue
}

// New starts a Batcher.
func New(p Proposer, opt Options) *Batcher {
	opt.MaxBytes = cmp.Or(opt.MaxBytes, defaultMaxBytes)
	opt.ShardBytes = cmp.Or(opt.ShardBytes, defaultShardBytes)
	opt.Timeout = cmp.Or(opt.Timeout, defaultTimeout)
	if opt.WriteTrips == nil {
		opt.WriteTrips = func() time.Duration { return 0 }
	}
	b := &Batcher{
		proposer: p, options: opt, started: time.Now(),
		// Edges that start together would otherwise send their rounds together, in a burst that tickets wait behind.
		phase:   rand.N(time.Minute).Truncate(wal.Beat) + aheadOfBeat + rand.N(time.Millisecond),
		hurried: rate.NewLimiter(hurriedPerSecond, hurriedBurst), awaited: rate.NewLimiter(awaitedPerSecond, awaitedBurst),
		queues: map[uint32]*queue{},
	}
	b.ctx, b.stop = context.WithCancel(context.Background())
	b.running.Go(func() { b.sessions.sweep(b.ctx, b.started) })
	return b
}

// Close refuses all that is not yet saved, and all that comes later.
func (b *Batcher) Close() {
	b.mu.Lock()
	b.stop()
	b.mu.Unlock()
	b.running.Wait()
}

var errClosed = apierr.New(apierr.Unavailable, "this server is shutting down")

func (b *Batcher) queue(shard uint32) (*queue, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ctx.Err() != nil {
		return nil, errClosed
	}
	q := b.queues[shard]
	if q == nil {
		q = newQueue(b, shard)
		b.queues[shard] = q
		b.running.Go(q.run)
	}
	return q, nil
}

// untilNextRound is the time until lingering entries go. All shards share the
// moment, so that their entries can share packets. It is just ahead of a beat of the nodes' logs,
// so they share an fsync with those of other gateways, and do not wait for it.
func (b *Batcher) untilNextRound() time.Duration {
	linger := b.options.Linger
	if linger == 0 {
		linger = min(max(time.Duration(b.proposer.Shards())*time.Second/lingeredPerSecond, minLinger), maxLinger).Truncate(wal.Beat)
	}
	return linger - (time.Duration(time.Now().UnixNano())+b.phaseAt(linger))%linger
}

func (b *Batcher) phaseAt(linger time.Duration) time.Duration {
	if b.options.Phase != nil {
		if phase, given := b.options.Phase(linger); given {
			return phase
		}
	}
	return b.phase
}

// second counts from the Batcher's start, and is never 0.
func (b *Batcher) second() int32 { return int32(time.Since(b.started)/time.Second) + 1 }

// NoteOverload records that the caller itself refused a session's reports for overload.
func (b *Batcher) NoteOverload(at command.Address) {
	if s, err := b.open(at, nil); err == nil {
		s.NoteOverload()
		s.Close()
	}
}
