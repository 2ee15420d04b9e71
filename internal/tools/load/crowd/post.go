package crowd

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/lib/outbox"
	"example.com/freezeframe/internal/tools/load/tally"
	"example.com/freezeframe/report"
)

// postAll sends the reports as JSON over HTTP, with a goroutine and a connection for each session.
func (c *crowd) postAll(ctx context.Context, arrivals <-chan *session) {
	var all sync.WaitGroup
	var open atomic.Int64
	all.Go(func() {
		for i := range c.plan.Slices() {
			if tally.Sleep(ctx, c.plan.Measured().Add(time.Duration(i+1)*c.plan.Slice)) {
				c.count(func() { c.tally.Slices[i].Connections = open.Load() })
			}
		}
	})
	for s := range arrivals {
		all.Go(func() {
			p := &poster{crowd: c, session: s, address: s.Seat, open: &open}
			defer p.hangUp()
			for p.gather(ctx) && p.send(ctx) {
			}
		})
	}
	all.Wait()
}

type poster struct {
	*crowd
	session *session
	address int
	client  *apiclient.Client
	open    *atomic.Int64
	batch   []report.Report
	dues    []int64
}

// gather waits until the next request is due, and says whether there is one.
func (p *poster) gather(ctx context.Context) bool {
	p.batch, p.dues = p.batch[:0], p.dues[:0]
	for distinct := 0; len(p.batch) < outbox.Window; distinct++ {
		d, ok := p.session.stream.Peek()
		due := p.due(p.session, d)
		if !ok || distinct >= max(p.plan.PerMessage, 1) && due > time.Now().UnixMilli() || !tally.Sleep(ctx, time.UnixMilli(due)) {
			break
		}
		r := Blank()
		p.session.stream.Next(&r)
		p.count(func() { p.offer(p.session, due) })
		p.batch, p.dues = append(p.batch, r), append(p.dues, due)
		if d.Twice {
			p.batch, p.dues = append(p.batch, r), append(p.dues, due)
		}
	}
	return len(p.batch) > 0
}

// send posts the batch until it is acknowledged, and says whether it was.
func (p *poster) send(ctx context.Context) bool {
	for {
		if p.client == nil {
			urls := p.plan.Target.ReportURLs()
			p.client = apiclient.New(apiclient.Config{URLs: []string{urls[p.address%len(urls)]}, TLS: p.trust})
			p.open.Add(1)
			p.count(func() { p.tally.Dials++ })
		}
		_, err := p.client.Report(ctx, p.session.token, p.batch)
		if err == nil {
			break
		}
		if _, refused := errors.AsType[*apiclient.Error](err); refused {
			p.count(func() { p.refused(time.Now().UnixMilli()) })
		}
		p.hangUp()
		p.address++
		if !p.retry(ctx, &p.session.backoff, "posting", err) {
			return false
		}
	}
	now := time.Now()
	p.count(func() {
		if slice := p.tally.At(now.UnixMilli()); slice != nil {
			slice.Messages++
		}
		for i := range p.batch {
			p.ack(p.session, p.batch[i].Seq, p.dues[i], now, true)
		}
	})
	return true
}

func (p *poster) hangUp() {
	if p.client != nil {
		p.client.Close()
		p.client = nil
		p.open.Add(-1)
	}
}
