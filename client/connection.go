package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/coder/websocket"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

const (
	// networkPatience bounds a dial or a write, so that a dead address costs seconds.
	networkPatience = 5 * time.Second
	renewalPatience = 30 * time.Second
	// checkEvery is how often an idle connection looks for a silent server or a due time exchange.
	checkEvery = 250 * time.Millisecond
)

// socketTries is the most URLs whose WebSockets fail before a post is tried. More would outlast the lateness allowance.
const socketTries = 3

var errSilent = errors.New("the server has stopped answering")

// refused is a server's refusal, by a frame or by an HTTP status.
type refused struct {
	action       wire.Action
	retryAfter   int64 // ms
	code, reason string
}

func (r *refused) Error() string { return r.reason }

// run connects again and again, until the last report is saved, the session is rejected, or ctx ends.
func (c *Client) run(ctx context.Context) {
	defer close(c.done)
	defer c.stop()
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: c.options.TLS.Clone(), DisableKeepAlives: true}
	// fruitless counts the tries since the last ack that got no answer. One server's refusal says nothing of the way to the others.
	fruitless := 0
	for {
		target := c.targets[c.rota.Turn()]
		saved := c.Stats().Saved
		err := c.connect(ctx, transport, target)
		c.hangUp()
		if _, answered := errors.AsType[*refused](err); errors.Is(err, errTryTheSocket) || c.Stats().Saved > saved {
			fruitless = 0
		} else if !answered {
			fruitless++
			if fruitless > min(len(c.targets), socketTries) && err != nil && ctx.Err() == nil {
				// A proxy may drop the handshake, or open the socket and pass no frame.
				c.tell(fmt.Errorf("%s: no WebSocket gets through, so a post is tried: %w", target, err))
				err = c.postAll(ctx, target)
				c.hangUp()
			}
		}
		if errors.Is(err, errTryTheSocket) {
			c.rota.Leave(0, c.now().steady)
			continue
		}
		if err == nil || ctx.Err() != nil || !c.pause(ctx, fmt.Errorf("%s: %w", target, err)) {
			return
		}
	}
}

func (c *Client) hangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.box.Hangup()
}

// pause tells the app of a failure and waits before the next try. It returns false if there is to be none.
func (c *Client) pause(ctx context.Context, err error) bool {
	r, ok := errors.AsType[*refused](err)
	if !ok {
		r = &refused{action: wire.Elsewhere}
	}
	renewable := r.code == string(apierr.Unauthorized) && c.options.RenewToken != nil
	if renewable {
		err = errors.Join(err, c.renewToken(ctx))
	}
	fatal := r.action == wire.Stop && !renewable
	least := r.retryAfter
	if r.action != wire.Retry {
		least = c.rota.Leave(r.retryAfter, c.now().steady)
	}
	c.mu.Lock()
	wait := c.backoff.Fail(least)
	if fatal {
		err = fmt.Errorf("%w: %w", ErrRejected, err)
		c.rejected = err
	}
	c.mu.Unlock()
	c.tell(err)
	return !fatal && sleep.For(ctx, time.Duration(wait)*time.Millisecond)
}

// renewToken runs on the goroutine that says Hello, which alone uses the token.
func (c *Client) renewToken(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	var token string
	var err error
	if !await(func() { token, err = c.options.RenewToken(ctx) }, ctx.Done()) {
		return fmt.Errorf("RenewToken: %w", ctx.Err())
	}
	token = strings.TrimSpace(token)
	if err == nil && (token == "" || len(token) > wire.MaxFirstMessage/2 || strings.ContainsFunc(token, unicode.IsControl)) {
		err = errors.New("that is no token")
	}
	if err != nil {
		return fmt.Errorf("RenewToken: %w", err)
	}
	c.options.Token = token
	return nil
}

// connect uses one connection for as long as it works. It returns nil once the last report is saved.
func (c *Client) connect(ctx context.Context, transport http.RoundTripper, target string) error {
	dialing, cancel := context.WithTimeout(ctx, networkPatience)
	defer cancel()
	conn, response, err := websocket.Dial(dialing, target, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial closes it
	if err != nil && response != nil {
		if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
			if response.Header.Get("Retry-After") == "" {
				return fmt.Errorf("a proxy answered %s", response.Status)
			}
			return refusedBy(response)
		}
		c.tell(fmt.Errorf("%s: a WebSocket got %s, so reports are posted; check the proxy", target, response.Status))
		return c.postAll(ctx, target)
	}
	if err != nil {
		return err
	}
	failures, gone := make(chan error, 1), make(chan struct{})
	var readErr error
	go func() {
		defer close(gone)
		readErr = c.read(ctx, conn, failures)
	}()
	// The reader must be gone before the next Hello, or an old ack could count for the new channel.
	defer func() {
		_ = conn.CloseNow()
		<-gone
	}()
	for {
		err := c.converse(ctx, conn, failures, gone)
		if errors.Is(err, errGone) {
			return readErr
		}
		if r, ok := errors.AsType[*refused](err); !ok || r.action != wire.Retry {
			return err
		}
		if !c.pause(ctx, err) {
			return ctx.Err()
		}
	}
}

