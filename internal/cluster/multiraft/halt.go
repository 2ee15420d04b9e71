package multiraft

import (
	"errors"
	"fmt"
	"time"

	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/lib/sleep"
)

// A machine that panics has met a bug, which the same log would bring on in any copy, and again at every start.
// So only that copy halts. It refuses reads and commands, while its log stays whole and it goes on voting. No entry
// is skipped: the copy serves again once it has got past the entry itself, or has fetched a machine that did.

// The pause between those attempts doubles from firstHaltPause to lastHaltPause, as each replays the log.
const (
	firstHaltPause = time.Second
	lastHaltPause  = time.Minute
)

// closePatience is how long a machine that panicked may take to close before the operator is told that it will not.
const closePatience = 10 * time.Second

// halt is why a copy has halted.
type halt struct {
	cause error // nil if it has not
	// entry is the last index that the machine had begun.
	entry uint64
	pause time.Duration
	// closed is closed once the machine that panicked is.
	closed chan struct{}
}

// haltFor takes the machine out of service at once, as it may be half changed. It may also have been left locked, so nothing waits for it to close.
func (g *Group) haltFor(cause error) {
	closed := make(chan struct{})
	g.mu.Lock()
	h := &g.apply.halt
	h.cause, h.entry, h.closed = cause, g.begun.Load(), closed
	h.pause = min(max(2*h.pause, firstHaltPause), lastHaltPause)
	g.logger.Error("this copy has halted, and keeps its log", "err", cause, "entry", h.entry, "next_attempt_in", h.pause)
	g.mu.Unlock()
	machine := g.takeMachine()
	go func() {
		defer close(closed)
		g.closeTaken(machine)
	}()
}

// retryHalted takes a peer's machine only if that has got past the entry.
func (g *Group) retryHalted() error {
	h := g.apply.halt
	for patience := time.After(closePatience); h.closed != nil; {
		select {
		case <-h.closed:
			h.closed = nil
		case <-g.ctx.Done():
			return g.ctx.Err()
		case <-patience:
			g.mu.Lock()
			g.apply.halt.cause = fmt.Errorf("%w, and left a lock held: restart this node to have it try again", h.cause)
			g.mu.Unlock()
		}
	}
	if !sleep.For(g.ctx, h.pause) {
		return g.ctx.Err()
	}
	if err := g.pullFromAny(g.pullInPlace(false)); errors.Is(err, panics.ErrBug) {
		return err
	}
	return g.openMachine()
}

// resumeIfPast ends the halt once the machine has got through that entry. It needs mu.
func (g *Group) resumeIfPast() {
	if h := &g.apply.halt; h.cause != nil && g.apply.index >= h.entry {
		h.cause, g.apply.caughtUp = nil, true // or the node would be unready for a moment at each attempt
		g.logger.Info("the copy that had halted serves again")
	}
}

// outOfService returns why the machine may not be used, or nil.
func (g *Group) outOfService() error {
	switch a := &g.apply; {
	case a.halt.cause != nil:
		return g.unavailable("has halted at " + a.halt.cause.Error())
	case a.machine == nil:
		return g.unavailable("is being rebuilt")
	}
	return nil
}

// Halted returns why the copy has halted, or nil.
func (g *Group) Halted() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.apply.halt.cause
}
