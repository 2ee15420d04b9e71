// Package audit records who looked up whom, and who changed what, as JSON Lines.
package audit

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/freezeframe/internal/lib/outlet"
)

// Version is the v field of every entry.
const Version = 1

const (
	// syncPatience is how long an erasure waits for its entry: enough for a busy disk.
	syncPatience = 3 * time.Second
	// stalledPatience replaces it once that has run out, so that many erasures do not each wait in vain.
	stalledPatience = 50 * time.Millisecond
)

// Entry is one request. It holds ids and never a participant's name, so that erasing a name need not touch it.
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
	// RoomHash and ParticipantHash stand for the ids of an erasure that found nothing.
	RoomHash        string `json:"room_hash,omitzero"`
	ParticipantHash string `json:"participant_hash,omitzero"`
	// Outcome is "ok", or the code of the refusal.
	Outcome string `json:"outcome"`
}

// Erased reports whether the entry is of an erasure that was made, even if it found nothing. After a restore, such entries are all that tells of it.
func (e *Entry) Erased() bool {
	return strings.HasPrefix(e.Action, "erase_") && (e.Outcome == "ok" || e.Hashed())
}

// Hashed reports whether an erasure must be repeated by its hashes.
func (e *Entry) Hashed() bool { return e.RoomHash != "" || e.ParticipantHash != "" }

// Log is safe for concurrent use.
type Log struct {
	out  *outlet.Writer
	sink *sink
	// lostErasures counts the entries of erasures that have been given up.
	lostErasures atomic.Uint64
}

// sink takes one line at a time, and syncs an erasure's before the next can rotate the file.
type sink struct {
	to io.Writer
	// stalled says that an erasure has given up waiting, and none has been written since.
	stalled atomic.Bool
	// torn says that a write has left a part of a line, which would spoil the next entry.
	torn bool
}

func isErasure(line []byte) bool {
	var e Entry
	return bytes.Contains(line, []byte(`"erase_`)) && json.Unmarshal(line, &e) == nil && e.Erased()
}

func (s *sink) Write(line []byte) (int, error) {
	if s.torn {
		if _, err := s.to.Write([]byte("\n")); err != nil {
			return 0, err
		}
	}
	n, err := s.to.Write(line)
	if s.torn = 0 < n && n < len(line); !isErasure(line) {
		return n, err
	}
	if disk, can := s.to.(interface{ Sync() error }); can && err == nil {
		err = disk.Sync()
	}
	s.stalled.Store(false)
	return n, err
}

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "freezeframe_audit_failures_total", Help: "Audit entries that could not be written.",
})

// New returns a log that writes to out, and calls its Sync, if it has one, for each erasure.
// An entry that out refuses, or is too slow for, goes to the process's log.
func New(out io.Writer) *Log {
	l := &Log{sink: &sink{to: out}}
	l.out = outlet.New(l.sink, func(line []byte, why error) {
		if divert(line, why); isErasure(line) {
			l.lostErasures.Add(1)
		}
	})
	return l
}

func divert(line []byte, why error) {
	failures.Inc()
	slog.Error("cannot write the audit log", "error", why, "entry", string(bytes.TrimSpace(line)))
}

// Open returns a log in a rotated file, or on standard output if path is "-".
func Open(path string) (*Log, error) {
	if path == "-" {
		return New(stream{os.Stdout}), nil
	}
	f, err := openFile(path)
	if err != nil {
		return nil, fmt.Errorf("audit log: %w", err)
	}
	return New(f), nil
}

// Record appends an entry. It waits for an erasure's to be on disk, but not for a destination that has stalled.
// It reports whether an erasure's may have been given up.
func (l *Log) Record(e Entry) (lost bool) {
	lostBefore := l.lostErasures.Load()
	e.Version = Version
	line, _ := json.Marshal(e, jsontext.AllowInvalidUTF8(true)) // every Entry has a JSON form
	_, _ = l.out.Write(append(line, '\n'))
	if !e.Erased() {
		return false
	}
	limit := syncPatience
	if l.sink.stalled.Load() {
		limit = stalledPatience
	}
	if !l.out.Drain(limit) {
		l.sink.stalled.Store(true)
		divert(line, outlet.ErrStalled)
	}
	return l.lostErasures.Load() != lostBefore
}

// Drain waits for the entries that are not yet written, for the limit at most.
func (l *Log) Drain(limit time.Duration) { l.out.Drain(limit) }
