package httpapi

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/query"
)

const (
	// A room is glanced at every glanceEvery, and a restForASpan later for each span that must be counted.
	glanceEvery, restForASpan = 200 * time.Millisecond, time.Millisecond
	// Glances are paced so that each room has one within glanceWithin, if every held ticket is on a room of its own. They then take a twelfth of the cores.
	glanceWithin = 1250 * time.Millisecond
	// heldPerCore tickets can all have their last hearing in the time that a shutdown allows.
	heldPerCore, leastHeld = 512, 1024

	// unstamped stands for the stamp where a glance did not give it.
	unstamped = math.MaxUint64
)

var errTooManyHeld = apierr.New(apierr.Overloaded, "this node holds too many tickets that wait; ask again without wait, or at another node")

// sight is what a glance shows one ticket.
type sight struct {
	watermark int64
	stamp     uint64
	// gone says that the room has been erased, or has expired.
	gone bool
}

// sightOf returns a glance's sight for its nth span. If it has no such span, it is unstamped.
func sightOf(glance *query.Glance, nth int) sight {
	if nth < 0 || nth >= len(glance.Stamps) {
		return sight{watermark: glance.Watermark, stamp: unstamped}
	}
	return sight{watermark: glance.Watermark, stamp: glance.Stamps[nth]}
}

// watches bounds the held tickets, and glances at each of their rooms for them all.
type watches struct {
	glance func(context.Context, string, []clock.Span) (*query.Glance, error)
	pace   *rate.Limiter
	held   roomShares

	mu    sync.Mutex
	rooms map[string]*watch
}

// watch is a room's followers, with the span that each wants counted, if any.
type watch struct {
	followers map[chan sight]clock.Span
	stop      context.CancelFunc
}

func newWatches(service *query.Service, cores int) *watches {
	return &watches{
		glance: service.Glance, pace: rate.NewLimiter(rate.Limit(float64(mostHeld(cores))/glanceWithin.Seconds()), cores),
		held: roomShares{most: mostHeld(cores)}, rooms: map[string]*watch{},
	}
}

func mostHeld(cores int) int { return max(heldPerCore*cores, leastHeld) }

// admit counts a ticket as held, or refuses it.
func (w *watches) admit(room string) (leave func(), _ error) {
	if !w.held.take(room) {
		return nil, errTooManyHeld
	}
	gauge := admitted.WithLabelValues("held tickets")
	gauge.Inc()
	return func() {
		gauge.Dec()
		w.held.giveBack(room)
	}, nil
}

// follow gives the sights of a room until it is stopped. A follower that has not taken one misses the next.
func (w *watches) follow(room string, counted clock.Span) (_ <-chan sight, stop func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	shared := w.rooms[room]
	if shared == nil {
		ctx, cancel := context.WithCancel(context.Background())
		shared = &watch{followers: map[chan sight]clock.Span{}, stop: cancel}
		w.rooms[room] = shared
		go w.run(ctx, room, shared)
	}
	sights := make(chan sight, 1)
	shared.followers[sights] = counted
	return sights, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(shared.followers, sights)
		if len(shared.followers) == 0 {
			shared.stop()
			delete(w.rooms, room)
		}
	}
}

func (w *watches) run(ctx context.Context, room string, shared *watch) {
	for rest := glanceEvery; sleep.For(ctx, rest) && w.pace.Wait(ctx) == nil; {
		w.mu.Lock()
		followers := maps.Clone(shared.followers)
		w.mu.Unlock()
		spans, places := distinct(followers)
		glance, err := w.glanceInTime(ctx, room, spans)
		for sights, span := range followers {
			seen := sight{stamp: unstamped, gone: apierr.Is(err, apierr.UnknownRoom)}
			if err == nil {
				seen = sightOf(glance, places[span])
			}
			select {
			case sights <- seen:
			default:
			}
		}
		rest = glanceEvery + time.Duration(len(spans))*restForASpan
	}
}

func (w *watches) glanceInTime(ctx context.Context, room string, spans []clock.Span) (_ *query.Glance, err error) {
	defer panics.Panic("a glance for held tickets", &err)
	ctx, cancel := context.WithTimeout(ctx, DefaultTicketWait)
	defer cancel()
	return w.glance(ctx, room, spans)
}

// distinct lists the followers' spans, each once, and gives the place of each. The empty one has none.
func distinct(followers map[chan sight]clock.Span) (spans []clock.Span, places map[clock.Span]int) {
	places = map[clock.Span]int{{}: -1}
	for _, span := range followers {
		if _, listed := places[span]; !listed {
			places[span], spans = len(spans), append(spans, span)
		}
	}
	return spans, places
}
