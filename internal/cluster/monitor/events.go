package monitor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
	"example.com/freezeframe/internal/cluster/shard/incidentstore"
)

const (
	postsAtOnce = 16
	// An event is tried again after a pause that doubles.
	firstRetry, longestRetry = time.Second, 5 * time.Minute
	// A pulse is acted on for so many steps after it was asked for: its round's three, and the next pulse.
	// After a longer stall, another monitor may have posted what follows its events.
	pulseSteps = 4
	// A failing event is given up at this age, which is just before its shard would forget it.
	giveUpAfter = incidentstore.EventLife*time.Millisecond - 2*longestRetry
)

// ThrottledError is the failure of a post whose receiver asks for a pause in all posts.
type ThrottledError struct {
	Cause error
	Pause time.Duration
}

func (e *ThrottledError) Error() string { return e.Cause.Error() }

// courier has events delivered beside the rounds, so that a slow receiver holds up nothing.
// An event leaves its shard only once it is done, so a crash can repeat it and cannot lose it.
type courier struct {
	*monitor
	mu       sync.Mutex
	attempts map[string]*attempt // by the event's id
	// due is what the last round found, less what has been started since. It holds until stale.
	due     []*attempt
	stale   time.Time
	posting int
	// resumes is when the receiver wants posts again.
	resumes time.Time
}

type attempt struct {
	event         *incidentstore.PendingEvent
	age           time.Duration
	posting, done bool
	// listed is the time of the last round that had it, and next that of its next attempt.
	listed, next time.Time
	pause        time.Duration
}

func newCourier(m *monitor) *courier { return &courier{monitor: m, attempts: map[string]*attempt{}} }

// resting returns, sorted, the incidents that have an event whose next attempt is some way off.
// The shards list others in their place, so events that the receiver refuses hold up none of the rest.
func (c *courier) resting() (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	soon := time.Now().Add(roundEvery)
	for _, a := range c.attempts {
		if !a.done && a.next.After(soon) {
			ids = append(ids, a.event.Incident.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// step starts the attempts that are due, and adds the events that are done to the reviews.
// An event waits until its incident's earlier ones have left the shard, or else the next monitor could repeat one of those after it.
func (c *courier) step(ctx context.Context, asked time.Time, pulses []*shard.Pulse, reviews []command.Review) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, waiting := time.Now(), 0
	c.due, c.stale = nil, asked.Add(pulseSteps*(stepWait+c.travel))
	for id, p := range pulses {
		if p == nil {
			continue
		}
		heldUp := map[string]bool{}
		for i := range p.Events {
			e := &p.Events[i]
			a := c.attempts[e.ID]
			if a == nil {
				a = &attempt{event: e}
				c.attempts[e.ID] = a
			}
			a.listed, a.age = now, time.Duration(p.Now-e.At)*time.Millisecond
			if a.done {
				reviews[id].Delivered = append(reviews[id].Delivered, e.Key)
				heldUp[e.Incident.ID] = true
				continue
			}
			if c.Deliver != nil && !heldUp[e.Incident.ID] && !a.posting && !now.Before(a.next) {
				c.due = append(c.due, a)
			}
			heldUp[e.Incident.ID], waiting = true, waiting+1
		}
	}
	maps.DeleteFunc(c.attempts, func(_ string, a *attempt) bool {
		if !a.done && !a.listed.Equal(now) && a.next.After(now) {
			waiting++
		}
		return !a.posting && now.Sub(a.listed) > forgetAfter && now.Sub(a.next) > forgetAfter
	})
	eventsWaiting.Set(float64(waiting))
	c.start(ctx)
}

// start runs under the lock.
func (c *courier) start(ctx context.Context) {
	for ; len(c.due) > 0 && c.posting < postsAtOnce && !time.Now().Before(c.resumes) && time.Now().Before(c.stale) && ctx.Err() == nil; c.due = c.due[1:] {
		a := c.due[0]
		a.posting, c.posting = true, c.posting+1
		c.running.Go(func() { c.post(ctx, a) })
	}
}

// current reports whether the rounds have kept up, so that no other monitor can have got ahead.
func (c *courier) current() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.stale)
}

func (c *courier) post(ctx context.Context, a *attempt) {
	err := c.Deliver(ctx, &a.event.Event, c.current)
	c.mu.Lock()
	defer c.mu.Unlock()
	a.posting, c.posting = false, c.posting-1
	switch {
	case err == nil:
		a.done = true
		posts.WithLabelValues("delivered").Inc()
		// Only success starts the next at once, so a receiver that is down gets few posts a round.
		c.start(ctx)
	case ctx.Err() == nil:
		c.noteFailure(a, err)
	}
}

func (c *courier) noteFailure(a *attempt, err error) {
	now := time.Now()
	a.pause = min(max(2*a.pause, firstRetry), longestRetry)
	pause := a.pause - rand.N(a.pause/4) //nolint:gosec // jitter
	if throttled, is := errors.AsType[*ThrottledError](err); is && now.Add(throttled.Pause).After(c.resumes) {
		c.resumes = now.Add(throttled.Pause)
	}
	a.next = now.Add(pause)
	if a.age > giveUpAfter {
		a.done = true
		posts.WithLabelValues("given_up").Inc()
		slog.Error("giving up on telling the webhook", "event", a.event.ID, "error", err)
		return
	}
	posts.WithLabelValues("failed").Inc()
	slog.Warn("cannot tell the webhook; trying again", "event", a.event.ID, "in", max(pause, c.resumes.Sub(now)).Round(time.Millisecond), "error", err)
}
