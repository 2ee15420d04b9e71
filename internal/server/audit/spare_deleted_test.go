package audit

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestNoEntryIsTakenWhenTheOneFileOfBothLogsIsDeleted(t *testing.T) {
	out, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	check(t, err)
	defer out.Close()
	log := New(UnlessDeleted(out))
	log.Spare = slog.NewTextHandler(UnlessDeleted(out), nil)
	check(t, log.Record(Entry{Action: "verdict"}))
	check(t, os.Remove(out.Name()))
	if log.Record(Entry{Action: "verdict"}) == nil {
		t.Error("the entry counts as recorded")
	}
}
