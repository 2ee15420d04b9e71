// Package panics keeps a bug that one question meets from ending the process.
// A question is tried at one node after another, so it would end them all.
package panics

import (
	"log/slog"
	"runtime/debug"

	"example.com/freezeframe/internal/lib/apierr"
)

// Panic, when deferred, turns a panic into an error. It is for goroutines that only read.
func Panic(work string, err *error) {
	if p := recover(); p != nil {
		slog.Error("a request panicked", "work", work, "panic", p, "stack", string(debug.Stack()))
		*err = apierr.New(apierr.Internal, "%s failed on the node", work)
	}
}
