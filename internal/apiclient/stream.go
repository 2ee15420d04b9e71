package apiclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
)

// watch says when to give up on a node whose stream brings nothing. A backup may rightly take a while to begin,
// so silence alone ends it only after long. Sooner, the node is asked whether it runs at all.
type watch struct{ probeAfter, probeWithin, stallAfter time.Duration }

var defaultWatch = watch{probeAfter: 2 * time.Second, probeWithin: 10 * time.Second, stallAfter: 5 * time.Minute}

// stream returns the body of the first node that starts to answer. A body that is cut short, or stalls, ends in an error.
func (c *Client) stream(ctx context.Context, r request) (io.ReadCloser, error) {
	err := errNoNodes
	for _, node := range c.nodes(time.Now()) {
		s := &watchedStream{client: c, node: node}
		s.ctx, s.end = context.WithCancelCause(ctx)
		err = s.await(func() (err error) {
			s.body, err = c.open(s.ctx, node, r)
			return err
		})
		if err == nil {
			return s, nil
		}
		s.end(nil)
		if !Temporary(err) {
			break
		}
	}
	return nil, err
}

// Tries is how many nodes a call tries. Each call begins at the next, so that many attempts at a stream try as many.
func (c *Client) Tries() int { return min(len(c.config.URLs), maxTries) }

type watchedStream struct {
	client *Client
	node   string
	body   io.ReadCloser
	ctx    context.Context
	end    context.CancelCauseFunc
}

func (s *watchedStream) Read(p []byte) (n int, err error) {
	err = s.await(func() (err error) {
		n, err = s.body.Read(p)
		return err
	})
	return n, err
}

func (s *watchedStream) Close() error {
	defer s.end(nil)
	return s.body.Close()
}

// await watches the node while a step waits for it.
func (s *watchedStream) await(step func() error) error {
	waiting, done := context.WithCancel(s.ctx)
	defer done()
	defer time.AfterFunc(s.client.watch.probeAfter, func() { s.probe(waiting) }).Stop()
	err := step()
	if err != nil && !errors.Is(err, io.EOF) && s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	return err
}

func (s *watchedStream) probe(waiting context.Context) {
	limits := s.client.watch
	for began := time.Now(); waiting.Err() == nil; {
		ctx, cancel := context.WithTimeout(waiting, limits.probeWithin)
		_, _ = s.client.fetch(ctx, s.node, request{method: http.MethodGet, path: "/readyz"})
		// A refusal is a sign of life, and a node that is stopping closes its port before its streams. With one node there is none better.
		silent := errors.Is(ctx.Err(), context.DeadlineExceeded) && s.client.Tries() > 1
		cancel()
		if waiting.Err() == nil && (silent || time.Since(began) > limits.stallAfter) {
			s.end(fmt.Errorf("%s has stopped answering", s.node))
		}
		sleep.For(waiting, limits.probeAfter)
	}
}
