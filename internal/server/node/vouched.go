package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/sleep"
	"example.com/freezeframe/internal/storage/durable"
)

const (
	redoEvery = 100 * time.Millisecond
	// redoPatience bounds how long the work keeps the node from being ready. An erasure needs every shard, and one may be lost for good.
	redoPatience = 30 * time.Second
	lostDataNote = "lost data"
)

// afterVouch is a node's duty to repeat the erasures that a vouch for it may have undone. A file keeps it through a crash.
type afterVouch struct {
	path string

	mu sync.Mutex
	// since is the time of the last vouch, or zero if nothing is owed.
	since    time.Time
	lostData bool
	failure  error
}

func (a *afterVouch) open(path string) {
	a.path = path
	if note, err := durable.ReadFile(vfs.Default, path); !errors.Is(err, fs.ErrNotExist) {
		a.since, a.lostData = time.Now(), err != nil || string(note) == lostDataNote
	}
}

// begin comes before the vouch is acted on.
func (a *afterVouch) begin(lostData bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.lostData = time.Now(), a.lostData || lostData
	var note []byte
	if a.lostData {
		note = []byte(lostDataNote)
	}
	return durable.WriteFile(vfs.Default, a.path, note)
}

// run does the work whenever it is owed and the node's copies serve, until ctx ends.
func (a *afterVouch) run(ctx context.Context, serves func() error, redo func(ctx context.Context, lostData bool) error) {
	for sleep.For(ctx, redoEvery) {
		a.mu.Lock()
		since, lostData := a.since, a.lostData
		a.mu.Unlock()
		if !since.IsZero() && serves() == nil {
			a.finish(since, redo(ctx, lostData))
		}
	}
}

func (a *afterVouch) finish(vouchedAt time.Time, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = err
	if err == nil && a.since.Equal(vouchedAt) {
		a.since, a.lostData = time.Time{}, false
		_ = os.Remove(a.path) // if it stays, the next start only does the work again
	}
}

func (a *afterVouch) ready() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lostData && time.Since(a.since) < redoPatience {
		return apierr.New(apierr.Unavailable, "this node is repeating the erasures that its vouch may have undone")
	}
	return nil
}

func (a *afterVouch) lastFailure() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.failure
}
