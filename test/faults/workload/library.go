package workload

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"time"

	library "example.com/freezeframe/client"
	"example.com/freezeframe/report"
	"example.com/freezeframe/test/faults/link"
	"example.com/freezeframe/test/faults/record"
)

const (
	librarySize    = 6
	libraryReports = 20
	// libraryExportEvery makes several exports of a room while its clients are still sending.
	libraryExportEvery = 3 * time.Second
)

// libraryRoom has a room's sessions report through the Go client, which numbers, stamps, keeps and resends on its own.
// Each report carries its number in uplink_kbps, by which the checker knows it in an export.
func (w *Workload) libraryRoom(ctx context.Context, rng *rand.Rand) {
	r := w.pastRoom("library", librarySize, 0, rng)
	clients := w.open(ctx, r, rng)
	if clients == nil {
		return
	}
	forwarding, stop := context.WithCancel(ctx)
	defer stop()
	var sending sync.WaitGroup
	for _, c := range clients {
		sending.Go(func() { c.useLibrary(ctx, forwarding) })
	}
	go func() { sending.Wait(); stop() }()
	export := func(node string) bool { return w.exportAs(ctx, r.event(record.LibraryExport, node)).OK() }
	for sleep(forwarding, libraryExportEvery) {
		export(w.node(rng.IntN(1000)))
	}
	turn := rng.IntN(1000)
	w.insist(ctx, &turn, export)
}

func (c *client) useLibrary(ctx, forwarding context.Context) {
	var urls []string
	for _, node := range c.URLs() {
		urls = append(urls, c.forward(forwarding, node))
	}
	note := func(stats library.Stats, err error) {
		e := c.room.event(record.Library, "")
		e.Session, e.End, e.Ack.Saved = c.session.ID, record.Now(), int(stats.Saved)
		if stats.Dropped > 0 {
			err = errors.Join(err, errors.New("it dropped reports"))
		}
		if err != nil {
			e.Error = err.Error()
		}
		c.Record.Add(e)
	}
	sender := must(library.New(library.Options{URLs: urls, Token: c.token, TLS: c.TLS}))
	for n := 0; n < libraryReports && sleep(c.live, time.Second); n++ {
		r := c.room.measure(c.seat, record.Now()/1000, c.rng)
		r.UplinkKbps = report.N(n + 1)
		err := sender.Report(r)
		note(sender.Stats(), err)
	}
	err := sender.Close(ctx)
	note(sender.Stats(), err)
}

// forward returns a URL that leads to a process, and is cut off when the other clients are. It closes when ctx ends.
func (w *Workload) forward(ctx context.Context, node string) string {
	target := must(url.Parse(node))
	if w.TLS != nil || target.Scheme != "http" { // the certificate names the process
		return node
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				far, err := link.Dial(ctx, target.Host, w.CutOff.Load, w.CutOff.Load)
				if err != nil {
					return
				}
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				_, _ = io.Copy(near, far)
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}
