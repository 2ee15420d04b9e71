package wayin

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/freezeframe/internal/lib/cborenc"
	"example.com/freezeframe/internal/storage/durable"
)

// hungFile keeps which gateways hang, and where the others are, for a restart that leaves no other node to tell.
type hungFile struct {
	path    string
	storing sync.Mutex
	// At is the time, in Unix ms, from which the ages count back.
	At    int64           `cbor:"1,keyasint"`
	Hangs map[string]hang `cbor:"2,keyasint"`
	// URLs has all the gateways that the node knows of, by their names.
	URLs map[string]string `cbor:"3,keyasint,omitempty"`
}

func (f *hungFile) load() (hangs map[string]hang, at time.Time) {
	stored, err := durable.ReadFile(vfs.Default, f.path)
	if err == nil {
		err = cborenc.Unmarshal(stored, f)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read which gateways hang; the other nodes will tell", "path", f.path, "error", err)
	}
	return f.Hangs, time.UnixMilli(f.At)
}

func (f *hungFile) store(hangs map[string]hang, urls map[string]string, at time.Time) {
	if maps.Equal(urls, f.URLs) && maps.EqualFunc(hangs, f.Hangs, func(a, b hang) bool { return a.URL == b.URL }) {
		return
	}
	f.Hangs, f.URLs, f.At = hangs, urls, at.UnixMilli()
	if err := durable.WriteFile(vfs.Default, f.path, cborenc.Marshal(f)); err != nil {
		slog.Warn("cannot keep which gateways hang", "path", f.path, "error", err)
	}
}
