package crowd

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/tools/load/balancer"
	"example.com/freezeframe/internal/tools/load/socket"
	"example.com/freezeframe/wire"
)

const (
	dialPatience = 5 * time.Second
	// dialsAtOnce bounds a worker's handshakes, each of which holds two descriptors.
	dialsAtOnce = 256
)

// dialer makes connections beside the loop, which must never wait.
// Like a balancer, it sends nobody to a server that has failed a dial, until that server passes a check.
type dialer struct {
	// The first preferred of the targets take the connections, and the others only when all those are down.
	targets   []*target
	preferred int
	turns     chan struct{}
	running   sync.WaitGroup

	mu   sync.Mutex
	done []dialed
}

// target is one address. Its configurations are nil without TLS.
type target struct {
	url            *url.URL
	full, resuming *tls.Config
	down           atomic.Bool
}

type dialed struct {
	link *link
	conn *socket.Conn
	err  error
}

func newDialer(preferred, spare []string, trust *tls.Config) (*dialer, error) {
	d := &dialer{preferred: len(preferred), turns: make(chan struct{}, dialsAtOnce)}
	for _, address := range slices.Concat(preferred, spare) {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		t, port := &target{url: &url.URL{Path: wire.Path}}, "80"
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
	d.running.Go(func() {
		d.turns <- struct{}{}
		defer func() { <-d.turns }()
		t := d.choose(address)
		conn, err := t.dial(ctx, resume)
		if err != nil {
			d.takeOut(ctx, t)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.done = append(d.done, dialed{k, conn, err})
	})
}

// choose returns the target with this number, or any other if it is down. If all are down, it is tried all the same.
func (d *dialer) choose(address int) *target {
	wanted := d.targets[address%d.preferred]
	for _, choices := range [][]*target{{wanted}, d.targets[:d.preferred], d.targets[d.preferred:]} {
		if up := slices.DeleteFunc(slices.Clone(choices), func(t *target) bool { return t.down.Load() }); len(up) > 0 {
			return up[rand.IntN(len(up))]
		}
	}
	return wanted
}

// takeOut has a target count as down until it takes a connection again.
func (d *dialer) takeOut(ctx context.Context, t *target) {
	wasDown := t.down.Swap(true)
	if wasDown {
		return
	}
	d.running.Go(func() {
		for sleep.For(ctx, balancer.CheckEvery) {
			conn, err := t.dial(ctx, true)
			if err == nil {
				conn.Close()
				t.down.Store(false)
				return
			}
		}
	})
}

func (t *target) dial(ctx context.Context, resume bool) (*socket.Conn, error) {
	config := t.full
	if resume {
		config = t.resuming
	}
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	conn, err := socket.Dial(ctx, t.url, config)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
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
