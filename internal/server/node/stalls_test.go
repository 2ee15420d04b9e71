package node_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"example.com/freezeframe/internal/ingest"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/server/auth"
)

// shortestDeadline is just under the least after which a node gives up on an export, a backup or an operator's request.
const shortestDeadline = 1900 * time.Millisecond

// inTurn repeats what finds the queue of questions full. All the nodes of this process share one, so the tests beside this one can fill it.
func (c *cluster) inTurn(do func() error) (err error) {
	for err = do(); apierr.Is(err, apierr.Overloaded) && c.ctx.Err() == nil; err = do() {
		time.Sleep(20 * time.Millisecond)
	}
	return err
}

// despiteStalls also repeats a call that ran into the node's own deadline, as it does whenever the machine's disk stalls for as long.
// A refusal that comes sooner stands.
func (c *cluster) despiteStalls(do func() error) (err error) {
	for first := time.Now(); ; {
		var began time.Time
		err = c.inTurn(func() error {
			began = time.Now()
			return do()
		})
		if !apierr.Is(err, apierr.Unavailable) || time.Since(began) < shortestDeadline || time.Since(first) > patience {
			return err
		}
	}
}

// refusalForNow returns the error of a 429 or a 503, and nil for any other answer.
func refusalForNow(status int, body string) error {
	return map[int]error{
		http.StatusTooManyRequests: apierr.New(apierr.Overloaded, "%s", body), http.StatusServiceUnavailable: apierr.New(apierr.Unavailable, "%s", body),
	}[status]
}

// erasure is an operator's DELETE, despite stalls.
func (c *cluster) erasure(d desk, path string) (status int, body string) {
	c.t.Helper()
	_ = c.despiteStalls(func() error {
		status, body = d.request(c.ctx, http.MethodDelete, path, d.keys.Secret(auth.Operator))
		return refusalForNow(status, body)
	})
	return status, body
}

func (c *cluster) backUp(node int, w io.Writer) error {
	c.t.Helper()
	return c.backUpBy(c.nodes[node].Router.Backups.Backup, w)
}

// backUpBy also tries again while the shards cannot be cut together in time, as the refusal asks. Nothing has been written by then.
func (c *cluster) backUpBy(write func(context.Context, io.Writer) error, w io.Writer) (err error) {
	c.t.Helper()
	c.eventually("a backup begins", func() bool {
		err = c.despiteStalls(func() error { return write(c.ctx, w) })
		return !apierr.Is(err, apierr.Unavailable) || !strings.Contains(err.Error(), "cut together")
	})
	return err
}

// batcher sends reports through a node, and outwaits a stall as a client's retries would.
func (c *cluster) batcher(node int) *ingest.Batcher {
	return ingest.New(c.nodes[node].Route, ingest.Options{Timeout: patience, AwaitOwners: c.nodes[node].Router.AwaitOwners, LacksShard: c.nodes[node].Router.LacksShard})
}
