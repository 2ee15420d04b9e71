package erasure

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A process that does not append goes on at its old offset after its log has been copied and truncated.
func TestALogThatWasTruncatedUnderItsWriterIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	const entry = `{"v":1,"time":"2027-01-04T16:00:00Z","action":"erase_room","room":"7731","outcome":"ok"}`
	if err := os.WriteFile(path, append(make([]byte, 3<<20), entry...), 0o600); err != nil {
		t.Fatal(err)
	}
	if found, err := erasuresIn([]string{path}, time.Time{}); err != nil || len(found) != 1 {
		t.Errorf("it gives %v, %v", found, err)
	}
}
