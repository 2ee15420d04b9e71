package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/sleep"
)

const (
	// slowAfter and tellEvery together leave most of what watermarks lag beyond the grace for the way to the shards.
	slowAfter = 200 * time.Millisecond
	tellEvery = 250 * time.Millisecond
	// patience is for how long after its joined_at the grace alone covers a registration that is under way.
	patience = watermark.Grace*time.Millisecond - 3*time.Second
	// slowFor is how long a registration is awaited after it was last seen to be under way.
	slowFor = 2 * time.Second
	// stuckAfter is how long one that is under way holds its room for no more than the allowance. It may be a roster that the backend keeps repeating.
	stuckAfter = time.Second
	// refusedFor is how long the backend has for its next try, unless the allowance is shorter.
	refusedFor = 30 * time.Second
	// waitStep is what the ends of waits are rounded up to, so that a room is told of at most once in that time however often it is refused.
	waitStep = 2 * time.Second
)

// Registrations is those that one gateway is slow over, or has refused. No shard knows of their sessions, so the gateway has their rooms wait.
// It tells every shard, as only a room's home knows where its lanes are, and that may be the shard which is out of reach.
type Registrations struct {
	proposer Proposer
	started  time.Time
	added    chan struct{}

	mu sync.Mutex
	// all has the waits that have not ended, and fresh those that no shard has been told of. They end in ms since started.
	all, fresh roomWaits
	// busy has the shards that are being told, and missed has the earlier waits that a shard may lack.
	// A slow shard is told only those. Waits are many when the cluster is overloaded, and telling it all again would make that worse.
	busy   map[uint32]bool
	missed map[uint32]roomWaits
}

type roomWaits map[watermark.RoomKey]watermark.Waits

// NewRegistrations returns none.
func NewRegistrations(p Proposer) *Registrations {
	return &Registrations{
		proposer: p, started: time.Now(), added: make(chan struct{}, 1),
		all: roomWaits{}, fresh: roomWaits{}, busy: map[uint32]bool{}, missed: map[uint32]roomWaits{},
	}
}

// Begin follows a registration that came at some time, until end is called.
func (r *Registrations) Begin(room string, joins watermark.Joins, came int64, allowance time.Duration) (end func(refused bool)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	var slow *time.Timer
	slow = time.AfterFunc(max(slowAfter, patience-time.Duration(came-joins.Earliest)*time.Millisecond), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case slow == nil:
			return
		case time.Since(began) >= stuckAfter:
			r.await(room, joins.Earliest, slowFor)
		case joins.Likely != 0:
			r.await(room, max(joins.Likely, came-max(allowance.Milliseconds(), watermark.Grace)), slowFor)
		}
		slow.Reset(slowFor / 4)
	})
	return func(refused bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		slow.Stop()
		slow = nil
		if refused {
			r.await(room, joins.Earliest, min(refusedFor, max(allowance, watermark.Grace*time.Millisecond)))
		}
	}
}

// await runs under mu.
func (r *Registrations) await(room string, joinedAt int64, d time.Duration) {
	key, until := watermark.KeyOf(room), (time.Since(r.started)+d).Truncate(waitStep)+waitStep
	wait := watermark.Wait{From: joinedAt, Until: until.Milliseconds()}
	if !r.all[key].Covers(wait) {
		r.all[key], r.fresh[key] = r.all[key].With(wait), r.fresh[key].With(wait)
		signal(r.added)
	}
}

// Tell keeps the shards told until ctx ends. It sends nothing while no registration is held up.
func (r *Registrations) Tell(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	// What is refused as the gateway shuts down is still told.
	outlasting := context.WithoutCancel(ctx)
	defer r.round(outlasting, &telling)
	for ctx.Err() == nil {
		if r.round(outlasting, &telling) {
			sleep.For(ctx, tellEvery)
			continue
		}
		select {
		case <-r.added:
		case <-ctx.Done():
		}
	}
}

// round tells each shard what it lacks, and reports whether any room still waits.
func (r *Registrations) round(ctx context.Context, telling *sync.WaitGroup) (waiting bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Since(r.started).Milliseconds()
	fresh, freshCommands := r.fresh, r.fresh.encode(now)
	r.fresh = roomWaits{}
	for shard := range uint32(r.proposer.Shards()) {
		if r.busy[shard] {
			r.missed[shard] = r.missed[shard].add(fresh, now)
			continue
		}
		waits, commands := fresh, freshCommands
		if len(r.missed[shard]) > 0 {
			waits = r.missed[shard].add(fresh, now)
			commands = waits.encode(now)
			delete(r.missed, shard)
		}
		if len(commands) > 0 {
			r.busy[shard] = true
			telling.Go(func() { r.tell(ctx, shard, waits, commands) })
		}
	}
	for room, waits := range r.all {
		if len(waits.After(now)) == 0 {
			delete(r.all, room)
		}
	}
	return len(r.all) > 0
}

func (r *Registrations) tell(ctx context.Context, shard uint32, waits roomWaits, commands [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	var sending errgroup.Group
	for _, await := range commands {
		sending.Go(func() error {
			_, err := r.proposer.Propose(ctx, shard, await)
			return err
		})
	}
	failed := sending.Wait() != nil
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy[shard] = false
	if failed {
		r.missed[shard] = r.missed[shard].add(waits, time.Since(r.started).Milliseconds())
	}
}

// add takes in those of some waits that have not ended. Like append, it returns the result, and may start from nil.
func (rooms roomWaits) add(more roomWaits, now int64) roomWaits {
	if rooms == nil {
		rooms = roomWaits{}
	}
	for room, waits := range more {
		for _, wait := range waits.After(now) {
			rooms[room] = rooms[room].With(wait)
		}
	}
	return rooms
}

// encode returns the commands that tell of the waits which have not ended.
func (rooms roomWaits) encode(now int64) (commands [][]byte) {
	byEnd := map[int64]watermark.Joining{}
	for room, waits := range rooms {
		for _, wait := range waits.After(now) {
			if byEnd[wait.Until] == nil {
				byEnd[wait.Until] = watermark.Joining{}
			}
			byEnd[wait.Until][room] = wait.From
		}
	}
	for until, joining := range byEnd {
		commands = append(commands, command.EncodeAwaits(joining, until-now)...)
	}
	return commands
}
