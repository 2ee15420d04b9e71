// Package audit records who looked up whom, and who changed what, as JSON Lines.
package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/outlet"
)

// Version is the v field of every entry.
const Version = 1

// eraBytes is half of what the rotated files hold, so the present era is always in them whole.
const eraBytes = fileMegabytes << 20 * oldFiles / 2

// Entry is one request, or one of a node's own statements on erasures.
// It holds ids and never a participant's name, so that erasing a name need not touch it.
type Entry struct {
	Version     int       `json:"v"`
	Time        time.Time `json:"time"`
	Who         string    `json:"who"`
	Role        string    `json:"role"`
	Address     string    `json:"address"`
	Action      string    `json:"action"`
	Room        string    `json:"room,omitzero"`
	Participant string    `json:"participant,omitzero"`
	From        int64     `json:"from,omitzero"`
	To          int64     `json:"to,omitzero"`
	Detail      string    `json:"detail,omitzero"`
	// Offered lists the people whom a refusal has named to its caller.
	Offered []apierr.Subject `json:"offered,omitzero"`
	// RoomHash and ParticipantHash stand for the ids of an erasure, which may be mistyped names if it found nothing.
	RoomHash        string `json:"room_hash,omitzero"`
	ParticipantHash string `json:"participant_hash,omitzero"`
	// Erasure is an erasure's number.
	Erasure uint64 `json:"erasure,omitzero"`
	// Sessions has hashes of those whose name an erasure took.
	Sessions []byte `json:"sessions,omitzero"`
	// Only a node's statements have the rest. Cluster, Origin, TokenOrigin and Founded, in Unix ms, are as in its map, and say whose numbers those are.
	// Nodes are the members as of MapVersion.
	Cluster     uint64   `json:"cluster,omitzero,string"`
	Origin      uint64   `json:"origin,omitzero,string"`
	TokenOrigin uint64   `json:"token_origin,omitzero,string"`
	Founded     int64    `json:"founded,omitzero"`
	Nodes       []string `json:"nodes,omitzero"`
	MapVersion  uint64   `json:"map_version,omitzero"`
	// Outcome is "ok", or the code of the refusal.
	Outcome string `json:"outcome"`
}

func (e Entry) line() []byte {
	e.Version = Version
	line, _ := json.Marshal(e, jsontext.AllowInvalidUTF8(true)) // every Entry has a JSON form
	return append(line, '\n')
}

// Log is safe for concurrent use.
type Log struct {
	// Spare is the process's log, and must fail unless it has written a record. It is the default logger's if nil.
	Spare slog.Handler

	out  *outlet.Outlet
	sink *sink
	// keeping lets one Keep write at a time, so that a stalled destination holds one goroutine and no more.
	keeping  chan struct{}
	recorded atomic.Int64
}

// sink takes one line at a time.
type sink struct {
	mu sync.Mutex
	to io.Writer
	// torn says that a write has left a part of a line, which would spoil the next entry.
	torn bool
	// eras is the bytes written, and eraBytes more for each Keep that failed and each time that the destination was replaced.
	eras atomic.Int64
	// failure is the outcome of the last entry.
	failure atomic.Pointer[error]
}

func (s *sink) Write(line []byte) (_ int, err error) {
	defer func() { s.failure.Store(&err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteReplacement()
	return s.write(line)
}

// noteReplacement begins an era if the destination has lost what it was given, and reports whether it has.
func (s *sink) noteReplacement() bool {
	to, can := s.to.(replaceable)
	replaced := can && to.replaced()
	if replaced {
		s.eras.Add(eraBytes)
	}
	return replaced
}

func (s *sink) write(line []byte) (int, error) {
	if s.torn {
		if _, err := s.to.Write([]byte("\n")); err != nil {
			return 0, err
		}
	}
	n, err := s.to.Write(line)
	s.torn = 0 < n && n < len(line)
	s.eras.Add(int64(n))
	return n, err
}

var errReplaced = errors.New("the file was moved, deleted or emptied while it was written")

func (s *sink) keep(entries []Entry) (err error) {
	defer func() { s.failure.Store(&err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteReplacement()
	for _, e := range entries {
		_, err := s.write(e.line())
		if err := s.confirm(err); err != nil {
			return err
		}
	}
	if disk, can := s.to.(interface{ Sync() error }); can {
		return s.confirm(disk.Sync())
	}
	return nil
}

// confirm takes the outcome of a write or a sync, and fails it if the destination has been replaced.
func (s *sink) confirm(err error) error {
	replaced := s.noteReplacement()
	if replaced {
		return errors.Join(err, errReplaced)
	}
	return err
}

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "freezeframe_audit_failures_total", Help: "Audit entries that could not be written.",
})

// New returns a log that writes to out.
func New(out io.Writer) *Log {
	s := &sink{to: out}
	return &Log{out: outlet.New(s), sink: s, keeping: make(chan struct{}, 1)}
}

// Open returns a log in a rotated file, or on standard output if path is "-".
func Open(path string) (*Log, error) {
	if path == "-" {
		return New(&redirected{stream: stream{os.Stdout}}), nil
	}
	f, err := openFile(path)
	if err != nil {
		return nil, fmt.Errorf("audit log: %w", err)
	}
	return New(f), nil
}

// Files returns the paths of the log and of its rotated files. One that goes to standard output has none.
func (l *Log) Files() ([]string, error) {
	if f, isFile := l.sink.to.(*file); isFile && f.regular() {
		return WithRotated([]string{f.Filename})
	}
	return nil, nil
}

// Keep appends entries in order, and succeeds only once they are on disk. Behind a pipe, syncing is up to the reader.
func (l *Log) Keep(ctx context.Context, entries []Entry) error {
	select {
	case l.keeping <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("audit log: %w", outlet.ErrStalled)
	}
	kept := make(chan error, 1)
	go func() {
		defer func() { <-l.keeping }()
		err := l.sink.keep(entries)
		if err != nil {
			failures.Inc()
			l.sink.eras.Add(eraBytes)
			err = fmt.Errorf("audit log: %w", err)
		}
		kept <- err
	}()
	select {
	case err := <-kept:
		return err
	case <-ctx.Done():
		return fmt.Errorf("audit log: %w", outlet.ErrStalled)
	}
}

// Era changes when what was kept so far may soon be rotated away, or may be lost already, as when the file was deleted.
// Whatever must stay in the log has to be kept again in each era.
func (l *Log) Era() int64 {
	// A writer that holds the lock looks by itself, and may have stalled.
	idle := l.sink.mu.TryLock()
	if idle {
		l.sink.noteReplacement()
		l.sink.mu.Unlock()
	}
	return l.sink.eras.Load() / eraBytes
}

// Failure returns why the last write failed, or nil if it succeeded.
func (l *Log) Failure() error {
	if err := l.sink.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Drain waits for the entries that are not yet written, for the limit at most.
func (l *Log) Drain(limit time.Duration) { l.out.Drain(limit) }
