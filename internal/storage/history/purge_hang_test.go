// See failure_test.go for why the race detector is left out.

//go:build !race

package history_test

import (
	"context"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/freezeframe/internal/storage/history"
)

// slowLog takes a moment over each line, as a full pipe would.
type slowLog struct{ slog.Handler }

func (slowLog) Enabled(context.Context, slog.Level) bool { return true }
func (l slowLog) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (slowLog) Handle(context.Context, slog.Record) error {
	time.Sleep(20 * time.Millisecond)
	return nil
}

// One write of a purge's own compaction fails. The goroutine that then stops the scheduler must not be able to run
// after the purge's second try has found the catalog fit. On one core, with a slow log, that is the order.
func TestAPurgeWhoseCompactionFailsOnceEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 10 {
		var failNext atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			// Only compactions create tables under their final names.
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && failNext.Swap(false) {
				return syscall.ENOSPC
			}
			return nil
		}))
		s, err := history.Open(dir, history.Options{FS: disk, Logger: slog.New(slowLog{slog.DiscardHandler})})
		must(t, err)
		c := begin(s, empty())
		c.put("roster", "a name")
		want := c.finish(t)
		must(t, s.Purge()) // so that no compaction of Pebble's own is due
		failNext.Store(true)
		must(t, ends(t, "a purge of which one write has failed", s.Purge))
		expect(t, s, fill(t, s, want, 1))
		must(t, s.Close())
	}
}
