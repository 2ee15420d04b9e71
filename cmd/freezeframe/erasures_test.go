package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/backup"
)

func TestAnEarlierReleasesBackupNeedsTheOperatorsWordAndSaysWhetherALogHasItsRequest(t *testing.T) {
	taken := time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	var content bytes.Buffer
	path, log := filepath.Join(t.TempDir(), "backup.zip"), filepath.Join(t.TempDir(), "audit.jsonl")
	if err := errors.Join(backup.Write(&content, backup.Manifest{Taken: taken}, nil), os.WriteFile(path, content.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		action string
		after  time.Duration
		fits   bool
	}{{"backup", time.Minute, true}, {"verdict", time.Minute, false}, {"backup", -time.Hour, false}, {"backup", 10 * time.Minute, false}, {"backup", 24 * time.Hour, false}} {
		entry := fmt.Appendf(nil, `{"v":1,"time":%q,"action":%q,"outcome":"ok"}`+"\n", taken.Add(c.after).Format(time.RFC3339), c.action)
		if err := os.WriteFile(log, entry, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readErasures(path, []string{log}, true); err != nil {
			t.Errorf("on the operator's word, the log gives %v", err)
		}
		if _, err := readErasures(path, []string{log}, false); err == nil || strings.Contains(err.Error(), "has a request") != c.fits {
			t.Errorf("with %s, it gives %v", entry, err)
		}
	}
}

// Neither names its cluster, and the other cluster took a backup in the same minute. Its log is thus, byte for byte, what ours would be
// had we erased that room. See journal/bugs/rehearsal-erases-real-room.md.
func TestAnEarlierReleasesBackupRefusesTheLogsOfAnotherClusterThatTookOneAtTheSameTime(t *testing.T) {
	const theirs = `{"v":1,"time":"2027-01-04T12:00:05Z","action":"backup","outcome":"ok"}
{"v":1,"time":"2027-01-04T16:00:00Z","action":"erase_room","room":"7731","outcome":"ok"}
`
	var ours bytes.Buffer
	path, log := filepath.Join(t.TempDir(), "backup.zip"), filepath.Join(t.TempDir(), "audit.jsonl")
	err := errors.Join(backup.Write(&ours, backup.Manifest{Taken: time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)}, nil),
		os.WriteFile(path, ours.Bytes(), 0o600), os.WriteFile(log, []byte(theirs), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := readErasures(path, []string{log}, false); err == nil || !strings.Contains(err.Error(), "--trust-logs") {
		t.Errorf("another cluster's log gives %v", err)
	}
}
