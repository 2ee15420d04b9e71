package audit

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/bubble"
)

// disk forgets what is not synced.
type disk struct {
	syncTakes time.Duration

	mu            sync.Mutex
	written, safe string
	syncs         int
}

func (d *disk) Write(p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.written += string(p)
	return len(p), nil
}

func (d *disk) Sync() error {
	time.Sleep(d.syncTakes)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.safe, d.syncs = d.written, d.syncs+1
	return nil
}

func TestAnErasuresEntryOutlastsAPowerCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &disk{syncTakes: time.Second}
		log := New(d)
		log.Record(Entry{Action: "verdict", Room: "erase_room", Outcome: "ok"})
		log.Record(Entry{Action: "erase_room", Outcome: "forbidden"})
		for i, action := range []string{"erase_room", "erase_name", "erase_person"} {
			log.Record(Entry{Action: action, Outcome: "ok"})
			d.mu.Lock()
			if !strings.Contains(d.safe, `"action":"`+action+`","outcome":"ok"`) || d.syncs != i+1 {
				t.Errorf("after %s and %d syncs the disk has %q", action, d.syncs, d.safe)
			}
			d.mu.Unlock()
		}
	})
}

func TestAStalledDiskHoldsUpOneErasureAndLosesNone(t *testing.T) {
	var output bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	bubble.Test(t, func(t *testing.T) {
		log, began := New(&disk{syncTakes: time.Hour}), time.Now()
		for range 10 {
			log.Record(Entry{Action: "erase_room", Outcome: "ok"})
		}
		if took, logged := time.Since(began), strings.Count(output.String(), "erase_room"); took > syncPatience+time.Second || logged != 10 {
			t.Errorf("10 erasures waited for %v, and the process's log has %d", took, logged)
		}
		log.Drain(24 * time.Hour)
	})
}

// small takes only so many more bytes.
type small struct {
	bytes.Buffer
	free int
}

func (s *small) Write(p []byte) (int, error) {
	n, _ := s.Buffer.Write(p[:min(len(p), s.free)])
	if s.free -= n; n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestAFullDiskSpoilsNoLaterEntryAndLosesNoErasureInSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &small{free: 20}
		log, erasure := New(d), Entry{Action: "erase_room", Outcome: "ok"}
		if log.Record(Entry{Action: "verdict", Outcome: "ok"}) || !log.Record(erasure) {
			t.Error("only the erasure must be told that its entry is lost")
		}
		d.free = 1000
		lost := log.Record(erasure)
		if lines := strings.Split(d.String(), "\n"); lost || len(lines) != 3 || !isErasure([]byte(lines[1])) {
			t.Errorf("with room again, lost is %t and the log has %q", lost, lines)
		}
	})
}

func TestALogThatWasMovedAwayIsStartedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	f, err := openFile(path)
	check(t, err)
	defer f.Close()
	check(t, os.Rename(path, path+".1"))
	if f.Sync() == nil {
		t.Error("a file that is gone counts as synced")
	}
	_, err = io.WriteString(f, "next\n")
	check(t, errors.Join(err, f.Sync()))
}

func TestALogIsTakenUpWhereACrashLeftIt(t *testing.T) {
	dir := t.TempDir()
	path, rotated := filepath.Join(dir, "audit.jsonl"), filepath.Join(dir, "audit-2027-01-04T12-00-00.000.jsonl")
	for name, text := range map[string]string{path: `{"v":1,"ti`, rotated: "old\n", rotated + ".gz": "half"} {
		check(t, os.WriteFile(name, []byte(text), 0o600))
	}
	f, err := openFile(path)
	check(t, err)
	defer f.Close()
	_, err = io.WriteString(f, "next\n")
	check(t, err)
	check(t, f.Sync())
	if text, _ := os.ReadFile(path); !strings.HasSuffix(string(text), "\nnext\n") {
		t.Errorf("the log has %q", text)
	}
	f.packing.Lock()
	defer f.packing.Unlock()
	packed, err := os.ReadFile(rotated + ".gz")
	check(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	text, err := io.ReadAll(unpacked)
	if left, _ := os.ReadDir(dir); err != nil || string(text) != "old\n" || len(left) != 2 {
		t.Errorf("the rotated file has %q, %v, among %v", text, err, left)
	}
}

func TestAPipeHasNothingToSync(t *testing.T) {
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	defer w.Close()
	check(t, stream{w}.Sync())
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
