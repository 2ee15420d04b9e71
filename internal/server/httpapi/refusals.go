package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
)

const (
	// A refusal costs about a fifth of a post, so at this many for each ten that succeed, refusals take about a third of the CPU.
	// Beside tickets they take less.
	refusalsPerTen = 27
	// refusalBurst refusals go out at once on a process that has been calm.
	refusalBurst = 1024
	// longestHold is well under Retry-After, so a client that heeds that loses little. It counts from the request's
	// arrival, so that a ticket which has waited already is still refused within two seconds.
	longestHold = 500 * time.Millisecond
)

// countedAs returns a refusal's label in the metrics. A client that asks two gateways hangs up on the slower one, which
// between regions is routine, and says nothing of the data's reach.
func countedAs(r *http.Request, code apierr.Code) string {
	if code == apierr.Unavailable && errors.Is(r.Context().Err(), context.Canceled) {
		return "caller_left"
	}
	return string(code)
}

// refusalPacer keeps clients that ignore Retry-After from spending the CPU on being refused. It sends
// refusals in step with the requests that succeed, and a client whose refusal is held sends nothing more.
type refusalPacer struct {
	credits chan struct{}
	served  atomic.Int64
}

func newRefusalPacer() *refusalPacer {
	p := &refusalPacer{credits: make(chan struct{}, refusalBurst)}
	p.add(refusalBurst)
	return p
}

func (p *refusalPacer) add(credits int64) {
	for range credits {
		select {
		case p.credits <- struct{}{}:
		default:
			return
		}
	}
}

// pace serves a request, and returns when its outcome may be sent.
func (p *refusalPacer) pace(ctx context.Context, serve func() error) error {
	came := time.Now()
	err := serve()
	switch {
	case err == nil:
		p.succeeded()
	case apierr.Is(err, apierr.Overloaded):
		p.hold(ctx, came.Add(longestHold))
	}
	return err
}

func (p *refusalPacer) succeeded() {
	n := p.served.Add(1)
	p.add(n*refusalsPerTen/10 - (n-1)*refusalsPerTen/10)
}

// hold returns when a refusal may be sent.
func (p *refusalPacer) hold(ctx context.Context, until time.Time) {
	select {
	case <-p.credits:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
}
