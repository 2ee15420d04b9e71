// Package workload plays backends, clients and agents against a cluster, and records all that they send and get back.
// It knows only the public API, and judges nothing.
package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/test/faults/app"
	"example.com/freezeframe/test/faults/link"
	"example.com/freezeframe/test/faults/record"
)

const (
	ticketEvery = 40 * time.Millisecond
	timeEvery   = 50 * time.Millisecond
	exportEvery = time.Second
	// otherEvery paces the other routes.
	otherEvery = 100 * time.Millisecond
)

// roomSizes are the rooms that are open at any time. Every other one is rough, and the host of the last gives a slide show.
var roomSizes = []int{22, 14, 9, 7, 3, 8}

// Config describes a workload.
type Config struct {
	// URLs returns the processes that clients know of at the moment.
	URLs func() []string
	// Edges returns those of them that take no operator's call. They come last. It is needed with OperatorKey.
	Edges func() []string
	// Keynotes adds large rooms. The cluster's lane size is WideLane while one opens, and NarrowLane afterwards.
	Keynotes bool
	// Shapes adds galleries, and long rooms with churn. They change the lane size too.
	Shapes bool
	// WideURL is, while Upgrading, the process that was started with a lane size of WideLane.
	WideURL                           string
	BackendKey, AgentKey, OperatorKey string
	TLS                               *tls.Config
	Seed                              uint64
	// Lateness and Retention are the cluster's. Without Retention, no room is old enough to expire.
	Lateness, Retention time.Duration
	Record              *record.Writer
	// Apps each keep a room reporting through another client library, beside the Go client of this build.
	Apps []app.Program
	// Archived says that the cluster has an archive.
	Archived bool
	// Far says that its nodes are in distant regions.
	Far bool
	// Receiver, if set, is where the cluster posts its incidents.
	Receiver *Receiver
	// Upgrading is set while the cluster may hold processes of release 1.0.0. Until then, clients and agents keep to what that has.
	Upgrading *atomic.Bool
	// DropsRemarks is set while it may hold processes of a release before 5.0.0, which ignore a left_reason.
	DropsRemarks *atomic.Bool
}

// Workload is the running clients.
type Workload struct {
	Config
	// CutOff parts all clients from the cluster while it is set.
	CutOff atomic.Bool
	// Stranded parts only the clients that have a home from it.
	Stranded atomic.Bool

	http *http.Client
	// ctx is that of the clients' calls.
	ctx context.Context
	// began is a time before all rooms but the aging ones.
	began string
	// ended is when clients were told to send their last reports.
	ended int64
	// widening is held while the cluster's lane size is WideLane.
	keynotes atomic.Int64 // so far
	widening sync.Mutex
	// live ends when clients should send their last reports, and abort ends their calls.
	live            context.Context
	finish, abort   context.CancelFunc
	clients, agents sync.WaitGroup

	// rooms are those that were played live, replayed those that were delivered afterwards and still exist, and erased those that are gone for good.
	rooms, replayed, erased list[*room]
	// fleets are those that openFleets has played.
	fleets list[*fleet]
	// raced says that AddRaces was called, and races are the rooms whose guest's name was erased.
	raced bool
	races list[*race]
	// departed are the clients that have delivered all.
	departed list[*client]
	// backup is set in a workload that looks at a cluster restored from it.
	backup *record.Event
}

// list is a slice that only grows, and is safe for concurrent use.
type list[T any] struct {
	mu    sync.Mutex
	items []T
}

func (l *list[T]) add(item T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
}

func (l *list[T]) all() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.items
}

// any returns one of the items, or the zero value if there is none.
func (l *list[T]) any(rng *rand.Rand) (item T) {
	if items := l.all(); len(items) > 0 {
		item = items[rng.IntN(len(items))]
	}
	return item
}

// Idle returns a workload that plays only what it is told to. The caller must call Finish.
func Idle(ctx context.Context, config Config) *Workload {
	w := &Workload{Config: config, began: fmt.Sprint(record.Now() - 2*keynoteAge - marathonLength)}
	w.Upgrading, w.DropsRemarks = cmp.Or(w.Upgrading, new(atomic.Bool)), cmp.Or(w.DropsRemarks, new(atomic.Bool))
	ctx, w.abort = context.WithCancel(ctx)
	w.live, w.finish = context.WithCancel(ctx)
	w.ctx, w.http = ctx, w.newHTTP(w.CutOff.Load)
	return w
}

