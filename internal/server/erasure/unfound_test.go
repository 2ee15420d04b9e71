package erasure

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// repeatedFor returns the ids that a restore erases for an earlier release's entry.
func repeatedFor(t *testing.T, fields string) (ids string) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	if err := os.WriteFile(path, []byte(`{"v":1,"time":"2027-01-04T16:00:00Z",`+fields+"}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	found, err := erasuresIn([]string{path}, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range found {
		ids += e.Room + "/" + e.Participant
	}
	return ids
}

func TestARestoreRepeatsAnErasureThatGot404UpToRelease2(t *testing.T) {
	for fields, want := range map[string]string{
		`"action":"erase_room","room":"7731","outcome":"unknown_room"`:                     "7731/",
		`"action":"erase_name","room":"7731","participant":"u-1","outcome":"unknown_room"`: "7731/u-1",
		`"action":"erase_person","participant":"u-1","outcome":"unknown_participant"`:      "/u-1",
		`"action":"erase_room","room":"7731","outcome":"forbidden"`:                        "",
		// Release 3.0.0 left the participant out, which must not make this the erasure of a room.
		`"action":"erase_name","room":"7731","outcome":"unknown_participant"`: "",
	} {
		if got := repeatedFor(t, fields); got != want {
			t.Errorf("for %s, it erases %q", fields, got)
		}
	}
}

// That release wrote one entry whichever room was meant, so a restore could only erase both or neither. See journal/bugs/unlogged-erasures.md.
func TestRelease3LoggedTheSameForEveryErasureThatGot404(t *testing.T) {
	const entry = `"action":"erase_room","outcome":"unknown_room"`
	for meant, other := range map[string]string{"7731": "7732", "7732": "7731"} {
		if got := repeatedFor(t, entry); got != "" {
			t.Errorf("if room %s was meant and room %s must stay, a restore erases %q", meant, other, got)
		}
	}
}
