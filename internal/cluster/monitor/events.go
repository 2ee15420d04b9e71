package monitor

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"example.com/freezeframe/internal/cluster/shard"
	"example.com/freezeframe/internal/cluster/shard/command"
)

const (
	postsAtOnce = 16
	// An event is tried again after a pause that doubles, and given up once it has failed and is so old.
	firstRetry, longestRetry = time.Second, 5 * time.Minute
	giveUpAfter              = time.Hour
)

// courier has events delivered beside the rounds, so that a slow receiver holds up nothing.
// An event leaves its shard only once it is done, so a crash can repeat it and cannot lose it.
type courier struct {
	*monitor
	mu       sync.Mutex
	attempts map[string]*attempt // by the event's id
	posting  int
}

type attempt struct {
	posting, done bool
	listed, due   time.Time
	pause         time.Duration
}

func newCourier(m *monitor) *courier { return &courier{monitor: m, attempts: map[string]*attempt{}} }

// step starts the attempts that are due, and adds the events that are done to the reviews. An incident's events go in order.
func (c *courier) step(ctx context.Context, pulses []*shard.Pulse, reviews []command.Review) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, waiting := time.Now(), 0
	for id, p := range pulses {
		if p == nil {
			continue
		}
		heldUp := map[string]bool{}
		for i := range p.Events {
			e := &p.Events[i]
			a := c.attempts[e.ID]
			if a == nil {
				a = new(attempt)
				c.attempts[e.ID] = a
			}
			if a.listed = now; a.done {
				reviews[id].Delivered = append(reviews[id].Delivered, e.Key)
				continue
			}
			if c.Deliver != nil && !heldUp[e.Incident.ID] && !a.posting && !now.Before(a.due) && c.posting < postsAtOnce {
				a.posting, c.posting = true, c.posting+1
				c.running.Go(func() { c.post(ctx, e, a, time.Duration(p.Now-e.At)*time.Millisecond) })
			}
			heldUp[e.Incident.ID], waiting = true, waiting+1
		}
	}
	eventsWaiting.Set(float64(waiting))
	maps.DeleteFunc(c.attempts, func(_ string, a *attempt) bool { return !a.posting && now.Sub(a.listed) > forgetAfter })
}

func (c *courier) post(ctx context.Context, e *shard.PendingEvent, a *attempt, age time.Duration) {
	err := c.Deliver(ctx, &e.Event)
	c.mu.Lock()
	defer c.mu.Unlock()
	a.posting, c.posting, a.pause = false, c.posting-1, min(max(2*a.pause, firstRetry), longestRetry)
	switch a.due = time.Now().Add(a.pause); {
	case err == nil:
		a.done = true
		posts.WithLabelValues("delivered").Inc()
	case ctx.Err() != nil:
	case age > giveUpAfter:
		a.done = true
		posts.WithLabelValues("given_up").Inc()
		slog.Error("giving up on telling the webhook", "event", e.ID, "error", err)
	default:
		posts.WithLabelValues("failed").Inc()
		slog.Warn("cannot tell the webhook; trying again", "event", e.ID, "in", a.pause, "error", err)
	}
}
