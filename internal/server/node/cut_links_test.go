package node_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// cutLinks is a network that can be cut. As with TCP, what was sent during a cut arrives when it ends, also if the sender has closed since.
type cutLinks struct {
	cut sync.RWMutex
	// armed makes the cut begin with the next proposal. Those have a connection of their own, a process's second to a node.
	armed   atomic.Bool
	dialled sync.Map
}

// cutDuring repeats a call that has so long, until one gets as far as a proposal and so begins the cut.
func (l *cutLinks) cutDuring(c *cluster, patience time.Duration, call func(context.Context) error) (err error) {
	l.armed.Store(true)
	c.eventually("a proposal meets the cut", func() bool {
		brief, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		err = call(brief)
		patience += patience / 2 // or a slow machine might never get that far
		return !l.armed.Load()
	})
	return err
}

func (l *cutLinks) dial(ctx context.Context, addr string) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	_, proposals := l.dialled.LoadOrStore(addr, true)
	mine, near := net.Pipe()
	sent := make(chan []byte, 4096)
	go func() {
		defer close(sent)
		for {
			buffer := make([]byte, 32<<10)
			n, err := near.Read(buffer)
			if err != nil {
				return
			}
			if proposals && l.armed.CompareAndSwap(true, false) {
				l.cut.Lock()
			}
			sent <- buffer[:n]
		}
	}()
	go func() {
		defer far.Close()
		for bytes := range sent {
			l.cut.RLock()
			_, _ = far.Write(bytes)
			l.cut.RUnlock()
		}
	}()
	go func() { _, _ = io.Copy(near, far) }()
	return mine, nil
}
