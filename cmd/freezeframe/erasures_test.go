package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/freezeframe/internal/storage/backup"
)

func TestAnEarlierReleasesBackupNeedsTheLogThatHasItsRequest(t *testing.T) {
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
		if _, err := readErasures(path, []string{log}, false); (err == nil) != c.fits {
			t.Errorf("with %s, it gives %v", entry, err)
		}
	}
}
