package presence

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/lane/watermark"
	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/lib/sleep"
)

// JoiningMethod is the peer method that a node gives to Watch.HandleJoining.
const JoiningMethod = "joining.v1"

const (
	// A watermark is 1.5 s behind the clock. slowAfter and tellEvery together leave most of that to the backend.
	slowAfter = 200 * time.Millisecond
	tellEvery = 250 * time.Millisecond
	// slowFor is how long a registration is awaited after it was last seen to be under way.
	slowFor = time.Second
	// stuckAfter is how long one that is under way holds its room for no more than the allowance. It may be a roster that the backend keeps repeating.
	// The wait for a refused one outlasts refusedFor by longer.
	stuckAfter = time.Second
	// refusedFor is how long the backend has for its next try, unless the allowance is shorter.
	refusedFor = 30 * time.Second
	// mostRooms bounds what each tick puts in a log. An overload holds up hundreds, and beyond it all rooms wait.
	mostRooms = 1536
)

// awaited is the registrations that are held up. Each room's are ordered by both their times, so the first is the earliest and lapses first.
type awaited map[watermark.RoomKey][]wait

type wait struct {
	joinedAt int64
	until    time.Time
}

// told is a room's first wait, as a gateway tells the nodes.
type told struct {
	_        struct{} `cbor:",toarray"`
	Room     watermark.RoomKey
	JoinedAt int64
	Millis   int64
}

func (a awaited) add(room watermark.RoomKey, w wait) {
	if _, listed := a[room]; !listed && len(a) >= mostRooms {
		room = watermark.EveryRoom
	}
	// Rounding up bounds a room's waits by the time that they cover, however many are refused.
	w.until = w.until.Add(tellEvery - time.Duration(w.until.UnixNano())%tellEvery)
	covers := func(a, b wait) bool { return a.joinedAt <= b.joinedAt && a.until.Sub(b.until) > -tellEvery/2 }
	if slices.ContainsFunc(a[room], func(other wait) bool { return covers(other, w) }) {
		return
	}
	waits := slices.DeleteFunc(a[room], func(other wait) bool { return covers(w, other) })
	at, _ := slices.BinarySearchFunc(waits, w.until, func(w wait, until time.Time) int { return w.until.Compare(until) })
	a[room] = slices.Insert(waits, at, w)
}

// earliest also forgets what has lapsed.
func (a awaited) earliest(now time.Time) (all []told) {
	for room, waits := range a {
		if waits = slices.DeleteFunc(waits, func(w wait) bool { return !w.until.After(now) }); len(waits) == 0 {
			delete(a, room)
			continue
		}
		a[room], all = waits, append(all, told{Room: room, JoinedAt: waits[0].joinedAt, Millis: waits[0].until.Sub(now).Milliseconds()})
	}
	return all
}

// Registrations is those that one gateway is slow over, or has refused. No shard knows of their sessions, so it tells every node.
type Registrations struct {
	mu      sync.Mutex
	awaited awaited
	added   chan struct{}
}

// NewRegistrations returns none.
func NewRegistrations() *Registrations {
	return &Registrations{awaited: awaited{}, added: make(chan struct{}, 1)}
}

// Begin follows a registration that came at some time, until end is called.
func (r *Registrations) Begin(room string, joins watermark.Joins, came int64, allowance time.Duration) (end func(refused bool)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	var slow *time.Timer
	slow = time.AfterFunc(slowAfter, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case slow == nil:
			return
		case time.Since(began) >= stuckAfter:
			r.await(room, joins.Earliest, slowFor)
		case joins.Likely != 0:
			r.await(room, max(joins.Likely, came-allowance.Milliseconds()), slowFor)
		}
		slow.Reset(slowFor / 2)
	})
	return func(refused bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		slow.Stop()
		if slow = nil; refused {
			r.await(room, joins.Earliest, min(refusedFor, allowance))
		}
	}
}

func (r *Registrations) await(room string, joinedAt int64, d time.Duration) {
	r.awaited.add(watermark.KeyOf(room), wait{joinedAt, time.Now().Add(d)})
	select {
	case r.added <- struct{}{}:
	default:
	}
}

func (r *Registrations) earliest() []told {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.awaited.earliest(time.Now())
}

// Tell keeps the nodes told until ctx ends. It sends nothing while no registration is held up.
func (r *Registrations) Tell(ctx context.Context, caller Caller, nodes func() []string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		all := r.earliest()
		if len(all) == 0 {
			select {
			case <-r.added:
			case <-ctx.Done():
			}
			continue
		}
		body := cborenc.Marshal(all)
		for _, node := range nodes() {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), beaconEvery)
				defer cancel()
				_, _ = caller.Call(ctx, node, JoiningMethod, body) // the next round makes up for it
			})
		}
		sleep.For(ctx, tellEvery)
	}
}

// HandleJoining takes what a gateway's Registrations tell. Register it for JoiningMethod.
func (w *Watch) HandleJoining(_ context.Context, body []byte) ([]byte, error) {
	var all []told
	if err := cborenc.Unmarshal(body, &all); err != nil {
		return nil, fmt.Errorf("reading the registrations that are held up: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	for _, t := range all {
		// The room's next wait is told only once this one has lapsed.
		w.awaited.add(t.Room, wait{t.JoinedAt, now.Add(min(time.Duration(t.Millis)*time.Millisecond, refusedFor) + tellEvery)})
	}
	return nil, nil
}

// Joining returns the rooms whose registrations any gateway may be holding up.
func (w *Watch) Joining(allowance time.Duration) (joining watermark.Joining) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.awaitAbsent(w.now(), allowance)
	for _, t := range w.awaited.earliest(w.now()) {
		if joining == nil {
			joining = watermark.Joining{}
		}
		joining[t.Room] = t.JoinedAt
	}
	return joining
}
