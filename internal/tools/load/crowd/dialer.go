package crowd

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"sync"
	"time"

	"example.com/freezeframe/internal/tools/load/socket"
	"example.com/freezeframe/wire"
)

const (
	dialPatience = 5 * time.Second
	// dialsAtOnce bounds a worker's handshakes, each of which holds two descriptors.
	dialsAtOnce = 256
)

// dialer makes connections beside the loop, which must never wait.
type dialer struct {
	targets []target
	turns   chan struct{}
	running sync.WaitGroup

	mu   sync.Mutex
	done []dialed
}

// target is one address. Its configurations are nil without TLS.
type target struct {
	url            *url.URL
	full, resuming *tls.Config
}

type dialed struct {
	link *link
	conn *socket.Conn
	err  error
}

func newDialer(urls []string, trust *tls.Config) (*dialer, error) {
	d := &dialer{turns: make(chan struct{}, dialsAtOnce)}
	for _, address := range urls {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		t, port := target{url: &url.URL{Path: wire.Path}}, "80"
		if u.Scheme == "https" {
			port = "443"
			t.full = cmp.Or(trust, &tls.Config{MinVersion: tls.VersionTLS12}).Clone()
			t.full.ServerName = u.Hostname()
			// The cheapest handshake there is, which gets the ramp over with.
			t.resuming = t.full.Clone()
			t.resuming.ClientSessionCache, t.resuming.CurvePreferences = tls.NewLRUClientSessionCache(1), []tls.CurveID{tls.X25519}
		}
		t.url.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port))
		d.targets = append(d.targets, t)
	}
	return d, nil
}

func (d *dialer) start(ctx context.Context, k *link, address int, resume bool) {
	t := &d.targets[address%len(d.targets)]
	config := t.full
	if resume {
		config = t.resuming
	}
	d.running.Go(func() {
		d.turns <- struct{}{}
		defer func() { <-d.turns }()
		ctx, cancel := context.WithTimeout(ctx, dialPatience)
		defer cancel()
		conn, err := socket.Dial(ctx, t.url, config)
		if err != nil {
			err = cmp.Or(ctx.Err(), err)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.done = append(d.done, dialed{k, conn, err})
	})
}

// finished returns the dials that have ended since the last call.
func (d *dialer) finished() (done []dialed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	done, d.done = d.done, nil
	return done
}

// close waits for the dials, whose context must have ended, and closes what nobody has taken.
func (d *dialer) close() {
	d.running.Wait()
	for _, late := range d.finished() {
		if late.err == nil {
			late.conn.Close()
		}
	}
}