var errGone = errors.New("the reader has ended")

// converse says Hello, and then sends whatever is due until the channel ends.
func (c *Client) converse(ctx context.Context, conn *websocket.Conn, refusals <-chan error, gone <-chan struct{}) error {
	c.mu.Lock()
	message := c.box.Hello(nil, c.options.Token, c.now().steady)
	message = c.askTimeForBacklog(message)
	c.mu.Unlock()
	ticker := time.NewTicker(checkEvery)
	defer ticker.Stop()
	for {
		var err error
		if len(message) > 0 {
			err = write(ctx, conn, message)
		} else {
			select {
			case <-gone:
				err = errGone
			case err = <-refusals:
			case <-c.wake:
			case <-ticker.C:
			}
		}
		if err != nil {
			// A refusal says more than the closed connection that follows it.
			select {
			case err = <-refusals:
			default:
			}
			return err
		}
		var finished bool
		message, finished, err = c.next(message[:0])
		if finished || err != nil {
			return err
		}
	}
}

func write(ctx context.Context, conn *websocket.Conn, message []byte) error {
	ctx, cancel := context.WithTimeout(ctx, networkPatience)
	defer cancel()
	return conn.Write(ctx, websocket.MessageBinary, message)
}

// next returns the message that is due, if any.
func (c *Client) next(message []byte) (_ []byte, finished bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	c.box.HurryOverdue(now.steady)
	if c.time.farOff() {
		c.box.Date(c.time.exchanges, c.time.since)
	}
	switch {
	case c.ended && c.box.Len() == 0:
		return nil, true, nil
	case c.box.Silent(now.steady):
		return nil, false, errSilent
	case c.box.Ready(c.box.Pace()):
		// The question comes first: on a slow line, an exchange that waited for the reports would be of no use.
		return c.box.Append(c.askTime(message, c.silenceAhead(), now), c.ended, now.steady), false, nil
	case c.box.Ready(1) && len(c.time.exchanges) == report.MaxExchanges:
		return message, false, nil // the question can wait, and go with the reports that are gathered
	}
	return c.askTime(message, 0, now), false, nil
}

// silenceAhead is for how long reports may be gathered after the message that is due. It runs under Client.mu.
func (c *Client) silenceAhead() time.Duration {
	if c.box.UntilTurn(c.stats.Made-1) > 0 {
		return 0
	}
	return time.Duration(c.box.Pace()-1) * time.Second
}

// askTime appends a question for the time, if one is due. It runs under Client.mu.
func (c *Client) askTime(message []byte, silence time.Duration, now instant) []byte {
	if !c.box.Open() {
		return message
	}
	return c.askTimeIfDue(message, silence, now)
}

// askTimeForBacklog asks before the Welcome if reports wait that have no exchange, so that they can get one. It runs under Client.mu.
func (c *Client) askTimeForBacklog(message []byte) []byte {
	if len(c.time.exchanges) > 0 || c.box.Len() == 0 {
		return message
	}
	return c.askTimeIfDue(message, 0, c.now())
}

func (c *Client) askTimeIfDue(message []byte, silence time.Duration, now instant) []byte {
	due := c.time.askBefore(silence, now)
	if !due {
		return message
	}
	return (&wire.Frame{Kind: wire.AskTime, Number: uint64(now.wall)}).Append(message)
}

// read handles the server's messages until the connection fails.
func (c *Client) read(ctx context.Context, conn *websocket.Conn, refusals chan<- error) error {
	for {
		_, message, err := conn.Read(ctx)
		if err == nil {
			err = c.handleAll(message, refusals)
		}
		if err != nil {
			return err
		}
		c.nudge()
	}
}

// handleAll holds the lock throughout, so that no backlog leaves between a Welcome and the time that comes with it.
func (c *Client) handleAll(message []byte, refusals chan<- error) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for err == nil && len(message) > 0 {
		var f wire.Frame
		message, err = f.Decode(message)
		if err == nil {
			err = c.handleLocked(&f, refusals)
		}
	}
	return err
}

func (c *Client) handle(f *wire.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.handleLocked(f, nil)
}

func (c *Client) handleLocked(f *wire.Frame, refusals chan<- error) error {
	now := c.now()
	switch f.Kind {
	case wire.Time:
		c.time.answer(int64(f.Number), int64(f.Millis), now)
	case wire.Refusal:
		select {
		case refusals <- &refused{action: f.Action, retryAfter: int64(f.Millis), code: f.Code, reason: f.Code + ": " + string(f.Bytes)}:
		default:
		}
	}
	return c.box.Handle(f, now.steady, func(int64, int64) {
		c.stats.Saved++
		c.backoff = 0
	})
}
