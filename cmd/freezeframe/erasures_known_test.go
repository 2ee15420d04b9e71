package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/knownbug"
	"example.com/freezeframe/internal/storage/backup"
)

// Neither names its cluster, and the other cluster took a backup in the same minute. Its log is thus, byte for byte, what ours would be
// had we erased that room. See journal/bugs/rehearsal-erases-real-room.md.
func TestAnEarlierReleasesBackupRefusesTheLogsOfAnotherClusterThatTookOneAtTheSameTime(t *testing.T) {
	if knownbug.Expect(t, "another cluster's log passes") {
		return
	}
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
	if _, err := readErasures(path, []string{log}, false); err == nil {
		t.Error("another cluster's log passes for that of the backup")
	}
}
