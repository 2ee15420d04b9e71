package panics

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrBug is in the error of work that panicked while it changed a shard. The same log would do the
// same to any copy, so the copy is stopped, where after another error it would be fetched from a peer.
var ErrBug = errors.New("a bug")

// Bug, when deferred, turns a panic into an error that wraps ErrBug. It is for work that changes state, which is then not to be trusted.
func Bug(work string, err *error) {
	if p := recover(); p != nil {
		slog.Error("a shard's work panicked", "work", work, "panic", p, "stack", string(debug.Stack()))
		*err = fmt.Errorf("%w: %s panicked", ErrBug, work)
	}
}
