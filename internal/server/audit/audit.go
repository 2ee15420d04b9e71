// Package audit records who looked up whom, and who changed what, as JSON Lines.
package audit

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"gopkg.in/natefinch/lumberjack.v2"

	"example.com/freezeframe/internal/lib/outlet"
)

// Version is the v field of every entry.
const Version = 1

// The log is rotated at this size, and this many old files are kept: about 25 million entries.
const (
	fileMegabytes = 100
	oldFiles      = 50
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
	// Outcome is "ok", or the code of the refusal.
	Outcome string `json:"outcome"`
}

// Log is safe for concurrent use.
type Log struct{ out *outlet.Writer }

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "freezeframe_audit_failures_total", Help: "Audit entries that could not be written.",
})

// New returns a log that writes to out. An entry that out refuses, or is too slow for, goes to the process's log.
func New(out io.Writer) *Log {
	return &Log{outlet.New(out, func(line []byte, why error) {
		failures.Inc()
		slog.Error("cannot write the audit log", "error", why, "entry", string(bytes.TrimSpace(line)))
	})}
}

// Open returns a log in a rotated file, or on standard output if path is "-".
func Open(path string) (*Log, error) {
	if path == "-" {
		return New(os.Stdout), nil
	}
	file := &lumberjack.Logger{Filename: path, MaxSize: fileMegabytes, MaxBackups: oldFiles, Compress: true}
	// The file is opened by the first write, and a bad path should show at the start.
	if _, err := file.Write(nil); err != nil {
		return nil, fmt.Errorf("audit log: %w", err)
	}
	return New(file), nil
}

// Record appends an entry. It does not wait for a destination that has stalled.
func (l *Log) Record(e Entry) {
	e.Version = Version
	line, _ := json.Marshal(e, jsontext.AllowInvalidUTF8(true)) // every Entry has a JSON form
	_, _ = l.out.Write(append(line, '\n'))
}

// Drain waits for the entries that are not yet written, for the limit at most.
func (l *Log) Drain(limit time.Duration) { l.out.Drain(limit) }
