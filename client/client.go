// Package client sends one session's reports to Freezeframe.
//
// The app measures and calls Report about once a second. The client numbers and stamps each report,
// keeps it until a server has saved it, and deals with reconnecting. Report never waits for the network.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"

	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/report"
	"example.com/freezeframe/wire"
)

// DefaultMaxBytes holds ten minutes of reports with 256 tracks each, and hours of usual ones.
const DefaultMaxBytes = 4 << 20

// Options say where a session's reports go. URLs and Token are required.
type Options struct {
	// URLs are the addresses of edges or nodes, such as "https://reports.example.com".
	// The client starts at a random one, and moves on when it fails.
	URLs []string
	// Token is what the backend got when it registered the session.
	Token string
	// RenewToken fetches a new token for the same session, after a server has refused the old one, which lasts a day.
	// If it fails it is called again. Without it, a refused token ends the session.
	RenewToken func(context.Context) (string, error)
	// TLS is for private certificates. Nil trusts the system's.
	TLS *tls.Config
	// MaxBytes bounds the unacknowledged reports. Beyond it the oldest are dropped.
	MaxBytes int
	// OnDrop hears of reports that the client gave up on. The room's coverage shows them as missing.
	OnDrop func(report.SeqRange)
	// OnError hears why a connection failed. The client carries on by itself, unless the error is ErrRejected.
	OnError func(error)
}

var (
	// ErrClosed says that the session has ended.
	ErrClosed = errors.New("the client is closed")
	// ErrRejected says that a server refused the session for good, as for a wrong or expired token.
	ErrRejected = errors.New("the server rejected the session")
)

// Stats counts a session's reports.
type Stats struct {
	Made, Saved, Dropped int64
	Connected            bool
}

// Client is one session's connection. It is safe for concurrent use.
type Client struct {
	options Options
	targets []string
	rota    outbox.Rota // used only by the goroutine that connects
	now     func() instant
	wake    chan struct{}
	closing chan struct{} // hears of each call of Close
	telling atomic.Bool   // OnError is running
	stop    context.CancelFunc
	done    chan struct{}

	mu       sync.Mutex
	box      outbox.Outbox
	scratch  outbox.Scratch
	time     *timekeeper
	backoff  outbox.Backoff
	stats    Stats
	ended    bool // the last report is made
	rejected error
}

// New starts a client. The first report's interval begins now. The caller must Close it.
func New(options Options) (*Client, error) { return start(options, systemClock()) }

func start(options Options, now func() instant) (*Client, error) {
	if len(options.URLs) == 0 || options.Token == "" {
		return nil, errors.New("a client needs at least one URL, and a token")
	}
	options.MaxBytes = cmp.Or(max(options.MaxBytes, 0), DefaultMaxBytes)
	c := &Client{
		options: options, now: now, time: newTimekeeper(now()), box: outbox.Outbox{Phase: outbox.AnyPhase()},
		wake: make(chan struct{}, 1), closing: make(chan struct{}, 1), done: make(chan struct{}),
	}
	for _, address := range options.URLs {
		u, err := url.Parse(address)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not an http or https URL", address)
		}
		c.targets = append(c.targets, u.JoinPath(wire.Path).String())
	}
	c.rota = outbox.NewRota(len(c.targets))
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	go c.run(ctx)
	go c.watchClocks(ctx)
	return c, nil
}

// watchClocks tells an app that hangs from a device that sleeps, also while there is no connection.
func (c *Client) watchClocks(ctx context.Context) {
	for sleep.For(ctx, watchEvery) {
		c.mu.Lock()
		c.time.observe(c.now())
		c.mu.Unlock()
	}
}

// Report queues what was sent and received since the previous call. It sets Seq, T and Clock, and Dur
// if that is absent, and keeps no reference to r. An invalid report is refused, and takes no seq.
// Time in which the device ran and that no report covers, as after a refusal or a hang of the app's, is given up as one dropped report.
func (c *Client) Report(r report.Report) error {
	lost, err := c.queue(&r)
	c.nudge()
	for _, seqs := range lost {
		if c.options.OnDrop != nil {
			c.options.OnDrop(seqs)
		}
	}
	return err
}

func (c *Client) queue(r *report.Report) (lost []report.SeqRange, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended || c.rejected != nil {
		return nil, cmp.Or(c.rejected, ErrClosed)
	}
	now := c.now()
	r.Seq = c.stats.Made
	c.time.stamp(r, now)
	if err := r.Validate(); err != nil {
		c.time.refuse()
		return nil, err
	}
	uncovered, hung := c.time.take()
	// Counts over minutes date nothing.
	if hung {
		*r = report.Report{Seq: r.Seq, T: r.T, Dur: report.N(0), Clock: r.Clock, Relay: r.Relay, Hidden: r.Hidden, Last: r.Last}
	}
	// With no gap in the seqs, that time would pass for a sleep.
	if uncovered {
		c.box.Skip(r.Seq)
		lost = []report.SeqRange{{r.Seq, r.Seq}}
		r.Seq++
	}
	c.stats.Made = r.Seq + 1
	c.ended = r.Last.On()
	c.box.Gather(&c.scratch, r, now.steady)
	lost = append(lost, c.box.Trim(c.options.MaxBytes)...)
	for _, seqs := range lost {
		c.stats.Dropped += seqs.Last() - seqs.First() + 1
	}
	return lost, nil
}

func (c *Client) nudge() { signal(c.wake) }

func signal(listener chan<- struct{}) {
	select {
	case listener <- struct{}{}:
	default:
	}
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Connected = c.box.Open()
	return stats
}

// Close ends the session with an empty last report, unless the app has sent a last one. It waits until
// all reports are saved or ctx ends, and its error says how many were not. A callback may call it.
func (c *Client) Close(ctx context.Context) error {
	_ = c.Report(report.Report{Last: report.True}) // fails only if the session has ended already
	defer context.AfterFunc(ctx, c.stop)()
	signal(c.closing)
	<-c.done
	c.mu.Lock()
	defer c.mu.Unlock()
	if unsaved := c.stats.Made - c.stats.Saved - c.stats.Dropped; unsaved > 0 {
		return fmt.Errorf("%d reports were not acknowledged: %w", unsaved, cmp.Or(c.rejected, ctx.Err(), ErrClosed))
	}
	return c.rejected
}
