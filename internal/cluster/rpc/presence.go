package rpc

import (
	"context"
	"errors"
	"sync"
	"syscall"
)

// Presence is what a new connection shows of an address.
type Presence int

// The kinds of Presence.
const (
	// Silent shows nothing. The machine may be gone, or its node may be cut off or paused.
	Silent Presence = iota
	// Closed means that the machine says that nothing listens there.
	Closed
	// Barred means that a node runs there which this process cannot call, as it has other keys or an earlier release.
	Barred
	// Open means that a node runs there and takes calls.
	Open
)

// Probe returns the Presence of each address.
func (c *Client) Probe(ctx context.Context, addrs []string) []Presence {
	found := make([]Presence, len(addrs))
	var dials sync.WaitGroup
	for i, addr := range addrs {
		dials.Go(func() {
			made, err := c.connect(ctx, addr, direct)
			switch {
			case err == nil:
				made.close()
				found[i] = Open
			case errors.Is(err, errStranger), errors.Is(err, ErrOldServer):
				found[i] = Barred
			case errors.Is(err, syscall.ECONNREFUSED):
				found[i] = Closed
			}
		})
	}
	dials.Wait()
	return found
}