// Start starts the load. The caller must call Finish.
func Start(ctx context.Context, config Config) *Workload {
	w := Idle(ctx, config)
	ctx = w.ctx
	for slot := range roomSizes {
		w.clients.Go(func() { w.openRooms(ctx, slot) })
	}
	w.agents.Go(func() { w.askAround(ctx) })
	w.agents.Go(func() { w.askOtherwise(ctx) })
	w.clients.Go(func() { w.openFleets(ctx) })
	w.keepPlaying(ctx, 1, w.revisit)
	w.keepPlaying(ctx, 6, w.linkedRoom)
	for i, program := range w.Apps {
		w.keepPlaying(ctx, 100+uint64(i), func(ctx context.Context, rng *rand.Rand) { w.libraryRoom(ctx, rng, program.Name, program.Play) })
	}
	w.keepPlaying(ctx, 2, func(ctx context.Context, rng *rand.Rand) { w.doomedRoom(ctx, rng, shortRest) })
	w.keepPlaying(ctx, 5, func(ctx context.Context, rng *rand.Rand) { w.doomedRoom(ctx, rng, longRest) })
	w.keepPlaying(ctx, 7, w.wanderer)
	w.keepPlaying(ctx, 15, w.tardyRoom)
	if w.Keynotes {
		w.keepPlaying(ctx, 3, w.keynote)
	}
	if w.Shapes {
		w.keepPlaying(ctx, 8, w.shapes)
	}
	if w.Retention > 0 {
		w.keepPlaying(ctx, 4, w.agingRoom)
	}
	return w
}

// newHTTP returns a client whose connections are silent while cut is true.
func (w *Workload) newHTTP(cut func() bool) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: w.TLS, MaxIdleConnsPerHost: crowdSize,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return link.Dial(ctx, addr, cut, cut) },
	}}
}

// keepPlaying runs a script again and again, with a stream of random numbers of its own.
func (w *Workload) keepPlaying(ctx context.Context, stream uint64, script func(context.Context, *rand.Rand)) {
	w.clients.Go(func() {
		for rng := rand.New(rand.NewPCG(w.Seed, 1<<33+stream)); w.live.Err() == nil; {
			script(ctx, rng)
		}
	})
}

func (w *Workload) openRooms(ctx context.Context, slot int) {
	rng := rand.New(rand.NewPCG(w.Seed, uint64(slot)))
	for w.live.Err() == nil {
		now := record.Now() / 1000 * 1000
		r := &room{
			// The time in the id lets several runs use one cluster.
			id: fmt.Sprintf("faults-%d-%d-%d", w.Seed, slot, now/1000), seed: rng.Uint64(), size: roomSizes[slot], rough: slot%2 == 1,
			start: now - backfill, end: now + minLive + rng.Int64N(maxLive-minLive),
		}
		r.slideShow = slot == len(roomSizes)-1
		r.healthy = r.slideShow
		w.play(ctx, r, rng)
		sleep(w.live, time.Until(time.UnixMilli(r.end)))
	}
}

// askAround asks at a steady rate, whether or not answers come, and never twice: a refusal is an outcome too.
func (w *Workload) askAround(ctx context.Context) {
	rng := rand.New(rand.NewPCG(w.Seed, 1<<32))
	tickets, times, exports := time.Tick(ticketEvery), time.Tick(timeEvery), time.Tick(exportEvery)
	for {
		node := w.node(rng.IntN(1000))
		select {
		case <-w.live.Done():
			return
		case <-times:
			w.agents.Go(func() { w.time(ctx, node) })
		case <-exports:
			if r := w.pickRoom(rng); r != nil {
				w.agents.Go(func() { w.export(ctx, node, r) })
			}
		case <-tickets:
			if r := w.pickRoom(rng); r != nil {
				q := w.pickQuestion(r, rng)
				w.agents.Go(func() { w.ticket(ctx, node, r, q) })
			}
		}
	}
}

// askOtherwise asks about the same rooms and spans as askAround, by the other routes.
func (w *Workload) askOtherwise(ctx context.Context) {
	for rng := rand.New(rand.NewPCG(w.Seed, 1<<33)); sleep(w.live, otherEvery); {
		if r := w.pickRoom(rng); r != nil {
			ask := w.otherRoute(ctx, r, w.pickQuestion(r, rng), rng)
			node := w.node(rng.IntN(1000))
			w.agents.Go(func() { ask(node) })
		}
	}
}

func (w *Workload) pickRoom(rng *rand.Rand) *room {
	rooms := w.rooms.all()
	among := len(rooms)
	if among == 0 {
		return nil
	} else if rng.IntN(5) > 0 {
		among = min(among, len(roomSizes)+2)
	}
	return rooms[len(rooms)-1-rng.IntN(among)]
}

// pickQuestion favours the span that is being reported, and those that are turning final.
func (w *Workload) pickQuestion(r *room, rng *rand.Rand) record.Question {
	age := record.Now() - r.start
	switch rng.IntN(5) {
	case 0:
		age = rng.Int64N(min(age, r.end-r.start))
	case 1, 2:
		age -= readsAfterSpan + spanLength + rng.Int64N(w.longestWait())
	}
	return r.question(rng.IntN(askedSeats), age/spanLength)
}
