// Package desk gives a help desk's new tickets their verdicts, as private notes. It uses only the cluster's public API.
//
// No ticket is lost, because there are two ways in. A webhook is answered once the ticket's id is on disk. Vendors give
// up on a webhook soon, so a sweep also lists the tickets that were made since the last one.
//
// No ticket is taken twice, because the queue remembers each one that was made since its floor, and ignores older ones.
// An older chat comes in again when it changes, but only a complaint from after the floor counts in it (chat.go).
//
// This machine's clock measures only lengths of time. The floor and the sweeps' mark are times on the vendor's clock.
//
// No note is written twice, although neither vendor takes an idempotency key. The queue records that a note is on its
// way before it is sent, and each note ends in a reference. If the outcome is not learnt, after a crash or a timeout,
// the ticket's notes are searched for that reference before anything more is sent. The first request may still be under
// way, so finding nothing counts only after settleTime. On Zendesk each write also names the version of the ticket that
// was read before that search, so that of two such writes only one can take effect, however late it is.
//
// The disk holds no personal text. Each step reads the ticket from the vendor again, and forgets it afterwards.
package desk

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
)

// questionsAtOnce keeps a storm within the turns that a node gives one room, so that agents' own tickets are not refused.
const questionsAtOnce = 16

// Cluster is what answers tickets. An *apiclient.Client is one.
type Cluster interface {
	AskTicket(context.Context, apiclient.Ticket) (*verdict.Verdict, error)
	Verdict(ctx context.Context, room, participant string, span clock.Span, opt apiclient.Options) (*verdict.Verdict, error)
}

// Config says what a Desk connects.
type Config struct {
	Vendor  Vendor
	Cluster Cluster
	// Console is the URL at which agents reach the console.
	Console string
	// Zone is that of a requester who has none.
	Zone string
	// FS and Dir hold the queue, and Limit bounds its open tickets.
	FS    vfs.FS
	Dir   string
	Limit int
	Log   *slog.Logger
}

// Desk serves one account of one vendor.
type Desk struct {
	Config
	queue     *queue
	questions *semaphore.Weighted
	// holds has a place for each overdue question that the cluster holds, and holding their goroutines.
	holds   *semaphore.Weighted
	holding sync.WaitGroup
	metrics *metrics
}

// Open loads the queue. Only one process can have it open.
func Open(config Config) (*Desk, error) {
	if config.Limit < 1 {
		return nil, errors.New("the queue must hold at least one ticket")
	}
	q, err := openQueue(config)
	if err != nil {
		return nil, err
	}
	return &Desk{Config: config, queue: q, questions: semaphore.NewWeighted(questionsAtOnce), holds: semaphore.NewWeighted(heldAtOnce), metrics: newMetrics(q)}, nil
}

// Close releases the queue, once Run and all webhooks have returned.
func (d *Desk) Close() error { return d.queue.db.Close() }

// Run works on the queue until the context ends. Whatever it leaves unfinished is taken up as after a crash.
func (d *Desk) Run(ctx context.Context) {
	defer d.holding.Wait()
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { d.keepSweeping(ctx) })
	pace := d.Vendor.Pace()
	slots := semaphore.NewWeighted(int64(pace.Batches))
	for slots.Acquire(ctx, 1) == nil {
		batch := d.gather(ctx, pace)
		if batch == nil {
			return
		}
		running.Go(func() {
			defer slots.Release(1)
			d.step(ctx, batch)
		})
	}
}

// gather returns tickets that are due, once they fill a batch or the first has lingered. It is nil if the context ends.
func (d *Desk) gather(ctx context.Context, pace Pace) (batch []*entry) {
	var lingered <-chan time.Time
	for {
		due, untilNext := d.queue.take(pace.Batch - len(batch))
		batch = append(batch, due...)
		if len(batch) == pace.Batch {
			return batch
		}
		if len(batch) > 0 && lingered == nil {
			lingered = time.After(pace.Linger)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-lingered:
			return batch
		case <-d.queue.changed:
		case <-time.After(untilNext):
		}
	}
}
