package apiclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
)

// A node that holds a ticket is rightly silent, and so is one that is paused. To tell them apart, it is asked the time every
// probeEvery, and given up if that takes probeWithin.
const probeEvery, probeWithin = time.Second, time.Second

// ticket puts a ticket, which may ask to wait. That wait is for the whole call, so a further node gets what is left of it.
func (c *Client) ticket(ctx context.Context, opt Options, as func(Options) request) (body []byte, err error) {
	if opt.Wait <= 0 {
		return c.call(ctx, as(opt), TicketPatience)
	}
	end := time.Now().Add(opt.Wait)
	ctx, cancel := context.WithDeadline(ctx, end.Add(callTimeout))
	defer cancel()
	c.repeats.Earn()
	err = errNoNodes
	nodes := c.nodes(time.Now())
	for i, node := range nodes {
		opt.Wait = time.Until(end).Round(time.Millisecond)
		body, err = c.fetchHeld(ctx, node, as(opt), i+1 < len(nodes))
		if err == nil || !Temporary(err) {
			c.health[node].noteAnswer()
			break
		}
		if ctx.Err() != nil || apierr.Is(err, apierr.Overloaded) && !c.repeats.Spend() {
			break
		}
	}
	return body, err
}

// fetchHeld is fetch, but that it gives up a node that has stopped, if another is left to ask.
func (c *Client) fetchHeld(ctx context.Context, node string, r request, hasAnother bool) ([]byte, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if hasAnother {
		go func() {
			for rest := TicketPatience; sleep.For(ctx, rest); rest = probeEvery {
				if answers := c.health[node].answered(); c.hangs(ctx, node) && c.health[node].findSilent(answers, time.Now()) {
					end(fmt.Errorf("%s does not answer", node))
				}
			}
		}()
	}
	return c.fetch(ctx, node, r)
}

func (c *Client) hangs(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	_, err := c.fetch(ctx, node, request{method: http.MethodGet, path: "/v1/time"})
	return errors.Is(err, context.DeadlineExceeded)
}
